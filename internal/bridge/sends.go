package bridge

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A link's sends are refused once they have waited this long, or their queue is full.
// Without a queue they would wait unseen in the socket until they had expired.
const (
	sendQueueTime = 700 * time.Millisecond
	// ordinarySends is more than a burst and its hedge. A send that has shared its wait with fewer of
	// other links' was held up by its own link's, or by a pause of the bridge, and neither is an overload.
	ordinarySends = 2500
	// sweepEvery is how often a link that waits for its turn looks for overdue sends.
	sweepEvery = 100 * time.Millisecond
)

func (s *session) queueSend(id wire.LinkID, send *wire.Send) {
	q := &s.sends
	s.mu.Lock()
	queued := queuedSend{send, s.standby, time.Now(), s.sendTally.left.Load() - q.tally.left.Load(), s.link.FrameBytes()}
	full := q.full()
	if !full {
		s.sendTally.entered.Add(1)
		if q.tally.entered.Add(1); q.put(queued) {
			go s.workSends(id)
		}
	}
	s.mu.Unlock()
	if full {
		s.await(func(time.Duration) { s.refuseSends(id, queued) })
	}
}

// refuseSends needs the lock.
func (s *session) refuseSends(id wire.LinkID, sends ...queuedSend) {
	for _, send := range sends {
		problem := wire.Problemf(wire.Code_CODE_OVERLOADED, "%s is checking all the sends that it can", s.name)
		s.answerSend(id, &wire.Ack{Attempt: send.Attempt, Problem: problem.WithRetry(time.Second + rand.N(2*time.Second)).WithPause()})
	}
}

func (s *session) overdue(send queuedSend) bool {
	return time.Since(send.arrived) > sendQueueTime && s.sendTally.entered.Load()-s.sends.tally.entered.Load() > send.others+ordinarySends
}

func (s *session) noteLeft(sends []queuedSend) []queuedSend {
	s.sendTally.left.Add(int64(len(sends)))
	s.sends.tally.left.Add(int64(len(sends)))
	return sends
}

func (s *session) refuseOverdue(id wire.LinkID) []queuedSend {
	s.mu.Lock()
	overdue := s.noteLeft(s.sends.takeOverdue(s.overdue))
	s.mu.Unlock()
	if len(overdue) > 0 {
		s.soon(func(time.Duration) { s.refuseSends(id, overdue...) })
	}
	return overdue
}

// awaitTurn takes a place among the checkers, and returns the sends that it refused meanwhile. A
// refusal that waited for the turn would come after the peer had taken the attempt for lost.
func (s *session) awaitTurn(id wire.LinkID) (refused []queuedSend) {
	select {
	case s.checkers <- struct{}{}:
		return s.refuseOverdue(id)
	default:
	}
	turn, sweep := make(chan struct{}), time.NewTicker(sweepEvery)
	defer sweep.Stop()
	go func() {
		s.checkers <- struct{}{}
		close(turn)
	}()
	for {
		select {
		case <-turn:
			return append(refused, s.refuseOverdue(id)...)
		case <-sweep.C:
			refused = append(refused, s.refuseOverdue(id)...)
		}
	}
}

// workSends empties the queue. It picks a turn's sends only when the turn has come, so that none
// is checked that has grown overdue meanwhile.
func (s *session) workSends(id wire.LinkID) {
	for q, busy := &s.sends, true; busy; {
		refused := s.awaitTurn(id)
		s.mu.Lock()
		turn := s.noteLeft(q.takeTurn())
		s.mu.Unlock()
		signed := signedBy(s.link.Remote, s.notary.Network, turn)
		<-s.checkers
		s.await(func(now time.Duration) { s.passSends(now, id, turn, signed) })
		s.mu.Lock()
		busy = q.done(refused, turn)
		s.mu.Unlock()
	}
}

func checkSend(send *wire.Send, signed bool) *wire.Problem {
	err := cmp.Or(chain.CheckChannel(send.Channel), chain.CheckName("send key", send.Key))
	if behind := send.Behind; err == nil && behind != nil {
		err = chain.CheckName("send key", behind.Key)
	}
	switch {
	case err != nil:
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	case len(send.Payload) > chain.MaxPayloadBytes:
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", chain.ErrPayloadTooLarge)
	case len(send.Salt) != chain.SaltBytes || send.Behind != nil && len(send.Behind.Salt) != chain.SaltBytes:
		return wire.Problemf(wire.Code_CODE_INVALID, "a salt must have %d bytes", chain.SaltBytes)
	case !signed:
		return wire.Problemf(wire.Code_CODE_INVALID, "the send's signature is not this link's")
	}
	return nil
}

// passSends forwards the attempts that pass the checks. It needs the lock.
func (s *session) passSends(now time.Duration, id wire.LinkID, sends []queuedSend, signed []bool) {
	rights, attached := s.roster.Rights(id)
	if !attached {
		return
	}
	for i, send := range sends {
		problem := checkSend(send.Send, signed[i])
		if problem == nil {
			problem = rights.CheckPost(send.Channel, s.feeds.NetworkMs(now))
		}
		if problem == nil {
			problem = s.forward(now, id, send, rights.User)
		}
		if problem != nil {
			s.answerSend(id, &wire.Ack{Attempt: send.Attempt, Problem: problem})
		}
	}
}

// forward passes an attempt to the home's leader. The route comes back in the ack, and the peer
// repeats what gets lost.
func (s *session) forward(now time.Duration, id wire.LinkID, send queuedSend, user string) *wire.Problem {
	shard := s.netmap.Load().Home(send.Channel)
	leader := s.leaderOf(shard)
	seat := s.feeds.Route(shard, leader, send.hedge, func(seat string) bool { return s.hears(now, seat) })
	via := s.trunkTo(seat, wire.Role_ROLE_FEED)
	if via == 0 {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s reaches no leader of shard %d", s.name, shard)
	}
	// Only known fields go on. With unknown ones, a send could outgrow the frames that carry the log.
	behind := send.Behind
	if behind != nil {
		behind = &wire.Behind{Key: behind.Key, Salt: behind.Salt, LapsesMs: behind.LapsesMs}
	}
	s.passAttempt(via, feed.Destination{Shard: shard, Leader: leader}, &wire.Send{
		Attempt: send.Attempt, Channel: send.Channel, Key: send.Key, Salt: send.Salt, Payload: send.Payload,
		ExpiresMs: send.ExpiresMs, Behind: behind, Epoch: send.Epoch, Term: send.Term, InDoubt: send.InDoubt,
		User: user, Sender: s.link.Remote[:], Route: uint64(id),
	})
	return nil
}

func (b *Bridge) answerSend(peer wire.LinkID, ack *wire.Ack) {
	b.metrics.countSend(ack.Problem)
	b.hub.Send(peer, ack)
}
