package apply

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAnEntryThatIsNotUnderstoodIsNotSavedAsAPost(t *testing.T) {
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	with := func(more []byte) []byte { return batch(1000, append(send("a", "topic=chess", 1000, nil), more...)) }
	behind := &wire.Behind{LapsesMs: 1}
	behind.ProtoReflect().SetUnknown(unknown)
	for name, entry := range map[string][]byte{
		"a send's field":   with(unknown),
		"a nested field":   with(savepb.Encode(&wire.Content{Behind: behind})),
		"a kind":           with(savepb.Encode(&wire.Content{Kind: 100})),
		"a send's level":   with(savepb.Encode(&wire.Content{Level: feature.Level + 1})),
		"an entry's field": append(with(nil), unknown...),
		"an entry's level": savepb.Encode(&savepb.Batch{Level: feature.Level + 1}),
	} {
		if _, err := applyAll(entry); !errors.Is(err, ErrNotUnderstood) {
			t.Errorf("%s: applying it gave %v", name, err)
		}
	}
}
