package load

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

// A scenario adds these posts to those of the steady senders.

// Touch saves one post in every channel, however quiet.
func (l *Load) Touch() {
	var posting sync.WaitGroup
	for _, channel := range l.Channels {
		l.spawn(&posting, func(random *rand.Rand) { l.newLane(random, pick(random, l.Peers), channel).post(1000) })
	}
	posting.Wait()
}

// Stock has a peer save 6 MB in each of some new channels, which nobody follows.
func (l *Load) Stock(peer *Peer, channels []string) {
	var posting sync.WaitGroup
	for _, channel := range channels {
		l.spawn(&posting, func(random *rand.Rand) {
			for lane := l.newLane(random, peer, channel); lane.count < 100; {
				lane.post(60_000)
			}
		})
	}
	posting.Wait()
}

// Burst has a phone or a peer of the Go package post count messages at once, which is ordinary use.
func (l *Load) Burst(peer *Peer, channel string, count int) {
	l.spawn(&l.talkers, func(random *rand.Rand) { l.newLane(random, peer, channel).burst(count) })
}

// Flood has a peer of the Go package post at a rate for a time, heeding no hint and repeating nothing.
func (l *Load) Flood(peer *Peer, channel string, rate, size int, duration time.Duration) {
	l.pour(peer, channel, rate, size, duration, true)
}

// Steady is Flood at a rate that is ordinary use, so none of its posts may be refused.
func (l *Load) Steady(peer *Peer, channel string, rate, size int, duration time.Duration) {
	l.pour(peer, channel, rate, size, duration, false)
}

func (l *Load) pour(peer *Peer, channel string, rate, size int, duration time.Duration, flood bool) {
	l.spawn(&l.talkers, func(random *rand.Rand) {
		var waiting sync.WaitGroup
		defer waiting.Wait()
		lane := l.newLane(random, peer, channel)
		for began := time.Now(); time.Since(began) < duration && pause(l.talking, 5*time.Millisecond); {
			for due := int(time.Since(began).Seconds() * float64(rate)); lane.count < due; {
				d := lane.draft(size)
				wait := lane.launch(d, lane.pipeline())
				d.Flood, d.payload = flood, nil
				waiting.Go(func() {
					wait()
					l.Out.Write(record.Entry{Post: &d.Post})
				})
			}
		}
	})
}

// Contest has a peer of the Go package begin a post, and returns the function with which another device of
// its user saves another payload under the same key. The caller sees to it that the second wins.
func (l *Load) Contest(first, second *Peer, channel string) (win func()) {
	winning := make(chan struct{})
	var won sync.WaitGroup
	won.Add(1)
	l.spawn(&l.talkers, func(random *rand.Rand) {
		lane := l.newLane(random, first, channel)
		loser := lane.draft(1000)
		winner := &draft{loser.Post, []byte("another payload")}
		winner.Digest, loser.Want = record.Digest(winner.payload), record.KeyReused
		wait := lane.launch(loser, lane.pipeline())
		select {
		case <-winning:
			lane.attempt(l.settling, second, winner)
			l.Out.Write(record.Entry{Post: &winner.Post})
		case <-l.talking.Done():
			// The scenario was cut short, so the first has no rival.
			loser.Want = ""
		}
		won.Done()
		wait()
		l.Out.Write(record.Entry{Post: &loser.Post})
	})
	return func() {
		close(winning)
		won.Wait()
	}
}
