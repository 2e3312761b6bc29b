package phone

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/peer/outbox"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Pending is a send whose outcome may still be open.
type Pending struct {
	done chan struct{}
	ack  shardline.Ack
	// The phone's lock guards err until done is closed.
	err error
}

// Send posts without waiting, with the outcomes of the Go package. If it is behind a send that has failed, it fails alike.
func (p *Phone) Send(channel, key string, payload []byte, behind *Pending) *Pending {
	pending := &Pending{done: make(chan struct{})}
	settle := func(ack *wire.Ack) {
		switch problem := ack.Problem; {
		case problem == nil:
			id := chain.IDFromBytes(ack.Id)
			pending.ack = shardline.Ack{ID: id, Channel: channel, Seq: id.Seq(), SavedBy: ack.SavedBy}
		case problem.Code == wire.Code_CODE_UNKNOWN:
			pending.err = &shardline.UnknownError{Key: key, RetryAfter: problem.Retry()}
		case problem.Permanent() || problem.Code == wire.Code_CODE_KEY_REUSED:
			pending.err = problem
		default:
			pending.err = &shardline.RefusedError{Reason: problem.Detail, RetryAfter: max(problem.Retry(), time.Millisecond)}
		}
		close(pending.done)
	}
	p.step(func() {
		if behind != nil && behind.err != nil {
			pending.err = behind.err
			close(pending.done)
			return
		}
		p.outbox.Add(p.now, &outbox.Send{Content: &wire.Content{Channel: channel, Key: key, Payload: payload}, Done: settle})
	})
	return pending
}

// Wait returns the outcome.
func (p *Pending) Wait(ctx context.Context) (shardline.Ack, error) {
	select {
	case <-p.done:
		return p.ack, p.err
	case <-ctx.Done():
		return shardline.Ack{}, ctx.Err()
	}
}

// sending is the phone as its outbox sees it.
type sending struct{ phone *Phone }

// Send signs each attempt, since a WebSocket may end at a proxy.
func (s sending) Send(id wire.LinkID, message wire.Message) {
	if attempt, ok := message.(*wire.Send); ok {
		config := &s.phone.config
		attempt.Signature = ed25519.Sign(config.Key, chain.SendStatement(config.Network, attempt.Content))
	}
	s.link(id).send(message)
}

func (s sending) Close(id wire.LinkID, _ *wire.Problem) {
	if l := s.link(id); l != nil {
		l.socket.close()
	}
}

func (s sending) link(id wire.LinkID) *link {
	for _, l := range s.phone.uplink.links {
		if l.id == id {
			return l
		}
	}
	return nil
}

// Links has only those that are welcomed, where the Go peer sends with its Hello.
func (s sending) Links() (primary, standby wire.LinkID) {
	u := s.phone.uplink
	if u.primary.isWelcomed() {
		primary = u.primary.id
	}
	if u.standby.isWelcomed() {
		standby = u.standby.id
	}
	return primary, standby
}

func (s sending) RTT() time.Duration {
	if primary := s.phone.uplink.primary; primary.isWelcomed() {
		return primary.rtt
	}
	return 0
}

func (s sending) Answering() bool                   { return s.phone.uplink.primary.isWelcomed() }
func (s sending) NetworkMs(now time.Duration) int64 { return s.phone.uplink.networkMs(now) }

// A stalled send hurries no dial in the TypeScript client. The grant allows every post, and no upload is timed.

func (sending) Stalled(time.Duration)                       {}
func (sending) MayHavePosted(string) bool                   { return true }
func (sending) MayHaveModerated(string) bool                { return false }
func (sending) UploadingUntil() time.Duration               { return 0 }
func (sending) UploadTime(time.Duration, int) time.Duration { return 0 }
