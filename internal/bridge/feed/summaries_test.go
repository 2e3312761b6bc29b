package feed

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (r *rig) Summary(string, uint32, bool) (follow.Summary, *wire.Problem) {
	if r.broken {
		return follow.Summary{}, &wire.Problem{}
	}
	return follow.Summary{}.After(r.Run), nil
}

func (s modelSeat) Summary(channel string, _ uint32, preview bool) (follow.Summary, *wire.Problem) {
	head := s.heads[channel]
	return follow.Summary{ID: chain.NewID(0, 0, 0, head.After()), Posts: head.After(), Previewed: preview}.After(head), nil
}

func (*rig) Breaks(uint32) (follow.Breaks, *wire.Problem)      { return follow.Breaks{}, nil }
func (modelSeat) Breaks(uint32) (follow.Breaks, *wire.Problem) { return follow.Breaks{}, nil }

func TestASeatThatCannotReadASummaryGivesNoWord(t *testing.T) {
	r := newRig(t, 3)
	s := NewSource(r)
	r.broken = true
	s.Watch(r, 0, &wire.Interest{Channel: "club"})
	for _, r.broken = range []bool{true, false} {
		s.Probe(0, r, &wire.Probe{Prompt: true})
		if s.Confirmed(0, r.check, &wire.Fresh{}, nil); r.broken != (r.got == "") {
			t.Errorf("broken: %v, and the follower got %q", r.broken, r.got)
		}
	}
}

func TestAWatchedChannelCostsAFeedNoPayloadAndNoWrite(t *testing.T) {
	n := newNetwork(4, 1, 2*time.Millisecond)
	far := farReader(n)
	writesOver := func(posts int) int {
		n.writes = 0
		for range posts {
			n.post("square")
			n.run(10 * time.Millisecond)
		}
		n.run(time.Second)
		return n.writes
	}
	unwatched, w := writesOver(300), far.Watch("square", false)
	far.arm()
	n.run(2 * time.Second)
	if watched := writesOver(300); watched > unwatched || far.Counters.Received > 0 || w.Posts != 600 || w.Version > 10 {
		t.Errorf("%d writes in place of %d, %d payloads, and %d posts in %d versions", watched, unwatched, far.Counters.Received, w.Posts, w.Version)
	}
	w.Release()
	n.run(3 * time.Minute)
	if left := n.nodes[far.Source(0)].sources[0].summarized; far.Watches("square") || len(left) > 0 {
		t.Errorf("long after its last watcher, the seat still has %v", left)
	}
}

func TestASummaryCountsOnlyWithItsSeatsWord(t *testing.T) {
	n := newNetwork(4, 1, 2*time.Millisecond)
	far := farReader(n)
	n.post("square")
	w := far.Watch("square", false)
	far.arm()
	n.run(time.Second)
	first := far.Source(0)
	n.cut = func(from, _ string) bool { return from == first }
	n.run(10 * time.Millisecond)
	far.Summaries(far.time(), first, &wire.Summaries{Summaries: []*wire.Summary{{Channel: "square"}}})
	if n.run(3 * time.Second); far.Source(0) == first || w.Posts != 1 || w.Version != 1 {
		t.Errorf("from %s it has %d posts, in version %d", far.Source(0), w.Posts, w.Version)
	}
}

// previewRig is a seat whose disk still has the post, and a follower that keeps the last summary.
type previewRig struct {
	*rig
	last *wire.Summary
}

func (r *previewRig) Summary(string, uint32, bool) (follow.Summary, *wire.Problem) {
	id := chain.NewID(100, 0, 0, 1)
	return follow.Summary{ID: id, Previewed: true, Preview: &wire.Preview{Id: id[:]}}, nil
}

func (r *previewRig) Send(message wire.Message) {
	if frame, ok := message.(*wire.Summaries); ok {
		r.last = frame.Summaries[0]
	}
}

func TestASeatWithdrawsAPreviewWhenItsCutoffPassesThePost(t *testing.T) {
	r := &previewRig{rig: newRig(t, 1)}
	s := NewSource(r)
	s.Expire(expiry.Cutoff{All: 50})
	s.Watch(r, 0, &wire.Interest{Channel: "club", Preview: true})
	for _, cutoff := range []chain.Stamp{99, 100, 101} {
		s.Expire(expiry.Cutoff{All: cutoff})
		s.Probe(0, r, &wire.Probe{Prompt: true})
		if s.Confirmed(0, r.check, &wire.Fresh{}, nil); (r.last.Preview == nil) != (cutoff > 100) {
			t.Errorf("at the cutoff %d the follower has %v", cutoff, r.last)
		}
	}
}

// A seat that is behind may still have the text of a post that was deleted long ago.
func TestAFirstSummaryWithoutItsSeatsWordIsOfferedOnlyIfItsHeadIsRecent(t *testing.T) {
	for age, offered := range map[time.Duration]bool{2 * time.Second: true, time.Minute: false} {
		far := farReader(newNetwork(4, 1, 2*time.Millisecond))
		w := far.Watch("square", true)
		id := chain.NewID(chain.StampAt(time.UnixMilli(far.NetworkMs(far.time())).Add(-age)), 0, 0, 1)
		summary := follow.Summary{ID: id, Previewed: true, Preview: &wire.Preview{Id: id[:]}}
		far.Summaries(far.time(), far.Source(0), &wire.Summaries{Summaries: []*wire.Summary{summary.Frame("square")}})
		if (w.Latest().Preview != nil) != offered {
			t.Errorf("of a head that is %v old, a watcher may be told %v", age, w.Latest())
		}
	}
}
