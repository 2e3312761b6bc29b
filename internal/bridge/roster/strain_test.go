package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const strainMembers = 200

// newFullRig has members in one channel.
func newFullRig() *rig {
	r := newRig(netmap.DefaultLimits())
	for link := range wire.LinkID(strainMembers) {
		r.admit(link+1, true, false)
		r.join(link+1, "club")
	}
	r.Deliver(0, "club", chain.At(0, chain.Hash{}))
	return r
}

func (r *rig) pullFrom(members wire.LinkID) {
	for link := range members {
		r.Receive(r.now, link+1, wire.Wrap(&wire.Pull{}))
	}
}

// postForASecond delivers 20 messages from a feed that is so far behind, and returns the first member's pushes.
func (r *rig) postForASecond(t *testing.T, lag time.Duration) int {
	t.Helper()
	clear(r.pushes)
	for range 20 {
		seq := r.topics.Get("club").window.Head.Seq
		if unsealed := r.topics.Get("club").unsealed; len(unsealed) > 0 {
			seq = unsealed[len(unsealed)-1].Through()
		}
		run, err := chain.NewRun(seq, chain.Hash{}, chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(1<<40, 0, 0, seq+1)}))
		if err != nil {
			t.Fatal(err)
		}
		r.freshAt = r.now - lag
		r.Deliver(r.now, "club", run)
		r.wait(2*slotTime + 1)
	}
	return r.pushes[1]
}

func TestAStrainedBridgeSealsFourTimesASecondForAWhile(t *testing.T) {
	for name, c := range map[string]struct {
		cause    func(*rig)
		lag      time.Duration
		strained bool
	}{
		"many pull":  {cause: func(r *rig) { r.pullFrom(strainMembers / 10) }, strained: true},
		"a few pull": {cause: func(r *rig) { r.pullFrom(strainMembers / 25) }},
		"one pulls without end": {cause: func(r *rig) {
			for range 1000 {
				r.pullFrom(1)
			}
		}},
		"a crowd returns": {cause: func(r *rig) {
			for link := range wire.LinkID(returners.burst + 1) {
				r.admit(strainMembers+link+1, true, true)
			}
		}, strained: true},
		"a feed brings a backlog": {cause: func(*rig) {}, lag: 2 * time.Second, strained: true},
		"a feed is far away":      {cause: func(*rig) {}, lag: time.Second},
	} {
		r := newFullRig()
		r.wait(time.Second)
		c.cause(r)
		if pushes := r.postForASecond(t, c.lag); c.strained && (pushes < 4 || pushes > 5) || !c.strained && pushes != 20 {
			t.Errorf("%s: %d pushes", name, pushes)
		}
		r.wait(strainTime)
		if pushes := r.postForASecond(t, 0); pushes != 20 {
			t.Errorf("%s: %d pushes afterwards", name, pushes)
		}
	}
}

func TestAStrainThatLastsHoldsUpIntroductionsOnlyAtFirst(t *testing.T) {
	r := newFullRig()
	r.pullFrom(strainMembers)
	r.CalledBack(0, 1, true)
	r.Receive(0, 1, wire.Wrap(&wire.Standing{Channel: "club", Eager: true, Depth: 1, Room: 2, LeafRoom: 2}))
	for r.now < stillTime-time.Second {
		r.wait(time.Second / 2)
		r.pullFrom(strainMembers)
	}
	if r.offers != 0 {
		t.Errorf("%d were introduced under strain", r.offers)
	}
	if r.wait(strainTime - time.Second/2); r.offers == 0 {
		t.Error("nobody was introduced while the strain lasted")
	}
}

func TestStrainsThatFollowCloselyDoNotHoldUpIntroductionsForEver(t *testing.T) {
	r := newFullRig()
	r.pullFrom(strainMembers)
	r.CalledBack(0, 1, true)
	r.Receive(0, 1, wire.Wrap(&wire.Standing{Channel: "club", Eager: true, Depth: 1, Room: 2, LeafRoom: 2}))
	for range 5 {
		next := r.now + strainTime
		r.wait(strainTime)
		r.now = next
		r.pullFrom(strainMembers)
	}
	if r.offers == 0 {
		t.Errorf("nobody was introduced in %v", r.now)
	}
}
