package feed

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// jam stands for a seat that reads its link slowly. From the first frame that it stops at, all wait in order.
type jam struct {
	*node
	stopsAt func(message wire.Message) bool
	waiting []func()
}

func jamAt(b *node, stopsAt func(wire.Message) bool) *jam {
	j := &jam{node: b, stopsAt: stopsAt}
	b.effects = j
	return j
}

func (j *jam) Ask(to string, message wire.Message) { j.Tell(to, message) }

func (j *jam) Tell(to string, message wire.Message) {
	if len(j.waiting) > 0 || j.stopsAt(message) {
		j.waiting = append(j.waiting, func() { j.node.Tell(to, message) })
	} else {
		j.node.Tell(to, message)
	}
}

func (j *jam) end() {
	j.effects = j.node
	for _, send := range j.waiting {
		send()
	}
}

func asksToWatch(message wire.Message) bool {
	return len(wire.Wrap(message).GetFollow().GetWatch()) > 0
}

// wantConfirmedOnlyWith checks that a summary is not taken for current until it has all its posts, and that it then is.
func wantConfirmedOnlyWith(t *testing.T, j *jam, w *Watched, savedAt time.Duration, posts uint64) {
	t.Helper()
	confirmed := func() bool { return w.Has(false) && w.ConfirmedAt() >= savedAt }
	for range 1000 {
		if j.run(time.Millisecond); confirmed() && w.Posts < posts {
			t.Fatalf("%d of %d posts pass for all that were saved", w.Posts, posts)
		}
	}
	j.end()
	if j.run(2 * time.Second); !confirmed() || w.Posts != posts {
		t.Errorf("in the end it has %d of %d posts, confirmed: %v", w.Posts, posts, confirmed())
	}
}

func TestANewSourceVouchesForNothingUntilItHasReadWhatIsWatched(t *testing.T) {
	n := newNetwork(4, 1, 2*time.Millisecond)
	far := farReader(n)
	w := far.Watch("square", false)
	far.arm()
	n.run(time.Second)
	lost := far.Source(0)
	n.cut = func(from, _ string) bool { return from == lost }
	n.post("square")
	savedAt, j := far.time(), jamAt(far, asksToWatch)
	// A bridge probes all seats and makes a detour in the same tick.
	far.homes[0].detoured = true
	far.watchHomes(far.time())
	far.detour(far.time(), func(seat string) bool { return seat != lost })
	wantConfirmedOnlyWith(t, j, w, savedAt, 1)
}

func TestAChannelThatIsWatchedAgainTakesNoSummaryFromItsEarlierWatch(t *testing.T) {
	n := newNetwork(4, 1, 2*time.Millisecond)
	far := farReader(n)
	n.post("square")
	savedAt, j := far.time(), jamAt(far, asksToWatch)
	w := far.Watch("square", false)
	far.arm()
	// It left the seat before that watch ended, and has waited in a queue since.
	far.Summaries(far.time(), far.Source(0), &wire.Summaries{Summaries: []*wire.Summary{{Channel: "square"}}})
	wantConfirmedOnlyWith(t, j, w, savedAt, 1)
}

func TestChannelsWithoutWatchersLingerOnlyWithinTheLimit(t *testing.T) {
	n := newNetwork(4, 1, 2*time.Millisecond)
	far := farReader(n)
	far.LimitLingering(2)
	far.Watch("square", false)
	for _, channel := range []string{"a", "b", "c", "d"} {
		far.Watch(channel, false).Release()
	}
	far.arm()
	if n.run(3 * renewEvery); far.WatchedChannels() != 2 || !far.Watches("square") {
		t.Errorf("it watches %d channels, and the one with a watcher: %v", far.WatchedChannels(), far.Watches("square"))
	}
}
