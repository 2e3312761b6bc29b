package groupsim

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/test/rig/slow"
)

// congest lets a queue of up to 8 s grow on each link for as long as it is overloaded, and drain afterwards. Nothing is lost.
func (w *world) congest(overloaded func(from, to *bridge) bool) {
	var queues [bridges][bridges]struct{ wait, at time.Duration }
	w.intercept = func(from, to *bridge, e *savepb.Envelope) bool {
		q := &queues[from.number][to.number]
		if overloaded(from, to) {
			q.wait = min(q.wait+min(w.now-q.at, replica.TickInterval)/2, 8*time.Second)
		} else {
			q.wait = max(q.wait-(w.now-q.at), 0)
		}
		if q.at = w.now; q.wait > 0 {
			w.after(q.wait+w.delay, func() { to.receive(from, e) })
		}
		return q.wait > 0
	}
}

func (w *world) highestTerm() (term uint64) {
	for _, b := range w.seated() {
		term = max(term, b.status().Term)
	}
	return term
}

func TestALeaderBehindAnOverloadedLinkIsReplaced(t *testing.T) {
	slow.Test(t)
	for name, overloaded := range map[string]func(narrow, from, to *bridge) bool{
		"inwards":   func(narrow, _, to *bridge) bool { return to == narrow },
		"outwards":  func(narrow, from, _ *bridge) bool { return from == narrow },
		"both ways": func(narrow, from, to *bridge) bool { return from == narrow || to == narrow },
	} {
		t.Run(name, func(t *testing.T) {
			for _, conditions := range []weather{fair, faraway} {
				script(t, conditions, func(w *world, a, b, c *bridge) {
					term := a.status().Term
					w.congest(func(from, to *bridge) bool { return overloaded(a, from, to) })
					w.must(10*time.Second, "a new leader", func() bool { return w.leader() == b || w.leader() == c })
					if loss := (replica.Loss{Term: term, Reason: replica.Late}); !slices.Contains(b.losses, loss) || !slices.Contains(c.losses, loss) {
						broken("the followers say %v and %v", b.losses, c.losses)
					}
					for range 10 {
						w.saveWithin(500 * ms)
						w.run(2 * time.Second)
					}
					if w.highestTerm() != term+1 {
						broken("term %d was followed by term %d", term, w.highestTerm())
					}
					w.congest(func(_, _ *bridge) bool { return false })
					w.must(time.Minute, "b0 to lead again", func() bool { return w.leader() == a })
				})
			}
		})
	}
}

func TestALateLeaderStaysWhereNoSeatIsBetter(t *testing.T) {
	for name, prepare := range map[string]func(w *world, a, b, c *bridge){
		"every link is slow": func(w *world, _, _, _ *bridge) {
			for step := range time.Duration(30) {
				w.after(step*200*ms, func() { w.delay += 50 * ms })
			}
		},
		"one follower is prompt": func(w *world, a, b, _ *bridge) {
			w.congest(func(from, to *bridge) bool { return from == a && to == b })
		},
		"one follower is dead": func(w *world, a, _, c *bridge) {
			c.kill()
			w.congest(func(_, to *bridge) bool { return to == a })
		},
		"one follower's disk is full": func(w *world, a, _, c *bridge) {
			c.setSpace(savepb.Space_SPACE_EXHAUSTED)
			w.congest(func(_, to *bridge) bool { return to == a })
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, fair, func(w *world, a, b, c *bridge) {
				term := a.status().Term
				prepare(w, a, b, c)
				w.never(time.Minute, "a later term began", func() bool { return w.highestTerm() != term })
				c.start()
				c.setSpace(savepb.Space_SPACE_AMPLE)
			})
		})
	}
}

// Only a try shows that the next leader does no better.
func TestLinksThatEveryLeaderOverloadsCauseEverFewerElections(t *testing.T) {
	script(t, fair, func(w *world, _, _, _ *bridge) {
		w.congest(func(from, _ *bridge) bool { return from.process.Core.Leads() })
		w.run(2 * time.Minute)
		term := w.highestTerm()
		if w.run(3 * time.Minute); term > 5 || w.highestTerm() > term+1 {
			broken("it was term %d after 2 minutes, and %d after 5", term, w.highestTerm())
		}
	})
}

func TestADrainGivesTheLeadToALateSeatOnlyIfThereIsNoOther(t *testing.T) {
	for _, otherIsDead := range []bool{false, true} {
		script(t, fair, func(w *world, a, b, c *bridge) {
			w.congest(func(from, _ *bridge) bool { return from == a && a.process.Core.Leads() })
			w.must(10*time.Second, "a new leader", func() bool { return w.leader() == b || w.leader() == c })
			w.run(15 * time.Second)
			if w.leader() == c {
				b, c = c, b
			}
			heir := c
			if otherIsDead {
				heir = a
				c.kill()
				w.run(time.Second)
			}
			b.process.Core.Drain()
			w.must(time.Second, "the heir to lead", func() bool { return w.leader() == heir })
			w.congest(func(_, _ *bridge) bool { return false })
			b.kill()
			b.start()
			c.start()
		})
	}
}

func TestAFirstSeatThatFallsSilentWheneverItLeadsIsPassedOver(t *testing.T) {
	script(t, fair, func(w *world, a, _, _ *bridge) {
		term := a.status().Term
		var cloggedUntil time.Duration
		w.intercept = func(from, _ *bridge, _ *savepb.Envelope) bool {
			if a.status().Settled {
				cloggedUntil = w.now + 2*time.Second
			}
			return from == a && w.now < cloggedUntil
		}
		if w.run(time.Minute); w.highestTerm() > term+4 {
			broken("term %d was followed by term %d within a minute", term, w.highestTerm())
		}
		w.intercept = nil
		w.must(time.Minute, "b0 to lead again", func() bool { return w.leader() == a })
	})
}

func TestADrainTakesALateSeatIfTheOtherNeverKeepsUp(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.congest(func(from, _ *bridge) bool { return from == a && a.process.Core.Leads() })
		w.must(10*time.Second, "a new leader", func() bool { return w.leader() == b || w.leader() == c })
		w.run(15 * time.Second)
		if w.leader() == c {
			b, c = c, b
		}
		c.slowness = 300 * ms
		for step := range 60 {
			if step == 20 {
				b.process.Core.Drain()
			}
			w.attempt(b, w.newSend(0, nil))
			w.run(50 * ms)
		}
		if w.leader() != a {
			broken("2 s into its drain, b%d has not handed over to b0", b.number)
		}
		w.congest(func(_, _ *bridge) bool { return false })
		c.slowness = 0
		b.kill()
		b.start()
	})
}

// jamSends has some followers' sends stop reaching a seat, while its Raft traffic is prompt. Only the first has any to pass.
func (w *world) jamSends(to *bridge, lasts time.Duration, followers ...*bridge) {
	seat, since := w.record.SeatOf(to.key), map[*bridge]time.Duration{followers[0]: w.now}
	for at := time.Duration(0); at <= lasts; at += replica.TickInterval {
		w.after(at, func() {
			for _, b := range followers {
				if since[b] == 0 && b.process.Core.WantsPathTest(seat) || at == lasts {
					since[b] = w.now
				}
				if since[b] != 0 {
					b.process.Core.SetSendDelay(seat, w.now-since[b])
				}
			}
		})
	}
}

func TestALeaderThatSendsCannotReachIsReplaced(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		term := w.highestTerm()
		w.jamSends(a, 10*time.Second, b)
		w.never(11*time.Second, "one follower's jam began a term", func() bool { return w.highestTerm() != term })
		w.jamSends(a, 2*time.Minute, b, c)
		w.must(3500*ms, "a new leader", func() bool { return w.leader() == b || w.leader() == c })
		w.never(110*time.Second, "the lead went back", func() bool { return w.leader() == a })
		w.must(20*time.Second, "b0 to lead again", func() bool { return w.leader() == a })
	})
}

func TestSlowSendsDoNotKeepLeadersChanging(t *testing.T) {
	slow.Test(t)
	far := fair
	far.delay = 150 * ms
	for name, test := range map[string]struct {
		weather
		delay     time.Duration
		slow      func(from, to int) bool
		mostTerms uint64
	}{
		"a far network":              {far, 1200 * ms, func(_, _ int) bool { return true }, 0},
		"all to and from a follower": {fair, time.Minute, func(from, to int) bool { return from == 1 || to == 1 }, 0},
		"all to and from the leader": {fair, time.Minute, func(from, to int) bool { return from == 0 || to == 0 }, 1},
		"every path":                 {fair, time.Minute, func(_, _ int) bool { return true }, 4},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, test.weather, func(w *world, a, b, c *bridge) {
				report := func(delay time.Duration) {
					seated := []*bridge{a, b, c}
					for from := range seated {
						for to := range seated {
							if from != to && test.slow(from, to) {
								seated[from].process.Core.SetSendDelay(w.record.SeatOf(seated[to].key), delay)
							}
						}
					}
				}
				term := w.highestTerm()
				report(test.delay)
				w.run(6 * time.Minute)
				if terms := w.highestTerm() - term; terms > test.mostTerms {
					broken("%d terms began", terms)
				}
				report(0)
			})
		})
	}
}

// The narrow leader goes as silent, so neither follower has deposed it.
func TestADrainsHeirKeepsTheLeadFromALateSeat(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.congest(func(from, _ *bridge) bool { return from == a && a.process.Core.Leads() })
		w.run(3900 * ms)
		w.isolate(a)
		w.must(10*time.Second, "a new leader", func() bool { return w.leader() == b || w.leader() == c })
		w.reconnect()
		w.run(3 * time.Second)
		drained := w.leader()
		drained.process.Core.Drain()
		w.run(time.Second)
		drained.kill()
		drained.start()
		w.never(30*time.Second, "the lead went back", func() bool { return w.leader() == a })
		w.congest(func(_, _ *bridge) bool { return false })
	})
}

func TestALeaderWithAStuckDiskHandsOverAlthoughBothFollowersHaveBeenSlow(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		post := func(lasts time.Duration) {
			for range lasts / (50 * ms) {
				w.attempt(a, w.newSend(0, nil))
				w.run(50 * ms)
			}
		}
		for _, follower := range []*bridge{b, c} {
			follower.slowness = 900 * ms
			post(8 * time.Second)
			if seat, finding := a.process.Core.Verdict(); seat != w.record.SeatOf(follower.key) || !finding.Slow() {
				broken("b%d has not been found slow", follower.number)
			}
			follower.slowness = 0
			post(10 * time.Second)
		}
		if w.leader() != a {
			broken("b0 has lost the lead before its disk was stuck")
		}
		a.slowness = 20 * time.Second
		w.attempt(a, w.newSend(0, nil))
		w.must(3*time.Second, "a new leader", func() bool { return w.leader() == b || w.leader() == c })
		w.saveWithin(500 * ms)
		a.slowness = 0
		w.run(time.Minute)
	})
}
