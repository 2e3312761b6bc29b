package shardline

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/peer/renewal"
	"github.com/shardline/shardline/internal/peer/spool"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	maxKeptPosts = 10_000
	maxKeptBytes = 64 << 20
)

// ErrCancelled is the outcome of a post that was cancelled.
var ErrCancelled = errors.New("the post was cancelled")

// Outbox keeps posts in the peer's folder, and repeats each until it is saved: through refusals, outages and
// restarts. A channel's posts are saved in the order of the calls.
type Outbox struct {
	peer  *Peer
	user  string
	spool *spool.Spool

	// writing orders the calls that change the folder. It is taken before mu.
	writing    sync.Mutex
	lastNumber uint64

	mu    sync.Mutex
	posts []*Post
	bytes int
	// lanes wakes the goroutine that sends for each.
	lanes   map[lane]chan struct{}
	closed  chan struct{}
	sending sync.WaitGroup
}

// Post is a message in an [Outbox].
type Post struct {
	outbox *Outbox
	stored spool.Post
	// inFlight is set while a send of it is open, and inDoubt once one may have saved it unseen.
	inFlight, inDoubt bool
	// doubtedSince is in network time, and zero while no send of it can have been saved. It starts anew when the program sends it again.
	doubtedSince time.Time
	// markedUnsent is set while its file says that it has never left. Only its lane uses it.
	markedUnsent bool
	// unexpiredAt is when a read last showed that retention had not reached doubtedSince. Only its lane uses it.
	unexpiredAt time.Time
	// firstSent is nil until this run has sent it. Only its lane uses it.
	firstSent *renewal.Moment
	outcome   Pending
	// repeat has taken its place, since it had failed.
	repeat *Post
}

// OpenOutbox opens the outbox in [Options.Dir], and starts to send what an earlier run has left there. It fails if
// that is another user's. Nothing is sent unless the peer's grants name this user. The outbox closes with the peer.
func (p *Peer) OpenOutbox(user string) (*Outbox, error) {
	p.keeping.Lock()
	defer p.keeping.Unlock()
	switch err, actual := chain.CheckName("user name", user), p.node.User(); {
	case p.closed:
		return nil, ErrClosed
	case err != nil:
		return nil, invalid(err)
	case p.folder == nil:
		return nil, invalid(errors.New("an outbox needs Options.Dir"))
	case p.outbox != nil:
		return nil, invalid(errors.New("the peer's outbox is open already"))
	case actual != "" && actual != user:
		return nil, errOtherUser
	}
	folder, left, err := spool.Open(p.folder.OutboxDir(), spool.Owner{Network: p.network.String(), User: user})
	if err != nil {
		return nil, err
	}
	p.node.KeepUser(user)
	o := &Outbox{peer: p, user: user, spool: folder, lanes: map[lane]chan struct{}{}, closed: make(chan struct{})}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, stored := range left {
		o.lastNumber = stored.Number
		post := o.admit(stored)
		post.inDoubt, post.doubtedSince = true, folder.DoubtedSince(stored.Number)
		post.markedUnsent = post.doubtedSince.IsZero()
	}
	p.outbox = o
	return o, nil
}

// Send returns once a copy of the payload is on disk. It takes [WithKey] and [As]. If the outbox has the same
// post under that key, Send returns it, or queues it again if it has failed. A full outbox gives a [*RefusedError].
func (o *Outbox) Send(channel string, payload []byte, options ...SendOption) (*Post, error) {
	pending := newPending(channel, options)
	content, err := pending.content(payload)
	if err != nil {
		return nil, err
	} else if pending.earlier.Load() != nil {
		return nil, invalid(errors.New("an outbox orders its own posts, and does not take Behind"))
	}
	o.writing.Lock()
	defer o.writing.Unlock()
	o.lastNumber++
	stored := spool.Post{Number: o.lastNumber, Channel: channel, Key: content.Key, As: content.User, Payload: content.Payload}
	twin, err := o.findTwin(stored)
	if err != nil || twin != nil && twin.Err() == nil {
		return twin, err
	}
	if err := o.spool.Add(stored); err != nil {
		return nil, errors.Join(err, o.spool.Remove(stored.Number))
	}
	o.mu.Lock()
	inDoubt, hasRoom := o.spool.InDoubt(stored) || twin != nil && twin.inDoubt, o.leavesAtOnce(lane{channel, stored.As})
	o.mu.Unlock()
	var since time.Time
	if inDoubt {
		since = o.now()
	}
	// Taking the mark off costs a sync. Without a retention, a post that leaves at once is spared that.
	offline := o.peer.node.Offline() != nil
	markUnsent := !inDoubt && (offline || !hasRoom || o.peer.node.Retention(channel) > 0)
	if inDoubt || markUnsent {
		o.dateFile(stored.Number, since, offline)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	post := o.admit(stored)
	if post.inDoubt, post.doubtedSince, post.markedUnsent = inDoubt, since, markUnsent; twin != nil {
		twin.repeat = post
		o.forget(twin)
		// A failed post that stays is listed again, and never sent.
		_ = o.spool.Drop(twin.stored.Number)
	}
	return post, nil
}

// findTwin returns the post that a new one repeats, or else why there is no room for it.
func (o *Outbox) findTwin(stored spool.Post) (twin *Post, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.isClosed() {
		return nil, ErrClosed
	}
	for _, post := range o.posts {
		if post.stored.Key == stored.Key && post.lane() == (lane{stored.Channel, stored.As}) && bytes.Equal(post.stored.Payload, stored.Payload) {
			return post, nil
		}
	}
	if len(o.posts) >= maxKeptPosts || o.bytes+len(stored.Payload) > maxKeptBytes {
		return nil, &RefusedError{Reason: "the outbox is at its limit of 10,000 posts or 64 MiB", RetryAfter: time.Second}
	}
	return nil, nil
}

// Posts returns those that are not saved, oldest first. A post that has failed stays until it is cancelled or sent again.
func (o *Outbox) Posts() []*Post {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.posts)
}

func (o *Outbox) admit(stored spool.Post) *Post {
	post := &Post{outbox: o, stored: stored, outcome: Pending{key: stored.Key, done: make(chan struct{})}}
	o.posts, o.bytes = append(o.posts, post), o.bytes+len(stored.Payload)
	if stored.Failure == nil {
		o.wake(post.lane())
		return post
	}
	problem := new(wire.Problem)
	if err := proto.Unmarshal(stored.Failure, problem); err != nil {
		post.end(Ack{}, err)
	} else if problem.Code == wire.Code_CODE_UNKNOWN {
		post.end(Ack{}, &UnknownError{Key: stored.Key})
	}
	post.end(Ack{}, publicError(problem))
	return post
}

func (o *Outbox) forget(post *Post) {
	if at := slices.Index(o.posts, post); at >= 0 {
		o.posts, o.bytes = slices.Delete(o.posts, at, at+1), o.bytes-len(post.stored.Payload)
	}
}

func (o *Outbox) isClosed() bool {
	select {
	case <-o.closed:
		return true
	default:
		return false
	}
}

// closeOutbox returns when nothing more will be written to the folder.
func (p *Peer) closeOutbox() {
	p.keeping.Lock()
	defer p.keeping.Unlock()
	o := p.outbox
	if p.outbox, p.closed = nil, true; o == nil {
		return
	}
	o.writing.Lock()
	close(o.closed)
	o.writing.Unlock()
	o.sending.Wait()
	for _, post := range o.Posts() {
		post.end(Ack{}, ErrClosed)
	}
}

// Channel returns the post's channel.
func (p *Post) Channel() string { return p.stored.Channel }

// Key returns the send key, which the saved message also carries.
func (p *Post) Key() string { return p.stored.Key }

// As returns the user that [As] named, or "".
func (p *Post) As() string { return p.stored.As }

// Payload returns a copy of the payload.
func (p *Post) Payload() []byte { return bytes.Clone(p.stored.Payload) }

// Done is closed when the post is saved, has failed or is cancelled, or its peer is closed.
func (p *Post) Done() <-chan struct{} { return p.outcome.done }

// Wait returns the outcome, as [Pending.Wait] does, but never a refusal. After [ErrClosed] the post is still in the
// folder. A post that is denied may have been saved by an earlier attempt whose answer was lost. One that may have
// been saved, and would have expired since, is not repeated. It fails with an [*UnknownError].
func (p *Post) Wait(ctx context.Context) (Ack, error) { return p.outcome.Wait(ctx) }

// Err returns the error that Wait would return at once, or nil.
func (p *Post) Err() error {
	if !p.outcome.settled() {
		return nil
	}
	return p.outcome.err
}

// Cancel takes the post out of the outbox and the folder, also offline. It reports whether the post is, or may yet
// be, in its channel all the same. If it has failed and been sent again, Cancel acts on that repeat.
// After an error the post stays in the outbox.
func (p *Post) Cancel() (maybeSaved bool, err error) {
	o := p.outbox
	o.writing.Lock()
	defer o.writing.Unlock()
	if o.isClosed() {
		return true, ErrClosed
	}
	for p.repeat != nil {
		p = p.repeat
	}
	o.mu.Lock()
	doubted := p.inFlight || p.inDoubt
	o.mu.Unlock()
	if doubted {
		o.spool.Doubt(p.stored)
	}
	if err := o.spool.Remove(p.stored.Number); err != nil {
		return true, err
	}
	o.mu.Lock()
	o.forget(p)
	p.end(Ack{}, ErrCancelled)
	maybeSaved = p.inFlight || p.inDoubt || p.outcome.err == nil
	o.mu.Unlock()
	if maybeSaved {
		// It may have left meanwhile.
		o.spool.Doubt(p.stored)
	}
	return maybeSaved, nil
}

// end keeps the first outcome.
func (p *Post) end(ack Ack, err error) {
	if !p.outcome.settled() {
		p.outcome.ack = ack
		p.outcome.end(err)
	}
}
