package peer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/peer/listening"
	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/wire"
)

// signalPatience is how long a signal's answer is worth waiting for.
const signalPatience = 3 * time.Second

// signalCalls are the signals that await their answers. The hub's lock guards them.
type signalCalls struct {
	lastID    uint64
	lastStamp int64
	answers   map[uint64]chan *wire.Problem
}

func (c *signalCalls) take(answer *wire.Signalled) {
	if waiting := c.answers[answer.Id]; waiting != nil {
		delete(c.answers, answer.Id)
		waiting <- answer.Problem
	}
}

// Signal gives the primary a signal, and waits for its answer. It is repeated only while a denial of it is not final.
func (p *Peer) Signal(ctx context.Context, signal *wire.Signal) error {
	patience := time.After(signalPatience)
	post := &wire.Content{Channel: signal.Channel}
	if signal.User != "" {
		post.ActFor(signal.User)
	}
	p.Locked((*Live).NoteRequest)
	for firstDeniedAt := time.Duration(0); ; {
		answer, final := p.sendSignal(signal)
		err := p.awaitSignal(ctx, signal.Id, answer, patience)
		denial, _ := errors.AsType[*wire.Problem](err)
		if final || denial.GetCode() != wire.Code_CODE_DENIED || p.denialIsFinal(ctx, &firstDeniedAt, needOf(post, denial), denial) {
			return err
		}
		select {
		case <-time.After(renewalWait):
		case <-patience:
			return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%v, and the grant is being renewed", denial)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (p *Peer) awaitSignal(ctx context.Context, id uint64, answer <-chan *wire.Problem, patience <-chan time.Time) error {
	defer p.Locked(func(*Live) { delete(p.signals.answers, id) })
	if p.hub.Context().Err() != nil {
		return ErrClosed
	}
	select {
	case problem := <-answer:
		if problem != nil {
			return problem
		}
		return nil
	case <-patience:
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s", listening.Unanswered.Detail)
	case <-ctx.Done():
		return ctx.Err()
	case <-p.Done():
		return ErrClosed
	}
}

// sendSignal reports whether a denial in the answer is final. A repeat keeps its stamp, so that it replaces no later signal.
func (p *Peer) sendSignal(signal *wire.Signal) (_ <-chan *wire.Problem, final bool) {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	answer := make(chan *wire.Problem, 1)
	primary, _ := p.core.Uplink.Links()
	if denial := p.denialOfSends(now); denial != nil {
		answer <- denial
		return answer, true
	} else if refusal := p.shutOut(now); refusal != nil {
		answer <- refusal
	} else if primary == 0 || p.state == uplink.Connecting {
		answer <- wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the peer has no bridge")
	} else {
		p.signals.lastID++
		p.signals.lastStamp = max(p.signals.lastStamp+1, p.core.Uplink.NetworkMs(now)*1000)
		signal.Stamp = cmp.Or(signal.Stamp, p.signals.lastStamp)
		signal.Id, p.signals.answers[p.signals.lastID] = p.signals.lastID, answer
		p.hub.Send(primary, proto.CloneOf(signal))
	}
	return answer, false
}

// Listenings returns the channels whose signals or online counts the peer wants.
func (l *Live) Listenings() *listening.List { return l.peer.core.Listenings }

// Now returns the cores' time.
func (l *Live) Now() time.Duration { return l.now }
