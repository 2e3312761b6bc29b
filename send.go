package shardline

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Ack says that a message is saved.
type Ack struct {
	ID      ID
	Channel string
	Seq     uint64
	// SavedBy names at least two bridges that have it on disk.
	SavedBy []string
}

// SendOption changes one send.
type SendOption func(*Pending)

// WithKey sets the send key, which is otherwise random. A user's sends to one channel with the
// same key are one message, from any device and for as long as it is kept.
func WithKey(key string) SendOption { return func(p *Pending) { p.key = key } }

// As makes it another user's post, deletion or entry, which needs a grant with act_for. The send key, the order of
// sends, the rate limits and the revocations that count are then that user's. It can delete only that user's messages.
func As(user string) SendOption { return func(p *Pending) { p.user = &user } }

// Behind makes the send fail if an earlier one to the same channel has been refused or denied, has ended unknown
// or has found its peer closed: that one, or any that it is behind. Sends to other channels only link the chain.
// So do those for another user, and a post before a write of state or a write before a post.
// Without it, a send made after that failure could overtake the earlier one's retry.
func Behind(earlier *Pending) SendOption { return func(p *Pending) { p.earlier.Store(earlier) } }

// Pending is a send whose outcome may still be open.
type Pending struct {
	channel, key string
	// user is nil for the peer's own.
	user *string
	// earlier outlasts the outcome for as long as the sends behind this one depend on it.
	earlier atomic.Pointer[Pending]
	kind    wire.Kind
	write   *keyed.Write
	done    chan struct{}
	ack     Ack
	err     error
	// blocks is set if it has failed in a way that asks for a repeat, and not just for a send before it.
	blocks bool
	// mayBeAllowed is set if it has met a denial that says nothing of the user's right to it.
	mayBeAllowed bool
	// stored is set in the send of an outbox's post.
	stored *peer.Stored
	// outlived is set if its home has said that the post may have expired.
	outlived bool
}

// Key returns the send key.
func (p *Pending) Key() string { return p.key }

// Done is closed when the outcome is known, within 13 seconds of the send.
func (p *Pending) Done() <-chan struct{} { return p.done }

// Wait returns the outcome. An error is a [*RefusedError], [*UnknownError], [*DeniedError] or [*KeyDeletedError],
// or one of this package's variables. If ctx ends first the send goes on, and the error is both an
// [*UnknownError] and ctx's.
func (p *Pending) Wait(ctx context.Context) (Ack, error) {
	select {
	case <-p.done:
	case <-ctx.Done():
		if !p.settled() {
			return Ack{}, fmt.Errorf("%w: %w", &UnknownError{Key: p.key}, ctx.Err())
		}
	}
	return p.ack, p.err
}

func (p *Pending) settled() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (p *Pending) end(err error) {
	p.blocks = asksForRepeat(err)
	p.report(err)
}

func asksForRepeat(err error) bool {
	return err != nil && (errors.As(err, new(*UnknownError)) || errors.As(err, new(*RefusedError)) ||
		errors.As(err, new(*DeniedError)) || errors.Is(err, ErrClosed))
}

// sharesLane reports whether the outbox keeps two sends in order.
func (p *Pending) sharesLane(other *Pending) bool {
	sameUser := p.user == other.user || p.user != nil && other.user != nil && *p.user == *other.user
	return p.channel == other.channel && sameUser && (p.kind == wire.Kind_KIND_STATE) == (other.kind == wire.Kind_KIND_STATE)
}

func (p *Pending) report(err error) {
	p.err = err
	// A send that blocks its channel speaks for those just before it there, which need not stay in memory.
	for before := p.before(); p.blocks && before != nil && before.sharesLane(p); before = p.before() {
		p.earlier.Store(before.earlier.Load())
	}
	close(p.done)
}

// before returns the nearest earlier send of the chain that is open or blocks, or nil, and unlinks those between.
// A repeated key or a bad request ends by itself, whatever becomes of the sends before it.
func (p *Pending) before() *Pending {
	for {
		earlier := p.earlier.Load()
		if earlier == nil || !earlier.settled() || earlier.blocks {
			return earlier
		}
		p.earlier.CompareAndSwap(earlier, earlier.earlier.Load())
	}
}

func (p *Pending) settle(ack *wire.Ack) {
	switch problem := ack.Problem; {
	case problem.GetCode() == wire.Code_CODE_UNKNOWN:
		p.end(&UnknownError{Key: p.key, RetryAfter: problem.Retry()})
	case problem != nil:
		p.mayBeAllowed, p.outlived = problem.Lack == wire.Lack_LACK_GRANT, problem.Outlived
		p.end(publicError(problem))
	default:
		p.ack.ID, p.ack.SavedBy = chain.IDFromBytes(ack.Id), ack.SavedBy
		p.ack.Seq = p.ack.ID.Seq()
		p.end(nil)
	}
}

// admit fails the send if the one that it is behind in its channel has failed. While that is open, the outbox ties the two.
func (p *Pending) admit() bool {
	earlier := p.before()
	for earlier != nil && !earlier.sharesLane(p) {
		earlier = earlier.before()
	}
	if earlier == nil || !earlier.settled() {
		return true
	}
	switch unknown, isUnknown := errors.AsType[*UnknownError](earlier.err); {
	case !earlier.blocks:
		// It has ended by itself just now.
		return p.admit()
	case isUnknown:
		p.report(&UnknownError{Key: p.key, RetryAfter: unknown.RetryAfter})
	default:
		p.mayBeAllowed = errors.As(earlier.err, new(*DeniedError))
		p.report(earlier.err)
	}
	return false
}

// Send posts a message and waits for the outcome, as [Pending.Wait] does.
func (p *Peer) Send(ctx context.Context, channel string, payload []byte, options ...SendOption) (Ack, error) {
	return p.SendAsync(channel, payload, options...).Wait(ctx)
}

// Delete deletes one of the user's messages or, with the right to moderate, anyone's. The deletion is saved
// and delivered as a message is, and has the same outcomes. A repeat saves nothing, and gets the same [Ack].
// If another user has deleted the message, the Ack may name the message itself. [WithKey] has no effect.
func (p *Peer) Delete(ctx context.Context, channel string, id ID, options ...SendOption) (Ack, error) {
	if id.IsZero() {
		return Ack{}, invalid(fmt.Errorf("no message has the ID %v", id))
	}
	asDeletion := func(pending *Pending) { pending.kind, pending.key = wire.Kind_KIND_DELETION, chain.DeletionKey(id) }
	return p.Send(ctx, channel, id[:], append(slices.Clip(options), asDeletion)...)
}

// SendAsync posts a copy of the payload without waiting. A peer's sends to one channel are saved
// in the order of the calls. When one is refused or ends unknown, so do all those queued behind
// it, and the caller can repeat them in order.
func (p *Peer) SendAsync(channel string, payload []byte, options ...SendOption) *Pending {
	pending := newPending(channel, options)
	p.startSend(pending, payload)
	return pending
}

func (p *Peer) startSend(pending *Pending, payload []byte) {
	content, err := pending.content(payload)
	if err == nil && pending.stored != nil {
		err = p.node.SendStored(*pending.stored, content, pending.admit, pending.settle)
	} else if err == nil {
		err = p.node.Send(content, pending.admit, pending.settle)
	}
	if err != nil {
		pending.end(err)
	}
}

func newPending(channel string, options []SendOption) *Pending {
	pending := &Pending{channel: channel, key: rand.Text(), done: make(chan struct{}), ack: Ack{Channel: channel}}
	for _, option := range options {
		option(pending)
	}
	return pending
}

// content checks the send, and copies its payload.
func (p *Pending) content(payload []byte) (*wire.Content, error) {
	channel := p.ack.Channel
	if err := errors.Join(chain.CheckChannel(channel), chain.CheckName("send key", p.key)); err != nil {
		return nil, invalid(err)
	}
	if len(payload) > MaxPayloadBytes {
		return nil, ErrTooLarge
	}
	content := &wire.Content{Kind: p.kind, Channel: channel, Key: p.key, Payload: bytes.Clone(payload)}
	if p.write != nil {
		content, p.write = p.write.Content(channel, p.key), nil
	}
	if p.user != nil {
		if err := chain.CheckName("user name", *p.user); err != nil {
			return nil, invalid(err)
		}
		content.ActFor(*p.user)
	}
	return content, nil
}
