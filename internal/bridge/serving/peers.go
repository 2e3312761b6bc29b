package serving

import (
	"context"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/home/intake"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// StartingWait is how soon to ask again of a bridge that is starting or busy.
	StartingWait = 200 * time.Millisecond
	// A link is read on while fewer than maxUnread frames, of up to smallFrame bytes, wait for the roster.
	maxUnread  = 128
	smallFrame = 512
)

// session is a peer's link.
type session struct {
	server *Server
	link   *link.Link
	// id is zero until the hub has the link.
	id   wire.LinkID
	ctx  context.Context
	user string
	// standby is whether sends on this link are hedges.
	standby bool
	// rights are the roster's latest, and nil while the link is not attached.
	rights  atomic.Pointer[access.Rights]
	strange strangeGrants
	voucher voucher
	maps    MapAllowance
	// running counts the reads that have not stopped, and tailing the requests of tails and for presence.
	running, tailing atomic.Int32
	budget           userBudget
	joins            joinLine
	tails            tailPace
	answer           firstAnswer
	numbering        numbering
	// use needs the hub's lock.
	use    intake.Use
	states stateRequests

	mu    sync.Mutex
	reads map[uint64]reading
	share history.Share
	sends intake.Queue
	// tailSending is set while an answer to a tail has its turn.
	tailSending bool
	// unread wait for the roster.
	unread []*wire.Frame
}

// servePeer needs the map that the link was greeted by, and any token that has proved its key.
func (srv *Server) servePeer(l *link.Link, hello *wire.Hello, greeted *netmap.Map, proved *tokenProof) {
	s := &session{server: srv, link: l, standby: hello.Role == wire.Role_ROLE_STANDBY, tails: tailPace{turn: make(chan struct{}, 1)}}
	if proved != nil {
		s.voucher.held, s.voucher.spared = proved.token, []sparedCheck{proved.check}
	}
	arrival, rejected, problem := s.checkArrival(hello)
	if problem != nil {
		refuse(l, problem, rejected)
		return
	}
	ctx, cancel := context.WithCancel(srv.Hub.Context())
	s.ctx, s.user, s.budget = ctx, arrival.Rights.User, srv.budgets.of(arrival.Rights.User)
	arrival.PlacesElsewhere = srv.meter.placesElsewhere(s.user)
	arrival.ReviewHeld, arrival.Confirmed, arrival.Welcomed = s.states.holdToRights, s.answer.complete, s.voucher.welcomed
	s.voucher.enrol()
	end := func() {
		cancel()
		s.voucher.withdraw()
	}
	var reason *wire.Problem
	srv.Hub.Do(hub.Behind, func(now time.Duration) {
		rights, revoked := srv.rightsInForce(now, arrival.Rights)
		rejected = append(rejected, revoked...)
		if problem = s.putOut(now, hello, arrival.Rights, rights, revoked); problem != nil {
			reason = revoked[0].Problem
			return
		}
		arrival.Rights = rights
		l.Trust()
		l.CountAgainst(srv.Backlogs)
		l.CountWrites(&srv.metrics.peerWrites)
		// Posts wait for the Welcome over TLS, and so do those of a phone that takes no token.
		switch {
		case !hello.Urgent || hello.Idle:
			s.answer.begin(l, longestGather)
		case s.standby || l.WebSocket && hello.TakesToken:
			s.answer.begin(l, hurriedGather)
		case !l.WebSocket:
			s.answer.beginForSender(l)
		}
		id := srv.Hub.Add(l)
		s.id = id
		if m := srv.Maps.Current(); m.Signed != greeted.Signed {
			srv.Hub.Send(id, wire.SignedMap(m.Signed))
		}
		srv.Roster.Admit(now, id, arrival, hello.Role == wire.Role_ROLE_PRIMARY)
		srv.Roster.PublishRights(id, &s.rights)
		for _, one := range rejected {
			srv.Roster.Reject(id, one)
		}
		s.answer.served()
		srv.Hub.ServeInBackground(id, l, s.receive, end)
	})
	if problem != nil {
		end()
		srv.noteShutOut(arrival.Rights.User, arrival.Key, reason)
		refuse(l, problem, rejected)
	}
}

// reply sends frames without the lock, behind all that was sent under it. A denial that came ahead of the
// rejection of a grant would be taken for final.
func (s *session) reply(messages ...wire.Message) {
	if s.id != 0 {
		s.server.Hub.QueueEarlier(s.id)
	}
	for _, message := range messages {
		s.link.Queue(message)
	}
	s.link.Flush()
}

func refuse(l *link.Link, problem *wire.Problem, rejected []*wire.Rejected) {
	if problem.Code == wire.Code_CODE_DENIED {
		for _, one := range rejected {
			l.Queue(one)
		}
	}
	l.Refuse(problem)
}

// awaitStart returns the network's time, and whether the bridge has learnt that and the bans within a wait.
func (s *session) awaitStart(wait time.Duration) (JudgingTime, bool) {
	for ; ; wait -= roster.StartingPoll {
		now, known := s.server.NetworkTime()
		if started := known && s.server.HasBans(); started || wait <= 0 {
			return now, started
		}
		select {
		case <-time.After(roster.StartingPoll):
		case <-s.server.Hub.Context().Done():
			return now, false
		}
	}
}

func (s *session) checkArrival(hello *wire.Hello) (arrival roster.Arrival, rejected []*wire.Rejected, problem *wire.Problem) {
	hold := roster.StartingHold(hello)
	// Nobody has checked the caller's grants yet, and a Hello that has been read no longer counts against the strangers' allowance.
	if s.link.FrameBytes() > link.FreeBytes {
		hold = 0
	}
	now, started := s.awaitStart(hold)
	if !started {
		s.server.namePartners(s.link, hello)
		return arrival, nil, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has not reached a quorum yet", s.server.name).WithRetry(StartingWait)
	}
	arrival.Primary, arrival.UserPlaces = hello.Primary, int(s.server.Maps.Current().Limits.Filled().UserPlaces)
	arrival.Key, arrival.Shard, arrival.Urgent, arrival.MaxLinks = s.link.Remote, hello.Shard, hello.Urgent, s.server.PeerLinks
	if s.voucher.session, s.voucher.shard, s.voucher.wanted = s, hello.Shard, hello.TakesToken; !s.link.WebSocket {
		s.voucher.held = s.server.acceptToken(hello.Token, arrival.Key, nil)
	}
	if arrival.Rights, rejected = s.server.rightsOf(arrival.Key, hello.Grants, now, &s.strange, &s.voucher); arrival.Rights.User == "" {
		return arrival, rejected, s.shutOut(hello, rejected)
	}
	if arrival.Returning, arrival.Pass = s.voucher.checkPass(hello.Pass); !s.standby {
		s.voucher.prepare()
	}
	arrival.ReachedAt, arrival.Meshless, arrival.AnswersHails = hello.Pass.GetUser(), s.link.WebSocket, hello.AnswersHails
	if arrival.Meshless {
		hello.ListenPort = 0
	}
	if len(hello.DrawnBy) <= chain.MaxNameBytes {
		arrival.DrawnBy = strings.Clone(hello.DrawnBy)
	}
	if from, err := netip.ParseAddrPort(s.link.RemoteAddr().String()); err == nil {
		arrival.Address = netip.AddrPortFrom(from.Addr().Unmap(), uint16(hello.ListenPort))
	}
	return arrival, rejected, nil
}

func (s *session) receive(id wire.LinkID, frame *wire.Frame) error {
	if frame.GetPromote() != nil && s.standby {
		s.answer.begin(s.link, hurriedGather)
	}
	s.answer.asked(frame)
	defer s.answer.served()
	s.reviewGrants(id)
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Send:
		if err := s.numbering.check(kind.Send); err != nil {
			return err
		}
		s.queueSend(id, kind.Send)
	case *wire.Frame_Read:
		s.takeRead(id, kind.Read)
	case *wire.Frame_Signal:
		s.takeSignal(id, kind.Signal)
	case *wire.Frame_Tail:
		s.startTail(id, kind.Tail)
	case *wire.Frame_Credit:
		s.takeCredit(kind.Credit)
	case *wire.Frame_ReadEnd:
		s.endRead(kind.ReadEnd.Id)
		s.states.cancel(kind.ReadEnd.Id)
	case *wire.Frame_Map:
		return s.server.Maps.ReceiveStrangers(s.link, &s.maps, kind.Map)
	case *wire.Frame_Grant:
		s.takeGrant(id, kind.Grant)
	case *wire.Frame_Ping, *wire.Frame_Promote:
		s.server.metrics.noteReport(frame.GetPing())
		// The link's sends wait behind these, so they must not wait behind a crowd.
		s.standby = s.standby && frame.GetPromote() == nil
		s.server.Hub.Do(hub.Live, func(now time.Duration) { s.server.Roster.Receive(now, id, frame) })
	case *wire.Frame_Join, *wire.Frame_Leave, *wire.Frame_Standing, *wire.Frame_Watch, *wire.Frame_Listen:
		s.passInOrder(id, frame)
	default:
		s.passToRoster(id, frame)
	}
	return nil
}

// passToRoster does not wait for the lock with a frame about a mesh. A peer sends one for each channel, and
// in a crowd its sends and pings would wait behind them for as many turns.
func (s *session) passToRoster(id wire.LinkID, frame *wire.Frame) {
	switch waiting := s.addUnread(frame); {
	case frame.GetStanding() == nil && frame.GetPull() == nil || waiting >= maxUnread || s.link.FrameBytes() > smallFrame:
		s.emptyUnread(id)
	case waiting == 1:
		go s.emptyUnread(id)
	}
}

func (s *session) addUnread(frame *wire.Frame) (waiting int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unread = append(s.unread, frame)
	return len(s.unread)
}

func (s *session) emptyUnread(id wire.LinkID) {
	s.server.Hub.Do(hub.Behind, func(now time.Duration) {
		s.mu.Lock()
		frames := s.unread
		s.unread = nil
		s.mu.Unlock()
		for _, frame := range frames {
			s.server.Roster.Receive(now, id, frame)
		}
	})
}
