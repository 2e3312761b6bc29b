package serving

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/bridge/fleet"
	"github.com/shardline/shardline/internal/bridge/signals"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// All of a user's devices may give a bridge signalRate signals a second, after a burst.
const signalRate, signalBurst = 5, 50

func (e effects) Home(channel string) uint32 { return e.server.Maps.Current().Home(channel) }

func (e effects) Route(shard uint32) signals.Route {
	return signals.Route{Seats: e.server.Maps.Current().Shards[shard].Seats, Source: e.server.Feeds.Source(shard)}
}

// BorrowSignals has a bridge that has started copy the signals that its fellow seats hold.
func (srv *Server) BorrowSignals() {
	srv.Hub.Do(hub.Live, func(now time.Duration) { srv.courier.Borrow(now, srv.name, srv.fellowSeats()) })
}

// borrowIfSeated does the same for a bridge that has gained a seat. The others lend only once they know of that, so it waits a moment.
func (srv *Server) borrowIfSeated(now time.Duration, m, old *netmap.Map) {
	const newsTime = time.Second
	if slices.ContainsFunc(m.ShardsOf(srv.name), func(shard uint32) bool { return !old.HasSeat(srv.name, shard) }) {
		srv.courier.Borrow(now+newsTime, srv.name, srv.fellowSeats())
	}
}

// fellowSeats returns the other bridges of this one's shards.
func (srv *Server) fellowSeats() (others []string) {
	m := srv.Maps.Current()
	for _, shard := range m.ShardsOf(srv.name) {
		others = append(others, m.Shards[shard].Seats[:]...)
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(others))), func(name string) bool { return name == srv.name })
}

func (s *session) takeSignal(id wire.LinkID, signal *wire.Signal) {
	problem := checkSignal(signal)
	// A flood of a peer's own is turned away without the lock. One that acts for a user must first show that it may.
	if problem == nil && signal.User == "" {
		problem = s.server.payForSignal(s.budget)
	}
	if problem == nil {
		s.server.Hub.Do(hub.Live, func(now time.Duration) { problem = s.carrySignal(now, id, signal) })
	}
	s.reply(&wire.Signalled{Id: signal.Id, Problem: problem})
}

func (srv *Server) payForSignal(user userBudget) *wire.Problem {
	_, problem := srv.pay(user, fleet.Signals, 1, 0)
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
	rights, attached := s.server.Roster.Rights(now, id)
	if !attached {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the link is ending")
	}
	s.server.Roster.Acked(id)
	post, networkMs := &wire.Content{Channel: signal.Channel}, s.server.Feeds.NetworkMs(now)
	if signal.User != "" {
		post.ActFor(signal.User)
	}
	warrant, problem := s.authorize(now, post, rights)
	if problem == nil && signal.User != "" {
		problem = s.server.payForSignal(s.server.budgets.of(strings.Clone(signal.User)))
	}
	if problem != nil {
		return problem
	}
	carried := &wire.Signal{
		Channel: strings.Clone(signal.Channel), User: strings.Clone(cmp.Or(signal.User, rights.User)),
		Payload: bytes.Clone(signal.Payload), LifetimeMs: signal.LifetimeMs, Stamp: signal.Stamp, Warrant: warrant,
	}
	if !s.server.Roster.Congested(now) {
		if taken := s.server.courier.Carry(networkMs, carried); taken {
			return nil
		}
	}
	return wire.Problemf(wire.Code_CODE_OVERLOADED, "%s has no room for signals", s.server.name).WithRetry(3 * time.Second)
}
