package bridge

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// queueSend never waits, so that the link's pings are not held up behind its sends.
func (s *session) queueSend(id wire.LinkID, send *wire.Send) {
	s.mu.Lock()
	wasIdle, refusal := s.sends.Put(admit.Arrival{Send: send, Hedge: s.standby, FrameBytes: s.link.FrameBytes()})
	s.mu.Unlock()
	if refusal != nil {
		s.await(func(time.Duration) {
			s.answerSend(id, &wire.Ack{Attempt: send.Attempt, Channel: send.Content.Channel, Problem: refusal})
		})
	} else if wasIdle {
		s.awaitTurn(id)
	}
}

// awaitTurn has the link's next sends passed on, behind those of the links that wait already.
// TLS proves a native link's key for every byte. A WebSocket may end at a proxy, so its sends are signed.
func (s *session) awaitTurn(id wire.LinkID) {
	if !s.link.WebSocket {
		s.afterOthers(func(now time.Duration) { s.passSends(now, id, s.takeTurn(), nil) })
		return
	}
	go func() {
		s.checkers <- struct{}{}
		turn := s.takeTurn()
		refusals := s.checkSignatures(turn)
		<-s.checkers
		s.afterOthers(func(now time.Duration) { s.passSends(now, id, turn, refusals) })
	}()
}

// checkSignatures returns each attempt's refusal, or nil. It spends no check on one that is overdue.
func (s *session) checkSignatures(turn []admit.Arrival) []*wire.Ack {
	refusals := make([]*wire.Ack, len(turn))
	var timely []admit.Arrival
	var places []int
	for i, arrival := range turn {
		refusals[i] = s.trunks.Overdue(s.netmap.Load().Home(arrival.Content.Channel), arrival.Send)
		if refusals[i] == nil {
			timely, places = append(timely, arrival), append(places, i)
		}
	}
	for i, signed := range signedBy(s.link.Remote, s.notary.Network, timely) {
		if !signed {
			refusals[places[i]] = &wire.Ack{Attempt: timely[i].Attempt, Problem: wire.Problemf(wire.Code_CODE_INVALID, "the send's signature is not this link's")}
		}
	}
	return refusals
}

func (s *session) takeTurn() []admit.Arrival {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sends.Turn()
}

// passSends forwards the attempts that pass the checks. It needs the lock.
func (s *session) passSends(now time.Duration, id wire.LinkID, turn []admit.Arrival, refusals []*wire.Ack) {
	rights, attached := s.roster.Rights(id)
	for i := 0; attached && i < len(turn); i++ {
		send := turn[i].Content
		problem := admit.CheckSend(send)
		if problem == nil && s.link.WebSocket && refusals[i] != nil {
			refusals[i].Channel = send.Channel
			s.answerSend(id, refusals[i])
			continue
		}
		if problem == nil {
			problem = s.forward(now, id, turn[i], rights)
		}
		if problem != nil {
			s.answerSend(id, &wire.Ack{Attempt: turn[i].Attempt, Channel: send.Channel, Problem: problem})
		}
	}
	s.mu.Lock()
	more := s.sends.Done(turn)
	s.mu.Unlock()
	if more {
		s.awaitTurn(id)
	}
}

// authorize returns the grant that allows a send, and notes in the send whether it is a moderator's.
// A sender that acts for a user has only an author's rights, so that it can pass on that user's requests as they come.
func (s *session) authorize(now time.Duration, send *wire.Content, rights access.Rights) (*wire.Warrant, *wire.Problem) {
	user, right, nowMs := send.ActsFor(), feature.Of(send.Kind).Right, s.feeds.NetworkMs(now)
	shares := right == feature.MayPostUnlessShared && keyed.SendsShared(send)
	send.Moderates = user == "" && (shares || right == feature.MayPostOrModerate) && rights.Moderates(send.Channel, nowMs)
	switch {
	case shares && user != "":
		return nil, wire.Problemf(wire.Code_CODE_DENIED, "only a moderator of %q, acting for nobody else, may write its shared entries", send.Channel)
	case shares && !send.Moderates:
		return nil, rights.CheckShare(send.Channel, nowMs)
	case user != "":
		if err := chain.CheckName("user name", user); err != nil {
			return nil, wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
		}
		return s.roster.WarrantAs(now, rights, user, send.Channel)
	}
	if warrant := rights.Warrant(send.Channel, send.Moderates, nowMs); warrant != nil {
		return warrant, nil
	}
	return nil, rights.CheckPost(send.Channel, nowMs)
}

// forward passes an attempt to the home's leader. The route comes back in the ack, and the peer
// repeats what gets lost.
func (s *session) forward(now time.Duration, id wire.LinkID, send admit.Arrival, rights access.Rights) *wire.Problem {
	warrant, problem := s.authorize(now, send.Content, rights)
	if problem != nil {
		return problem
	}
	shard, user := s.netmap.Load().Home(send.Content.Channel), cmp.Or(send.Content.ActsFor(), rights.User)
	attempt := feed.AttemptOf(send.Send, user, s.link.Remote[:], id)
	attempt.Warrant = warrant
	if send.WantsReceipt && s.link.WebSocket {
		s.receipts.await(id, send.Send)
	}
	if s.roster.Passing(id, send.Attempt); !s.trunks.Forward(now, s.feeds, shard, send.Hedge, attempt) {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s reaches no leader of shard %d", s.name, shard)
	}
	return nil
}

func (b *Bridge) answerSend(peer wire.LinkID, ack *wire.Ack) {
	if !ack.Held {
		b.metrics.countSend(ack.Problem)
	}
	b.noteAck(peer, ack)
	b.receipts.sign(b.config.Key, peer, ack)
	b.hub.Send(peer, ack)
}
