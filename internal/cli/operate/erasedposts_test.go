package operate

import (
	"os"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestErasedPostsAreNotedOnceAndADamagedLineKeepsNoOtherBack(t *testing.T) {
	file := erasedPosts{t.TempDir()}
	var posts []*wire.ErasedPost
	for i, channel := range []string{"club", "town square\n100% é"} {
		id := chain.NewID(chain.Stamp(1000+i), uint32(i), 0, 1)
		posts = append(posts, &wire.ErasedPost{Channel: channel, Id: id[:], Digest: []byte{0, byte(i)}})
	}
	check(t, file.add(posts[:1]))
	check(t, file.add(posts))
	noted, err := file.read()
	if err != nil || len(noted[0]) != 1 || len(noted[1]) != 1 || noted[1][0].Channel != posts[1].Channel {
		t.Fatalf("the file has %v: %v", noted, err)
	}
	text, err := os.ReadFile(file.path())
	check(t, err)
	check(t, os.WriteFile(file.path(), []byte(strings.Replace(string(text), "club", "clue", 1)), 0o600))
	check(t, file.add(posts[1:]))
	if noted, err = file.read(); err == nil || !strings.Contains(err.Error(), "line 1") || len(noted[0]) != 0 || len(noted[1]) != 1 {
		t.Errorf("the damaged file has %v: %v", noted, err)
	}
}
