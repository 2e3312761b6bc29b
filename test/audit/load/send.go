package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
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
		// A rollback can free the key, so this too may be saved after its phone's restart.
		l.leavesQueued(l.attempt(l.settling, l.peer, other))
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
