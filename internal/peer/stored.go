package peer

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/peer/outbox"
	"github.com/shardline/shardline/internal/peer/renewal"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Stored is what an outbox knows of a post's earlier sends.
type Stored struct {
	// FirstSent is when this run first sent it.
	FirstSent renewal.Moment
	// DoubtedMs is as in wire.Send.
	DoubtedMs int64
	// Dated, if set, holds the post back until it reports true. It is asked under the lock, and only once a bridge that is
	// being heard could take the post. Call Release when its answer changes.
	Dated func() bool
}

// SendStored is Send for an outbox's post. That fails for good only by a call of the backend that began after its first
// send, whichever denial has ended this one. The outbox repeats it under its key until then.
func (p *Peer) SendStored(post Stored, content *wire.Content, admit func() bool, done func(*wire.Ack)) error {
	judged := func(ack *wire.Ack) {
		// A denial comes under the lock.
		if ack.Problem.GetLack() == wire.Lack_LACK_RIGHT && !p.refusedSince(post.FirstSent) {
			ack = proto.CloneOf(ack)
			ack.Problem.Lack = noGrant.lack()
		}
		done(ack)
	}
	send := &outbox.Send{Content: content, Done: judged, DoubtedMs: post.DoubtedMs}
	if post.Dated != nil {
		send.MayLeave = func(now time.Duration) bool { return p.core.Uplink.HearsBridge(now) && post.Dated() }
	}
	return p.send(send, admit)
}

// Release lets the posts go that have been dated.
func (p *Peer) Release() {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	if p.hub.Context().Err() == nil {
		p.core.Outbox.Release(now)
	}
}

// refusedSince reports whether the backend's word, by which the user lacks a right, is from after a moment.
func (p *Peer) refusedSince(made renewal.Moment) bool {
	granted, ended := p.renewal.CalledSince(made)
	return granted || ended && p.banned(p.hub.Now())
}
