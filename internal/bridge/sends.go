package bridge

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/chain"
	"github.com/shardline/shardline/internal/wire"
)

// A link's sends are refused once they have waited this long, or their queue is full.
// Without a queue they would wait unseen in the socket until they had expired.
const (
	sendQueueTime = 700 * time.Millisecond
	// ordinaryChecks is more than a burst and its hedge. A send that waited for fewer of other links'
	// was held up by its own link's, or by a pause of the bridge, and neither is an overload.
	ordinaryChecks = 2500
)

func (s *session) queueSend(id wire.LinkID, send *wire.Send) {
	queued := queuedSend{send, s.standby, time.Now(), s.othersChecked(), s.link.FrameBytes()}
	s.mu.Lock()
	q := &s.sends
	full := q.full()
	if !full && q.put(queued) {
		go s.workSends(id)
	}
	s.mu.Unlock()
	if full {
		s.hub.LockBehind()
		defer s.hub.Unlock()
		s.refuseSend(id, queued)
	}
}

func (s *session) refuseSend(id wire.LinkID, send queuedSend) {
	problem := wire.Problemf(wire.Code_CODE_OVERLOADED, "%s is checking all the sends that it can", s.name)
	s.answerSend(id, &wire.Ack{Attempt: send.Attempt, Problem: problem.WithRetry(time.Second + rand.N(2*time.Second)).WithPause()})
}

func (s *session) othersChecked() uint64 {
	// The link's count goes up last and is read first, so it is never ahead of the bridge's.
	own := s.sends.checked.Load()
	return s.checked.Load() - own
}

func (s *session) overdue(send queuedSend) bool {
	return time.Since(send.arrived) > sendQueueTime && s.othersChecked() > send.others+ordinaryChecks
}

// workSends empties the queue. It picks a turn's sends only when the turn has come, so that none
// is checked that has grown overdue meanwhile.
func (s *session) workSends(id wire.LinkID) {
	for q, busy := &s.sends, true; busy; {
		s.checkers <- struct{}{}
		s.mu.Lock()
		overdue, turn := q.takeOverdue(s.overdue), q.takeTurn()
		s.mu.Unlock()
		signed := signedBy(s.link.Remote, s.notary.Network, turn)
		<-s.checkers
		s.checked.Add(uint64(len(turn)))
		q.checked.Add(uint64(len(turn)))
		now := s.hub.LockBehind()
		for _, send := range overdue {
			s.refuseSend(id, send)
		}
		s.passSends(now, id, turn, signed)
		s.hub.Unlock()
		s.mu.Lock()
		busy = q.done(overdue, turn)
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

// forward passes an attempt to the home's leader. The bridge keeps nothing of it: the route
// comes back in the ack, and the peer repeats what gets lost.
func (s *session) forward(now time.Duration, id wire.LinkID, send queuedSend, user string) *wire.Problem {
	shard := s.netmap.Load().Home(send.Channel)
	seat := s.feeds.Route(shard, s.host.Leader(shard), send.hedge, func(seat string) bool { return s.hears(now, seat) })
	via := s.trunkTo(seat, wire.Role_ROLE_FEED)
	if via == 0 {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s reaches no leader of shard %d", s.name, shard)
	}
	// Only known fields go on. With unknown ones, a send could outgrow the frames that carry the log.
	behind := send.Behind
	if behind != nil {
		behind = &wire.Behind{Key: behind.Key, Salt: behind.Salt, LapsesMs: behind.LapsesMs}
	}
	s.hub.Send(via, &wire.Send{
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
