package bridge

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/bridge/signals"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// All of a user's devices may give a bridge signalRate signals a second, after a burst.
const signalRate, signalBurst = 5, 50

// signalling is a bridge's two parts in carrying signals. The hub's lock guards both.
type signalling struct {
	courier *signals.Courier
	boards  *signals.Seat
}

func (b *Bridge) startSignalling() {
	b.courier, b.boards = signals.NewCourier(effects{b.hub, b}), signals.NewSeat(b.hub)
	b.roster.ServeSignals(b.courier)
}

func (b *Bridge) tickSignals(now time.Duration) {
	b.courier.Tick(now)
	if b.feeds.KnowsTime() {
		b.boards.Tick(now, b.feeds.NetworkMs(now))
	}
}

func (e effects) Home(channel string) uint32 { return e.bridge.netmap.Load().Home(channel) }

func (e effects) Route(shard uint32) signals.Route {
	return signals.Route{Seats: e.bridge.netmap.Load().Shards[shard].Seats, Source: e.bridge.feeds.Source(shard)}
}

func (s *session) takeSignal(id wire.LinkID, signal *wire.Signal) {
	problem := checkSignal(signal)
	// A flood of a peer's own is turned away without the lock. One that acts for a user must first show that it may.
	if problem == nil && signal.User == "" {
		problem = s.budget.payForSignal()
	}
	if problem == nil {
		s.await(func(now time.Duration) { problem = s.carrySignal(now, id, signal) })
	}
	s.reply(&wire.Signalled{Id: signal.Id, Problem: problem})
}

func (u userBudget) payForSignal() *wire.Problem {
	_, problem := pay(u.signals, signalRate, 1, 0, "signals")
	return problem
}

func checkSignal(signal *wire.Signal) *wire.Problem {
	if err := chain.CheckChannel(signal.Channel); err != nil {
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	if len(signal.Payload) > wire.MaxSignalBytes || int64(signal.LifetimeMs) > wire.MaxSignalLifetime.Milliseconds() {
		return wire.Problemf(wire.Code_CODE_INVALID, "a signal can have %d bytes, and last %v", wire.MaxSignalBytes, wire.MaxSignalLifetime)
	}
	return nil
}

// carrySignal holds a signal to the rights that a post would need.
func (s *session) carrySignal(now time.Duration, id wire.LinkID, signal *wire.Signal) *wire.Problem {
	rights, attached := s.roster.Rights(id)
	if !attached {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the link is ending")
	}
	s.roster.Acked(id)
	post, networkMs := &wire.Content{Channel: signal.Channel}, s.feeds.NetworkMs(now)
	if signal.User != "" {
		post.ActFor(signal.User)
	}
	warrant, problem := s.authorize(now, post, rights)
	if problem == nil && signal.User != "" {
		problem = s.budgets.of(strings.Clone(signal.User)).payForSignal()
	}
	if problem != nil {
		return problem
	}
	carried := &wire.Signal{
		Channel: strings.Clone(signal.Channel), User: strings.Clone(cmp.Or(signal.User, rights.User)),
		Payload: bytes.Clone(signal.Payload), LifetimeMs: signal.LifetimeMs, Stamp: signal.Stamp, Warrant: warrant,
	}
	if !s.roster.ShedsSignals(now) {
		if taken := s.courier.Carry(networkMs, carried); taken {
			return nil
		}
	}
	return wire.Problemf(wire.Code_CODE_OVERLOADED, "%s has no room for signals", s.name).WithRetry(3 * time.Second)
}

// takePins drops the signals whose grants have been withdrawn, which their bridge may not have heard.
func (a *asker) takePins(id wire.LinkID, pins *wire.Pins) {
	from := a.netmap.Load().WithKey(a.link.Remote)
	if from == nil {
		return
	}
	pins.Signals = slices.DeleteFunc(pins.Signals, func(signal *wire.Signal) bool {
		post := &wire.Send{Warrant: signal.Warrant, Content: &wire.Content{Channel: signal.Channel, User: signal.User}}
		return a.checkWarrant(post) != nil
	})
	// The link's sends must not wait for the lock behind this. A frame that is dropped shows as a gap in the serials.
	select {
	case a.pinning <- struct{}{}:
		a.afterOthers(func(now time.Duration) {
			<-a.pinning
			a.boards.Take(now, a.feeds.NetworkMs(now), from.Name, id, pins)
		})
	default:
	}
}
