package shardline

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/shardline/shardline/internal/proto/chain"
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

// Behind makes the send fail if an earlier one to the same channel has been refused or denied, or ended
// unknown: that one, or any that it is behind. Without it, a send made after that failure
// could overtake the earlier one's retry.
func Behind(earlier *Pending) SendOption { return func(p *Pending) { p.earlier = earlier } }

// Pending is a send whose outcome may still be open.
type Pending struct {
	key string
	// earlier outlasts the outcome for as long as the sends behind this one depend on it.
	earlier *Pending
	kind    wire.Kind
	done    chan struct{}
	ack     Ack
	err     error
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
	if p.err, p.earlier = err, p.earlier.unfinished(); p.due() {
		p.earlier = nil
	}
	close(p.done)
}

// unfinished returns the nearest send of a chain that is open or is to be repeated, or nil. A repeated key
// or a bad request ends by itself, whatever becomes of the sends before it.
func (p *Pending) unfinished() *Pending {
	for p != nil && p.settled() && !p.due() {
		p = p.earlier
	}
	return p
}

// due reports whether the send has ended in a way that asks for a repeat.
func (p *Pending) due() bool {
	return errors.As(p.err, new(*UnknownError)) || errors.As(p.err, new(*RefusedError)) || errors.As(p.err, new(*DeniedError))
}

func (p *Pending) settle(ack *wire.Ack) {
	switch problem := ack.Problem; {
	case problem.GetCode() == wire.Code_CODE_UNKNOWN:
		p.end(&UnknownError{Key: p.key, RetryAfter: problem.Retry()})
	case problem != nil:
		p.end(publicError(problem))
	default:
		p.ack.ID, p.ack.SavedBy = chain.IDFromBytes(ack.Id), ack.SavedBy
		p.ack.Seq = p.ack.ID.Seq()
		p.end(nil)
	}
}

// admit fails the send if the one that it is behind has failed.
func (p *Pending) admit() bool {
	earlier := p.earlier.unfinished()
	if earlier == nil || !earlier.settled() {
		return true
	}
	if unknown, ok := errors.AsType[*UnknownError](earlier.err); ok {
		p.end(&UnknownError{Key: p.key, RetryAfter: unknown.RetryAfter})
	} else if refused, ok := errors.AsType[*RefusedError](earlier.err); ok {
		p.end(refused)
	} else if denied, ok := errors.AsType[*DeniedError](earlier.err); ok {
		p.end(denied)
	}
	return p.err == nil
}

// Send posts a message and waits for the outcome, as [Pending.Wait] does.
func (p *Peer) Send(ctx context.Context, channel string, payload []byte, options ...SendOption) (Ack, error) {
	return p.SendAsync(channel, payload, options...).Wait(ctx)
}

// Delete deletes one of the user's messages or, with the right to moderate, anyone's. The deletion is saved
// and delivered as a message is, and has the same outcomes. A repeat saves nothing, and gets the same [Ack].
// If another user has deleted the message, the Ack may name the message itself.
func (p *Peer) Delete(ctx context.Context, channel string, id ID) (Ack, error) {
	if id.Seq() == 0 {
		return Ack{}, invalid(fmt.Errorf("no message has the ID %v", id))
	}
	return p.Send(ctx, channel, id[:], func(pending *Pending) { pending.kind, pending.key = wire.Kind_KIND_DELETION, chain.DeletionKey(id) })
}

// SendAsync posts a copy of the payload without waiting. A peer's sends to one channel are saved
// in the order of the calls. When one is refused or ends unknown, so do all those queued behind
// it, and the caller can repeat them in order.
func (p *Peer) SendAsync(channel string, payload []byte, options ...SendOption) *Pending {
	pending := &Pending{key: rand.Text(), done: make(chan struct{}), ack: Ack{Channel: channel}}
	for _, option := range options {
		option(pending)
	}
	if err := errors.Join(chain.CheckChannel(channel), chain.CheckName("send key", pending.key)); err != nil {
		pending.end(invalid(err))
		return pending
	}
	if len(payload) > MaxPayloadBytes {
		pending.end(ErrTooLarge)
		return pending
	}
	content := &wire.Content{Kind: pending.kind, Channel: channel, Key: pending.key, Payload: bytes.Clone(payload)}
	if err := p.node.Send(content, pending.admit, pending.settle); err != nil {
		pending.end(err)
	}
	return pending
}
