package outbox

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// maxRecentBytes is about 2,700 posts of 1 KB.
const maxRecentBytes = 4 << 20

// recent keeps the latest acknowledged posts. A force that has not heard some holders may lack those until the holders
// return, and by then they could only be saved behind this peer's later ones. So the peer repeats them before it sends more.
type recent struct {
	// all has each post's channel, in the order of the acks.
	all      []*ackedChannel
	channels map[string]*ackedChannel
	bytes    int
}

type ackedChannel struct {
	name string
	// posts are in the order of their calls.
	posts []*acked
	// wholeIn is an epoch that is known to lack none of them.
	wholeIn uint32
}

type acked struct {
	// content is nil once the post must not be repeated.
	content *wire.Content
	// id is that of its last ack, and otherIDs are those that it has had in other epochs.
	id       []byte
	otherIDs []chain.ID
	serial   uint64
	bytes    int
	// epoch is the last that is known to have had the post.
	epoch          uint32
	queued, denied bool
}

// note takes a send that its home has acknowledged. Another device's post keeps its place in that device's order.
func (r *recent) note(send *Send, ack *wire.Ack) {
	c := r.channels[send.Content.Channel]
	if c != nil && send.Content.Deletes() {
		c.forget(send.Content.Payload)
	}
	if send.Content.Kind != wire.Kind_KIND_POST || ack.ByAnother {
		return
	}
	if c == nil {
		c = &ackedChannel{name: send.Content.Channel}
		r.channels[c.name] = c
	}
	post := &acked{content: send.Content, id: slices.Clone(ack.Id), serial: send.serial, bytes: send.bytes(), epoch: send.lane.home.Epoch}
	at, _ := slices.BinarySearchFunc(c.posts, post, func(a, b *acked) int { return cmp.Compare(a.serial, b.serial) })
	r.all, c.posts = append(r.all, c), slices.Insert(c.posts, at, post)
	for r.bytes += post.bytes; r.bytes > maxRecentBytes; {
		r.dropOldest()
	}
}

func (c *ackedChannel) forget(id []byte) {
	for _, post := range c.posts {
		if post.hasHad(id) {
			post.content = nil
		}
	}
}

func (a *acked) hasHad(id []byte) bool {
	return bytes.Equal(a.id, id) || slices.ContainsFunc(a.otherIDs, func(other chain.ID) bool { return bytes.Equal(other[:], id) })
}

// Concerns reports whether a record can say what has become of a device's posts.
func Concerns(device identity.Key, record chain.Record) bool {
	return !record.Deletes().IsZero() || record.Sender() == device && (record.Erased() || record.ID().Epoch() > 0)
}

// NoteRead takes a record that Concerns this device. A force can lose a deletion, so a deleted post must not be repeated.
func (o *Outbox) NoteRead(channel string, record chain.Record) {
	switch c, id, target := o.recent.channels[channel], record.ID(), record.Deletes(); {
	case c == nil:
	case !target.IsZero():
		c.forget(target[:])
	default:
		if c.noteNewID(string(record.Key()), id); record.Erased() {
			c.forget(id[:])
		}
	}
}

// noteNewID learns the ID that a post has got from a force or a hand-in, since its deletion would name that.
func (c *ackedChannel) noteNewID(key string, id chain.ID) {
	if id.Epoch() <= c.wholeIn {
		return
	}
	for _, post := range c.posts {
		if post.epoch < id.Epoch() && post.content.GetKey() == key && !post.hasHad(id[:]) {
			post.otherIDs = append(post.otherIDs, id)
		}
	}
}

// dropOldest takes the first post of the channel that has the oldest ack.
func (r *recent) dropOldest() {
	c := r.all[0]
	r.all, r.bytes = r.all[1:], r.bytes-c.posts[0].bytes
	if c.posts[0], c.posts = nil, c.posts[1:]; len(c.posts) == 0 {
		delete(r.channels, c.name)
	}
}

// repeatsBefore returns the sends that must go before another. A repeat that is refused or ends unknown is due again.
func (r *recent) repeatsBefore(next *Send, at Home) (sends []*Send) {
	c := r.channels[next.Content.Channel]
	if c == nil || c.wholeIn == at.Epoch {
		return nil
	}
	c.wholeIn = at.Epoch
	for _, post := range c.posts {
		if post.content == nil || !at.Unheard.Spans(post.epoch) {
			continue
		}
		// A moderator who may no longer post may still delete.
		if c.wholeIn = 0; post.queued || post.serial > next.serial || post.denied && next.Content.Deletes() {
			continue
		}
		post.queued = true
		sends = append(sends, &Send{Content: post.content, formerID: post.id, Done: func(ack *wire.Ack) { post.settle(ack, at.Epoch) }})
	}
	return sends
}

func (a *acked) settle(ack *wire.Ack, epoch uint32) {
	switch a.queued, a.denied = false, ack.Problem.GetCode() == wire.Code_CODE_DENIED; {
	case ack.Problem == nil:
		a.otherIDs = append(a.otherIDs, chain.IDFromBytes(a.id))
		a.id, a.epoch = slices.Clone(ack.Id), epoch
	case ack.Problem.Permanent() && !a.denied:
		a.content = nil
	}
}
