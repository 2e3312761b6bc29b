package roster

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

type pruneLog struct {
	Effects
	links []wire.LinkID
}

func (l *pruneLog) Send(link wire.LinkID, message wire.Message) {
	if _, ok := message.(*wire.Prune); ok {
		l.links = append(l.links, link)
	}
}

func TestTheChildrenOfARelayThatRestsAreToldOnce(t *testing.T) {
	r := newCircle(4)
	r.wait(2 * wire.BeatEvery)
	r.answerOffers()
	// This one has noticed by itself.
	r.stand(4, &wire.Standing{Eager: true, After: 7})
	pruned := &pruneLog{Effects: r.Effects}
	r.Effects = pruned
	for range 2 {
		r.stand(1, &wire.Standing{Eager: true, After: 7, Depth: 1, Resting: true})
	}
	if slices.Sort(pruned.links); !slices.Equal(pruned.links, []wire.LinkID{2, 3}) {
		t.Errorf("it told %v", pruned.links)
	}
}
