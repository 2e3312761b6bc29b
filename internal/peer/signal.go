package peer

import (
	"context"
	"time"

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

// Signal gives the primary a signal, once, and waits for its answer.
func (p *Peer) Signal(ctx context.Context, signal *wire.Signal) error {
	answer := p.sendSignal(signal)
	defer p.Locked(func(*Live) { delete(p.signals.answers, signal.Id) })
	if p.hub.Context().Err() != nil {
		return ErrClosed
	}
	select {
	case problem := <-answer:
		if problem != nil {
			return problem
		}
		return nil
	case <-time.After(signalPatience):
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s", listening.Unanswered.Detail)
	case <-ctx.Done():
		return ctx.Err()
	case <-p.Done():
		return ErrClosed
	}
}

func (p *Peer) sendSignal(signal *wire.Signal) <-chan *wire.Problem {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	answer := make(chan *wire.Problem, 1)
	p.noteRequest(now)
	primary, _ := p.core.Uplink.Links()
	if denial := p.denialOfSends(now); denial != nil {
		answer <- denial
	} else if primary == 0 || p.state == uplink.Connecting {
		answer <- wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the peer has no bridge")
	} else {
		p.signals.lastID++
		p.signals.lastStamp = max(p.signals.lastStamp+1, p.core.Uplink.NetworkMs(now)*1000)
		signal.Stamp = p.signals.lastStamp
		signal.Id, p.signals.answers[p.signals.lastID] = p.signals.lastID, answer
		p.hub.Send(primary, signal)
	}
	return answer
}

// Listenings returns the channels whose signals or online counts the peer wants.
func (l *Live) Listenings() *listening.List { return l.peer.core.Listenings }

// Now returns the cores' time.
func (l *Live) Now() time.Duration { return l.now }
