package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/audit/record"
)

// lane is one device's posts to one channel.
type lane struct {
	*Load
	random  *rand.Rand
	peer    *Peer
	channel string
	name    string
	count   int
	// queued says that a post may still be in the peer's own outbox, so no other device may take the next.
	queued bool
}

type draft struct {
	record.Post
	payload []byte
}

func (l *Load) newLane(random *rand.Rand, peer *Peer, channel string) *lane {
	return &lane{Load: l, random: random, peer: peer, channel: channel, name: fmt.Sprintf("%s.%s.%08x", l.Name, peer.Name, random.Uint32())}
}

// size is about 1 KB, and now and then one of the limits.
func (l *lane) size() int {
	switch l.random.IntN(400) {
	case 0:
		return 0
	case 1:
		return shardline.MaxPayloadBytes
	}
	return l.random.IntN(2000)
}

func (l *lane) draft(size int) *draft {
	payload, mask := make([]byte, size), pick(l.random, []byte{0x7f, 0xff})
	for i := range payload {
		payload[i] = byte(l.random.Uint32()) & mask
	}
	l.count++
	return &draft{record.Post{
		User: l.peer.User, Channel: l.channel, Key: fmt.Sprintf("%s.%d", l.name, l.count), Digest: record.Digest(payload),
		Lane: l.name, N: l.count,
	}, payload}
}

func (l *lane) attempt(ctx context.Context, peer *Peer, d *draft) record.Attempt {
	var attempt record.Attempt
	peer.call(ctx, &attempt.Call, func(ctx context.Context) error { return peer.client.send(ctx, &d.Post, d.payload, &attempt) })
	l.note(d, attempt)
	return attempt
}

func (l *lane) note(d *draft, attempt record.Attempt) {
	d.Attempts = append(d.Attempts, attempt)
	if attempt.Outcome != record.OK {
		return
	}
	l.mu.Lock()
	l.acked[d.Channel] = append(l.acked[d.Channel], attempt.ID)
	l.mu.Unlock()
	select {
	case l.fresh <- d.Channel:
	default:
	}
}

// device returns any peer of the lane's user.
func (l *lane) device() *Peer {
	if l.queued {
		return l.peer
	}
	return pick(l.random, slices.DeleteFunc(slices.Clone(l.Peers), func(p *Peer) bool { return p.User != l.peer.User }))
}

// talk is a polite sender: it follows hints, and settles each post before the next.
func (l *Load) talk(random *rand.Rand, peer *Peer, channel string, gap time.Duration) {
	_, pipelines := peer.client.(pipeliner)
	for lane := l.newLane(random, peer, channel); pause(l.talking, about(random, gap)); {
		if pipelines && random.IntN(40) == 0 {
			lane.burst(2 + random.IntN(20))
		} else {
			lane.post(lane.size())
		}
	}
}

func (l *lane) post(size int) {
	d := l.draft(size)
	defer l.Out.Write(record.Entry{Post: &d.Post})
	first := l.settling
	if l.random.IntN(20) == 0 {
		// The answer is lost, most likely while the post is on its way.
		var cancel context.CancelFunc
		first, cancel = context.WithTimeout(first, about(l.random, 2*time.Millisecond))
		defer cancel()
	}
	for last := l.attempt(first, l.peer, d); last.Outcome != record.OK; last = l.attempt(l.settling, l.device(), d) {
		if l.leavesQueued(last) {
			return
		}
		// Some refused posts are never repeated, to see that they stay unsaved.
		unsaved := !slices.ContainsFunc(d.Attempts, record.Attempt.MayHaveSaved)
		if unsaved && l.random.IntN(3) == 0 || !pause(l.settling, waitAfter(last.Call)) {
			return
		}
	}
	if l.queued = false; l.peer.isCommand() {
		return
	}
	switch l.random.IntN(40) {
	case 0, 1:
		l.attempt(l.settling, l.device(), d)
	case 2:
		other := &draft{d.Post, []byte("another payload")}
		other.Digest, other.Want, other.Attempts = record.Digest(other.payload), record.KeyReused, nil
		l.attempt(l.settling, l.peer, other)
		l.Out.Write(record.Entry{Post: &other.Post})
	}
}

// leavesQueued reports whether the lane's own phone has taken the post over, to save it after its restart.
func (l *lane) leavesQueued(attempt record.Attempt) bool {
	left := attempt.Outcome == record.Queued && attempt.Peer == l.peer.Name
	l.queued = l.queued || left
	return left
}

func waitAfter(call record.Call) time.Duration {
	if call.Outcome == record.Dropped {
		return 0
	}
	return max(call.Hint, 50*time.Millisecond)
}

// launch starts an attempt, and returns the function that waits for it.
func (l *lane) launch(d *draft, send launcher) func() record.Attempt {
	began := record.Now()
	await := send(&d.Post, d.payload)
	return func() (attempt record.Attempt) {
		l.peer.call(l.settling, &attempt.Call, func(ctx context.Context) error { return await(ctx, &attempt) })
		attempt.Began = began
		l.note(d, attempt)
		return attempt
	}
}

func (l *lane) pipeline() launcher { return l.peer.client.(pipeliner).pipeline() }

// burst sends posts without waiting, and repeats in order those that fail.
func (l *lane) burst(count int) {
	var drafts []*draft
	for range count {
		d := l.draft(l.random.IntN(2000))
		defer l.Out.Write(record.Entry{Post: &d.Post})
		drafts = append(drafts, d)
	}
	for hint := time.Duration(0); len(drafts) > 0; pause(l.settling, hint) {
		var waits []func() record.Attempt
		send := l.pipeline()
		for _, d := range drafts {
			waits = append(waits, l.launch(d, send))
		}
		var failed []*draft
		hint = 0
		for i, wait := range waits {
			if attempt := wait(); attempt.Outcome != record.OK && !l.leavesQueued(attempt) && l.settling.Err() == nil {
				failed, hint = append(failed, drafts[i]), max(hint, waitAfter(attempt.Call))
			}
		}
		drafts = failed
	}
}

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
		<-winning
		lane.attempt(l.settling, second, winner)
		won.Done()
		wait()
		l.Out.Write(record.Entry{Post: &winner.Post})
		l.Out.Write(record.Entry{Post: &loser.Post})
	})
	return func() {
		close(winning)
		won.Wait()
	}
}

// trespass tries to post, read and subscribe without a grant.
func (l *Load) trespass(random *rand.Rand) {
	s := l.newSubscriber(record.Stream{Name: "trespasses", Channels: l.Channels[:1], After: "start", Forbidden: true})
	for pause(l.talking, about(random, 300*time.Millisecond)) {
		lane := l.newLane(random, l.Stranger, pick(random, l.Channels))
		d := lane.draft(100)
		d.Want = record.Denied
		lane.attempt(l.settling, l.Stranger, d)
		l.Out.Write(record.Entry{Post: &d.Post})
		l.ask(l.settling, l.Stranger, &record.Query{Channel: lane.channel, Limit: 5, Forbidden: true})
		s.connect(l.talking, l.Stranger)
	}
}
