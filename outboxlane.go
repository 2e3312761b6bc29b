package shardline

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A lane has no more than this in flight, since a send that waits long for room is refused.
const (
	laneSends = 64
	laneBytes = 256 << 10
	// userWait is how often a lane looks whether the peer has become its user's.
	userWait = 100 * time.Millisecond
	// grantWait is how often a post is tried until the backend has said whether it is allowed.
	grantWait = time.Second
	// mapSpread is how much later than the peer a leader may get a map.
	mapSpread = 2 * time.Second
)

var errOtherUser = invalid(errors.New("the peer's grants name another user than the outbox's"))

// lane names the posts of an outbox that keep their order.
type lane struct{ channel, as string }

func (p *Post) lane() lane { return lane{p.stored.Channel, p.stored.As} }

// flight is one send of a post.
type flight struct {
	post *Post
	send *Pending
	// first is set if no send before it can have saved the post.
	first bool
	// hold is set in a first send that was made offline.
	hold *hold
}

// hold keeps a send from leaving until its post's file says that it may have.
type hold struct{ wanted, dated atomic.Bool }

// wake needs mu.
func (o *Outbox) wake(l lane) {
	if o.lanes[l] == nil {
		news := make(chan struct{}, 1)
		o.lanes[l] = news
		o.sending.Go(func() { o.run(l, news) })
	}
	nudge(o.lanes[l])
}

func nudge(news chan<- struct{}) {
	select {
	case news <- struct{}{}:
	default:
	}
}

// run sends a lane's posts until it has none.
func (o *Outbox) run(l lane, news chan struct{}) {
	var flights []flight
	mapChanged, mapIsNew := o.peer.node.MapChanged(), false
	for o.awaitUser() {
		kept := o.peer.node.Retention(l.channel)
		if reconnected := o.peer.node.Offline(); kept == 0 || reconnected == nil {
			flights = o.launch(l, flights, kept, reconnected != nil, news)
		} else if len(flights) == 0 {
			// Only the network's time tells which posts in doubt have outlived the retention.
			o.sleep(time.Hour, reconnected)
			continue
		}
		if len(flights) == 0 {
			return
		}
		select {
		case <-news:
			o.dateWanted(flights)
			continue
		case <-flights[0].send.done:
		}
		wait := o.land(flights[0])
		if flights = flights[1:]; wait == 0 {
			continue
		}
		for _, behind := range flights {
			o.land(behind)
		}
		flights = nil
		if mapIsNew {
			wait = min(wait, mapSpread)
		}
		// A new map may have lifted the limit that refused the post.
		if mapIsNew = o.sleep(wait, mapChanged); mapIsNew {
			mapChanged = o.peer.node.MapChanged()
		}
	}
}

// launch adds the sends that can follow those in flight. kept is the channel's retention.
func (o *Outbox) launch(l lane, flights []flight, kept time.Duration, offline bool, news chan<- struct{}) []flight {
	o.endOutlived(l, kept)
	for _, post := range o.take(l, flights) {
		f, now := flight{post: post, first: post.doubtedSince.IsZero()}, o.now()
		if post.firstSent == nil {
			post.firstSent = new(o.peer.node.Moment())
		}
		stored := &peer.Stored{FirstSent: *post.firstSent}
		switch {
		case f.first && offline:
			// It may never leave, and must then not look to the next run as if it had.
			o.date(post, time.Time{})
			f.hold = new(hold)
			stored.Dated = func() bool {
				if !f.hold.wanted.Swap(true) {
					nudge(news)
				}
				return f.hold.dated.Load()
			}
		case f.first || !offline && post.doubtedSince.After(now):
			// A date that is still to come is by a device's clock.
			o.date(post, now)
		case now.Sub(post.unexpiredAt) > readLasts:
			stored.DoubtedMs = post.doubtedSince.UnixMilli()
		}
		options := []SendOption{WithKey(post.Key()), func(send *Pending) { send.stored = stored }}
		if len(flights) > 0 {
			options = append(options, Behind(flights[len(flights)-1].send))
		}
		if l.as != "" {
			options = append(options, As(l.as))
		}
		f.send = o.peer.SendAsync(l.channel, post.stored.Payload, options...)
		flights = append(flights, f)
	}
	return flights
}

// sleep reports whether it was cut short by early, which may be nil.
func (o *Outbox) sleep(span time.Duration, early <-chan struct{}) (cut bool) {
	select {
	case <-time.After(span):
	case <-early:
		cut = true
	case <-o.closed:
		return false
	}
	o.peer.node.AwaitWake()
	return cut
}

// awaitUser reports whether the outbox is still open.
func (o *Outbox) awaitUser() bool {
	for warned := false; !o.isClosed(); o.sleep(userWait, nil) {
		user := o.peer.node.User()
		if user == o.user {
			return true
		}
		if user != "" && !warned {
			warned = true
			slog.New(o.peer.log).Warn("posts are held", "error", errOtherUser)
		}
	}
	return false
}

// take returns the posts that can follow those in flight. It ends a lane that has neither.
func (o *Outbox) take(l lane, flights []flight) (posts []*Post) {
	o.mu.Lock()
	defer o.mu.Unlock()
	bytes := 0
	for _, f := range flights {
		bytes += len(f.post.stored.Payload)
	}
	for _, post := range o.posts {
		if len(flights)+len(posts) >= laneSends || bytes >= laneBytes {
			break
		}
		if post.lane() == l && !post.inFlight && !post.outcome.settled() {
			post.inFlight, posts, bytes = true, append(posts, post), bytes+len(post.stored.Payload)
		}
	}
	if len(flights)+len(posts) == 0 {
		delete(o.lanes, l)
	}
	return posts
}

// land waits for a send's outcome. If the post is to be repeated, it returns how soon.
func (o *Outbox) land(f flight) (wait time.Duration) {
	<-f.send.done
	post, err := f.post, f.send.err
	unknown, inDoubt := errors.AsType[*UnknownError](err)
	refused, _ := errors.AsType[*RefusedError](err)
	if refused != nil && f.send.stored.DoubtedMs != 0 && strings.Contains(refused.Reason, wire.LevelRefusal) && o.readsAsOutlived(post) {
		refused, f.send.outlived = nil, true
	}
	switch {
	case inDoubt:
		wait = max(unknown.RetryAfter, time.Millisecond)
	case refused != nil:
		wait = refused.RetryAfter
	case f.send.mayBeAllowed:
		wait = grantWait
	case errors.Is(err, ErrClosed):
		wait = time.Hour
	case f.send.outlived:
		err = o.noteOutlived(post)
	case err != nil:
		o.noteFailure(post, err)
	default:
		// If the file stays, the next run sends it again, and its key gets the same answer.
		_ = o.spool.Drop(post.stored.Number)
	}
	if f.first && !inDoubt && wait > 0 {
		o.date(post, time.Time{})
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if post.inFlight, post.inDoubt = false, post.inDoubt || inDoubt; err == nil {
		o.forget(post)
	}
	if wait == 0 {
		post.end(f.send.ack, err)
	}
	return wait
}

// noteFailure comes before the program is told, or a restart with wider rights would publish a post that had failed.
func (o *Outbox) noteFailure(post *Post, failure error) {
	problem := &wire.Problem{Code: wire.Code_CODE_INVALID, Detail: failure.Error()}
	if denied, ok := errors.AsType[*DeniedError](failure); ok {
		problem.Code, problem.Detail = wire.Code_CODE_DENIED, denied.Reason
	} else if errors.Is(failure, ErrKeyReused) {
		problem.Code = wire.Code_CODE_KEY_REUSED
	}
	if deleted, ok := errors.AsType[*KeyDeletedError](failure); ok {
		problem.Deleted = deleted.ID[:]
	}
	o.keepFailure(post, problem)
}

func (o *Outbox) keepFailure(post *Post, problem *wire.Problem) {
	o.writing.Lock()
	defer o.writing.Unlock()
	if post.outcome.settled() {
		return
	}
	stored := post.stored
	stored.Failure, _ = proto.Marshal(problem)
	if err := o.spool.Replace(stored); err != nil {
		slog.New(o.peer.log).Warn("a failed post cannot be kept", "error", errors.Join(err, o.spool.Remove(stored.Number)))
	}
}
