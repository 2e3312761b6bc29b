package serving

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/home/intake"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// queueSend never waits, so that the link's pings are not held up behind its sends.
func (s *session) queueSend(id wire.LinkID, send *wire.Send) {
	wasIdle, refusal := false, (*wire.Problem)(nil)
	if send.Content.Kind == wire.Kind_KIND_STATE && !keyed.SendsShared(send.Content) {
		refusal = s.shed()
	}
	if refusal == nil {
		s.mu.Lock()
		wasIdle, refusal = s.sends.Put(intake.Arrival{Send: send, Hedge: s.standby, FrameBytes: s.link.FrameBytes()})
		s.mu.Unlock()
	}
	if refusal != nil {
		s.server.Hub.Do(hub.Live, func(time.Duration) {
			s.server.answerSend(id, &wire.Ack{Attempt: send.Attempt, Channel: send.Content.Channel, Problem: refusal})
		})
	} else if wasIdle && send.IsPatient() {
		s.server.patient.add(sender{s, id}, s.server.passTurns)
	} else if wasIdle || s.server.patient.remove(sender{s, id}) {
		s.awaitTurn(id)
	}
}

// sender is a link with sends that wait for their turn.
type sender struct {
	*session
	linkID wire.LinkID
}

// turn is those of one link's sends that are dealt with together. On a WebSocket, each has a refusal or nil.
type turn struct {
	sender
	sends    []intake.Arrival
	refusals []*wire.Ack
}

// awaitTurn has the link's next sends passed on, behind those of the links that wait already.
// TLS proves a native link's key for every byte. A WebSocket may end at a proxy, so its sends are signed.
func (s *session) awaitTurn(id wire.LinkID) {
	if s.link.WebSocket {
		go s.server.passTurns([]sender{{s, id}})
	} else {
		s.server.Hub.Queue(hub.Intake, func(now time.Duration) { s.passSends(now, id, s.takeTurn(), nil) })
	}
}

// passTurns gives some links one turn together. It waits for a processor on which to check their signatures.
func (srv *Server) passTurns(senders []sender) {
	srv.checkers <- struct{}{}
	turns := make([]turn, len(senders))
	for i, from := range senders {
		turns[i] = turn{sender: from, sends: from.takeTurn()}
	}
	srv.checkSignatures(turns)
	<-srv.checkers
	srv.Hub.Queue(hub.Intake, func(now time.Duration) {
		for _, t := range turns {
			t.passSends(now, t.linkID, t.sends, t.refusals)
		}
	})
}

// checkSignatures fills the turns' refusals in. It spends no check on an attempt that is overdue.
func (srv *Server) checkSignatures(turns []turn) {
	var timely []claimedSend
	var places []**wire.Ack
	for i, t := range turns {
		if !t.link.WebSocket {
			continue
		}
		refusals := make([]*wire.Ack, len(t.sends))
		for n, arrival := range t.sends {
			refusals[n] = srv.Trunks.Overdue(srv.Maps.Current().Home(arrival.Content.Channel), arrival.Send)
			if refusals[n] == nil {
				timely, places = append(timely, claimedSend{t.link.Remote, arrival.Send}), append(places, &refusals[n])
			}
		}
		turns[i].refusals = refusals
	}
	for i, signed := range areSigned(srv.notary.Network, timely) {
		if !signed {
			*places[i] = &wire.Ack{Attempt: timely[i].Attempt, Problem: wire.Problemf(wire.Code_CODE_INVALID, "the send's signature is not this link's")}
		}
	}
}

func (s *session) takeTurn() []intake.Arrival {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sends.Turn()
}

// passSends forwards the attempts that pass the checks. It needs the lock.
func (s *session) passSends(now time.Duration, id wire.LinkID, turn []intake.Arrival, refusals []*wire.Ack) {
	rights, attached := s.server.Roster.Rights(now, id)
	for i := 0; attached && i < len(turn); i++ {
		send := turn[i].Content
		problem := cmp.Or(intake.CheckSend(send), intake.CheckLater(turn[i].Send))
		if problem == nil && s.link.WebSocket && refusals[i] != nil {
			refusals[i].Channel = send.Channel
			s.server.answerSend(id, refusals[i])
			continue
		}
		if problem == nil {
			problem = s.forward(now, id, turn[i], rights)
		}
		if problem != nil {
			s.server.answerSend(id, &wire.Ack{Attempt: turn[i].Attempt, Channel: send.Channel, Problem: problem})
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
	user, right, nowMs := send.ActsFor(), feature.Of(send.Kind).Right, s.server.Feeds.NetworkMs(now)
	shares := right == feature.MayPostUnlessShared && keyed.SendsShared(send)
	send.Moderates = user == "" && (shares || right == feature.MayPostOrModerate) && rights.Moderates(send.Channel, nowMs)
	switch {
	case shares && user != "":
		return nil, rights.Denial(send.Channel, nowMs, "only a moderator of %q, acting for nobody else, may write its shared entries", send.Channel)
	case shares && !send.Moderates:
		return nil, rights.CheckShare(send.Channel, nowMs)
	case user != "":
		if err := chain.CheckName("user name", user); err != nil {
			return nil, wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
		}
		return s.server.Roster.WarrantAs(now, rights, user, send.Channel)
	}
	if warrant := rights.Warrant(send.Channel, send.Moderates, nowMs); warrant != nil {
		return warrant, nil
	}
	return nil, rights.CheckPost(send.Channel, nowMs)
}

// forward passes an attempt to the home's leader. The route comes back in the ack, and the peer
// repeats what gets lost.
func (s *session) forward(now time.Duration, id wire.LinkID, send intake.Arrival, rights access.Rights) *wire.Problem {
	warrant, problem := s.authorize(now, send.Content, rights)
	if problem != nil {
		return problem
	}
	shard, user := s.server.Maps.Current().Home(send.Content.Channel), cmp.Or(send.Content.ActsFor(), rights.User)
	attempt := feed.AttemptOf(send.Send, user, s.link.Remote[:], id)
	attempt.Warrant = warrant
	if send.WantsReceipt && s.link.WebSocket {
		s.server.receipts.await(id, send.Send)
	}
	forward := s.server.Trunks.Forward
	if busy := s.use.Add(now, attempt); busy {
		forward = s.server.Trunks.ForwardUnlessFlooded
	}
	if s.server.Roster.Passing(id, send.Attempt); !forward(now, s.server.Feeds, shard, send.Hedge, attempt) {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s reaches no leader of shard %d", s.server.name, shard)
	}
	return nil
}

func (srv *Server) answerSend(peer wire.LinkID, ack *wire.Ack) {
	if !ack.Held {
		srv.metrics.countSend(ack.Problem)
	}
	srv.noteAck(peer, ack)
	srv.receipts.sign(srv.config.Key, peer, ack)
	srv.Hub.Send(peer, ack)
}
