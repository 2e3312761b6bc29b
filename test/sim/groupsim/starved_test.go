package groupsim

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/timing"
	"github.com/shardline/shardline/test/rig/slow"
)

// starving is the wait for a processor that was usual with six test runs on two cores.
const starving = 200 * ms

func setLag(lag time.Duration, bridges ...*bridge) {
	for _, b := range bridges {
		if b.process != nil {
			b.process.Core.SetLag(lag)
		}
	}
}

// keepsTheLead fails if any seat gives up on b during d.
func (w *world) keepsTheLead(b *bridge, d time.Duration) {
	term := b.status().Term
	w.never(d, b.String()+" lost the lead", func() bool {
		return w.leader() != b || slices.ContainsFunc(w.seated(), func(each *bridge) bool {
			return each.status().Term != term || each.status().Leader != b.number
		})
	})
}

func TestStarvationIsNotTakenForAFault(t *testing.T) {
	for name, symptom := range map[string]func(w *world, a, b, c *bridge){
		"the leader's write is late": func(w *world, a, _, _ *bridge) {
			a.slowness = 2500 * ms
			w.attempt(a, w.newSend(0, nil))
		},
		"the leader reads nothing": func(w *world, a, b, c *bridge) {
			w.block(b, a, true)
			w.block(c, a, true)
		},
		"the followers read nothing": func(w *world, a, b, c *bridge) {
			w.block(a, b, true)
			w.block(a, c, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, fair, func(w *world, a, b, c *bridge) {
				setLag(starving, a, b, c)
				w.run(time.Second + w.upTo(10*time.Second))
				symptom(w, a, b, c)
				w.keepsTheLead(a, 2500*ms)
				w.reconnect()
				a.slowness = 0
				w.keepsTheLead(a, 10*time.Second)
			})
		})
	}
}

func TestAStarvedLeaderGivesAWriteTheLongestStretchAndNoMore(t *testing.T) {
	script(t, fair, func(w *world, a, _, _ *bridge) {
		setLag(100*ms, a)
		w.run(time.Second)
		a.slowness = 10 * time.Second
		w.attempt(a, w.newSend(0, nil))
		w.keepsTheLead(a, 4*time.Second)
		w.must(1500*ms, "a new leader", func() bool { return w.leader() != nil && w.leader() != a })
		a.slowness = 0
	})
}

func TestAStarvedLeaderKeepsFollowersThatAreNot(t *testing.T) {
	script(t, faraway, func(w *world, a, _, _ *bridge) {
		w.jitter = 100 * ms
		setLag(time.Minute, a)
		w.keepsTheLead(a, time.Minute)
	})
}

func TestFailoverTimesWhileStarved(t *testing.T) {
	kill, freeze := (*bridge).kill, func(leader *bridge) { leader.process.frozen = true }
	for _, test := range []struct {
		name    string
		starved []int
		strike  func(leader *bridge)
		limit   time.Duration
	}{
		{"killed, all starved", []int{0, 1, 2}, kill, 50 * ms},
		{"frozen, the leader starved", []int{0}, freeze, 1000 * ms},
		{"frozen, the lower follower starved", []int{0, 1}, freeze, 1000 * ms},
		{"frozen, the higher follower starved", []int{0, 2}, freeze, 1000 * ms},
		{"frozen, all starved", []int{0, 1, 2}, freeze, timing.Election + 150*ms},
	} {
		var slowest time.Duration
		script(t, fair, func(w *world, a, _, _ *bridge) {
			for _, number := range test.starved {
				setLag(time.Minute, w.bridges[number])
			}
			w.run(time.Second + w.upTo(time.Second))
			began := w.now
			test.strike(a)
			w.must(time.Minute, "a new leader", func() bool { return w.leader() != nil && w.leader() != a })
			slowest = max(slowest, w.now-began)
		})
		if t.Logf("%s: a new leader takes sends after %v at worst", test.name, slowest.Round(ms)); slowest > test.limit {
			t.Errorf("%s: that is over %v", test.name, test.limit)
		}
	}
}

func TestTimersRegainTheirPaceAfterStarvation(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		setLag(time.Minute, a, b, c)
		w.run(5 * time.Second)
		setLag(0, a, b, c)
		w.run(2 * time.Second)
		a.process.frozen = true
		w.must(time.Second, "a new leader", func() bool { return w.leader() == b || w.leader() == c })
	})
}

func raftType(e *savepb.Envelope) (kind raftpb.MessageType, ok bool) {
	var m raftpb.Message
	check(proto.Unmarshal(e.GetRaft(), &m))
	return m.GetType(), e.GetRaft() != nil
}

func TestASeatClearedDuringAnElectionDoesNotUpsetIt(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		// b stands and c votes for it. That vote is slow, and meanwhile a ends its roll call in b's term.
		var vote *savepb.Envelope
		w.intercept = func(_, _ *bridge, e *savepb.Envelope) bool {
			if kind, ok := raftType(e); ok && kind == raftpb.MsgVoteResp && vote == nil {
				vote = e
			}
			return e == vote
		}
		a.kill()
		w.must(time.Second, "c to vote", func() bool { return vote != nil })
		term := b.status().Term
		a.start()
		w.must(500*ms, "a to be cleared", func() bool { return a.status().Cleared })
		w.run(300 * ms)
		b.receive(c, vote)
		if w.run(time.Second); w.leader() != b || b.status().Term != term {
			broken("the election of term %d gave %v the lead, and b is in term %d", term, w.leader(), b.status().Term)
		}
	})
}

func TestTheFirstLeaderOfASlowStartStays(t *testing.T) {
	slow.Test(t)
	// Each of these rare seeds once found another way for a rival to upset the election.
	seeds := []uint64{4237, 9212, 29256, 49163}
	for seed := range 10 * *runs {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		w := newWorld(seed, weather{delay: ms, jitter: 300 * ms, sync: 100 * ms, keepBytes: 1 << 20})
		setLag(starving, w.seated()...)
		failure := w.play(func() {
			var term uint64
			w.must(time.Minute, "a leader", func() bool {
				return slices.ContainsFunc(w.seated(), func(b *bridge) bool { term = b.status().Term; return b.process.Core.Leads() })
			})
			w.never(4*time.Second, "a later term began", func() bool {
				return slices.ContainsFunc(w.seated(), func(b *bridge) bool { return b.status().Term > term })
			})
		})
		if failure != "" {
			t.Errorf("seed %d: %s", seed, failure)
		}
	}
}

func TestRandomFaultsWhileStarved(t *testing.T) {
	slow.Test(t)
	for seed := range *runs / 5 {
		_, failure := randomRun(seed, func(s *storm) {
			s.every(time.Second, func() { setLag(pick(s.world, 0, 0, 50*ms, starving, time.Minute), s.victim()) })
		})
		if failure != "" {
			t.Fatalf("seed %d: %s", seed, failure)
		}
	}
}
