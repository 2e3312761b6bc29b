package shardline

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/peer/outbox"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// lateArrival is how long after its start a send can reach its home.
	lateArrival = 45 * time.Second
	// readLasts is how long a read's word stands in for the home's.
	readLasts = 15 * time.Second
)

// endOutlived fails a lane's posts that may have been saved and have expired since. Their send keys went with them, so a
// repeat would publish them again. It comes just before the others are sent.  The home judges them too, since the map does not show a retention that has come and gone.
func (o *Outbox) endOutlived(l lane, kept time.Duration) {
	for _, post := range o.findOutlived(l, kept) {
		err := o.noteOutlived(post)
		o.mu.Lock()
		post.end(Ack{}, err)
		o.mu.Unlock()
	}
}

func (o *Outbox) noteOutlived(post *Post) error {
	o.keepFailure(post, &wire.Problem{Code: wire.Code_CODE_UNKNOWN})
	return &UnknownError{Key: post.Key()}
}

func (o *Outbox) findOutlived(l lane, kept time.Duration) (outlived []*Post) {
	if kept == 0 {
		return nil
	}
	oldest := o.now().Add(-max(kept-lateArrival, outbox.YoungDoubt))
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, post := range o.posts {
		if post.lane() == l && !post.inFlight && !post.outcome.settled() && !post.doubtedSince.IsZero() && post.doubtedSince.Before(oldest) {
			outlived = append(outlived, post)
		}
	}
	return outlived
}

// readsAsOutlived stands in for a home that cannot judge a doubt, since a bridge runs 0.9.0. It asks whether any message
// of the channel has expired that is as young as the post can be. Without the right to read, only the map judges.
func (o *Outbox) readsAsOutlived(post *Post) bool {
	if o.now().Sub(post.unexpiredAt) < readLasts {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), readLasts)
	defer cancel()
	go func() {
		select {
		case <-o.closed:
			cancel()
		case <-ctx.Done():
		}
	}()
	history := o.peer.History(ctx, Query{Channel: post.Channel(), Since: post.doubtedSince.Add(-outbox.YoungDoubt), Limit: 1})
	for _, err := range history.Messages() {
		if err != nil && !errors.As(err, new(*DeniedError)) {
			return false
		}
	}
	if history.End().ExpiredThrough > 0 {
		return true
	}
	for _, other := range o.Posts() {
		if other.lane() == post.lane() && !other.doubtedSince.Before(post.doubtedSince) {
			other.unexpiredAt = o.now()
		}
	}
	return false
}

// now is the network's time, since the device's clock can be set back. That stands in until a bridge has welcomed the peer.
func (o *Outbox) now() time.Time { return cmp.Or(o.peer.node.Time(), time.Now().Round(0)) }

// date sets since when a post in flight may have been saved, also for the next run. Only its lane calls it.
// A power cut must not bring back a file that says that its post has never left.
func (o *Outbox) date(post *Post, since time.Time) {
	if !since.Equal(post.doubtedSince) || since.IsZero() && !post.markedUnsent {
		o.dateFile(post.stored.Number, since, post.markedUnsent)
		post.doubtedSince, post.markedUnsent = since, since.IsZero()
	}
}

// dateWanted dates the posts that were sent offline, once a bridge could take the first, and lets each go.
func (o *Outbox) dateWanted(flights []flight) {
	if !slices.ContainsFunc(flights, func(f flight) bool { return f.hold != nil && f.hold.wanted.Load() && !f.hold.dated.Load() }) {
		return
	}
	for _, f := range flights {
		if f.hold != nil && !f.hold.dated.Load() {
			o.date(f.post, o.now())
			f.hold.dated.Store(true)
			o.peer.node.Release()
		}
	}
}

// leavesAtOnce reports whether a lane has room for one more post, and none that waits. It needs mu.
func (o *Outbox) leavesAtOnce(l lane) bool {
	sends, bytes := 0, 0
	for _, post := range o.posts {
		if post.lane() != l || post.outcome.settled() {
			continue
		}
		if sends, bytes = sends+1, bytes+len(post.stored.Payload); !post.inFlight || sends >= laneSends || bytes >= laneBytes {
			return false
		}
	}
	return true
}

func (o *Outbox) dateFile(number uint64, since time.Time, sync bool) {
	// A post that has been cancelled has no file.
	if err := o.spool.Date(number, since, sync); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.New(o.peer.log).Warn("a post's file cannot be dated", "error", err)
	}
}
