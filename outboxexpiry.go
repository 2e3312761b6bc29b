package shardline

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// lateArrival is how long after its start a send can reach its home.
	lateArrival = 45 * time.Second
	// leastRepeating is how long a post has to get its answer, however short the retention.
	leastRepeating = 15 * time.Second
)

// endOutlived fails a lane's posts that may have been saved and have expired since. Their send keys went with them, so a
// repeat would publish them again. It comes just before the others are sent.
func (o *Outbox) endOutlived(l lane) {
	for _, post := range o.findOutlived(l) {
		err := &UnknownError{Key: post.Key()}
		o.keepFailure(post, &wire.Problem{Code: wire.Code_CODE_UNKNOWN})
		o.mu.Lock()
		post.end(Ack{}, err)
		o.mu.Unlock()
	}
}

func (o *Outbox) findOutlived(l lane) (outlived []*Post) {
	// The wall clock goes on while a device sleeps.
	kept, now := o.peer.node.Retention(l.channel), time.Now().Round(0)
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, post := range o.posts {
		switch {
		case post.lane() != l || post.inFlight || post.outcome.settled():
		case !post.inDoubt:
			post.unsavedAt = now
		case kept > 0 && now.Sub(post.unsavedAt) > max(kept-lateArrival, leastRepeating):
			outlived = append(outlived, post)
		}
	}
	return outlived
}
