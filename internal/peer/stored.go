package peer

import (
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
	// Leaves is as in outbox.Send. It runs under the lock.
	Leaves func()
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
	return p.send(&outbox.Send{Content: content, Done: judged, DoubtedMs: post.DoubtedMs, Leaves: post.Leaves}, admit)
}

// refusedSince reports whether the backend's word, by which the user lacks a right, is from after a moment.
func (p *Peer) refusedSince(made renewal.Moment) bool {
	granted, ended := p.renewal.CalledSince(made)
	return granted || ended && p.banned(p.hub.Now())
}
