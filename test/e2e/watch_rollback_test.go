package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestARunningWatchIsResetByARollbackThatNewPostsHaveOvertaken(t *testing.T) {
	t.Parallel()
	r := newRollback(t)
	r.channels = []string{localnet.ChannelIn(r.Map(), 0, "overtaken")}
	r.post("kept", func(string) int { return keptPosts })
	r.snapshot(3)
	r.post("lost", func(string) int { return lostPosts })
	watch := cluster.Must(r.open(0, nil).Watch(r.channels, shardline.WatchOptions{}))
	wantUntilHead := func(want ...string) {
		t.Helper()
		var got []string
		for event, err := range watch.Events(patient(t)) {
			if must(err); event.Kind == shardline.EventReset || event.Kind == shardline.EventHead {
				got = append(got, fmt.Sprint(event.Kind, " ", event.Head.Posts))
			}
			if event.Kind == shardline.EventHead {
				break
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the watch got %q, not %q", got, want)
		}
	}
	wantUntilHead("head 8")
	r.offline.Store(true)
	r.restore(3)
	r.post("new", func(kind string) int { return newPosts[kind] })
	r.offline.Store(false)
	wantUntilHead("reset 0", "head 11")
}
