package group

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"time"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A bridge that a force has not heard may hold acknowledged posts which the new epoch lacks. It hands those to the leader,
// over the link of an inquiry:
//
//	leader: its progress, in the recollection
//	bridge: a page of posts
//	leader: an empty page, once it has saved them
//
// Send keys make that safe to repeat, so nothing is stored about it, and each start of the bridge does it once more.

const (
	leastHandInRest, mostHandInRest = 250 * time.Millisecond, 10 * time.Second
	// readingTime lets a bridge read through a large copy for its next page.
	readingTime = 30 * time.Minute
	// pageLife is how long the attempts of one page live.
	pageLife = 20 * time.Second
)

var errNoLeader = errors.New("no leader of the shard's epoch has answered")

// HandedIn returns, by shard, the epoch to which the bridge has handed in all its posts.
func (h *Host) HandedIn() map[uint32]uint32 {
	return *cmp.Or(h.handedIn.Load(), new(map[uint32]uint32))
}

func (h *Host) keepHandingIn(ctx context.Context, s *store.Store) {
	doneIn := map[uint32]uint32{}
	for pause := leastHandInRest; rest(ctx, pause); {
		m, failed := h.netmap.Load(), false
		for shard := range uint32(len(m.Shards)) {
			mapped := &m.Shards[shard]
			if !mapped.Unheard.Has(h.self) || mapped.Contested || doneIn[shard] == mapped.Epoch || h.seat(shard) != nil {
				continue
			}
			if err := h.handIn(ctx, s, m, shard); err != nil {
				h.config.Logger.Info("posts from before a force cannot be handed in yet", "shard", shard, "error", err)
				failed = true
			} else {
				doneIn[shard] = mapped.Epoch
				h.handedIn.Store(new(maps.Clone(doneIn)))
			}
		}
		if pause = min(2*pause, mostHandInRest); !failed {
			pause = leastHandInRest
		}
	}
}

// handIn asks the map's holders first. Healing may have put the lead on any other bridge.
func (h *Host) handIn(ctx context.Context, s *store.Store, m *netmap.Map, shard uint32) error {
	held, err := s.Copy(shard)
	if err != nil || held.Index == 0 || held.Epoch >= m.Shards[shard].Epoch {
		return err
	}
	if epoch, _, err := s.Holds(shard); err != nil || epoch != held.Epoch {
		return cmp.Or(err, errors.New("the copy is still in its spare"))
	}
	if err := s.Deletions(shard).AddLogged(m.Shards[shard].Epoch); err != nil {
		return err
	}
	for _, seated := range []bool{true, false} {
		for _, bridge := range m.Bridges {
			if bridge.Key == h.self || m.HasSeat(bridge.Name, shard) != seated {
				continue
			}
			if err := h.handInAt(ctx, s, bridge, shard, m.Shards[shard]); !errors.Is(err, errNoLeader) {
				return err
			}
		}
	}
	return errNoLeader
}

func (h *Host) handInAt(ctx context.Context, s *store.Store, to netmap.Bridge, shard uint32, mapped netmap.Shard) error {
	l, err := h.links.dial(ctx, to.Address, to.Key)
	if err != nil {
		return errNoLeader
	}
	defer l.Close()
	defer context.AfterFunc(ctx, l.Close)()
	l.Send(wire.Group(savepb.Encode(&savepb.Packet{Shard: shard, Kind: &savepb.Packet_Inquiry{Inquiry: true}})))
	answer, err := readPacket(l, deadTime)
	leaders := answer.GetRecollection().GetTakesStranded()
	if err != nil || leaders == nil {
		return errNoLeader
	}
	posts, err := s.Stranded(shard, h.witness.Of(shard), func(id chain.ID) bool { return apply.MayBeStranded(id, leaders, mapped.Rivalled) })
	if err != nil {
		return err
	}
	for count := 0; ; {
		page, err := posts.Next(ctx)
		if err != nil {
			return err
		} else if len(page) == 0 {
			h.config.Logger.Info("handed in all the posts that a force had left behind", "shard", shard, "count", count)
			return nil
		}
		sendStranded(l, shard, &savepb.StrandedPosts{Epoch: mapped.Epoch, All: page})
		if _, err := readPacket(l, stallTime); err != nil {
			return err
		}
		count += len(page)
	}
}

func sendStranded(l *link.Link, shard uint32, page *savepb.StrandedPosts) {
	l.Send(wire.Group(savepb.Encode(&savepb.Packet{Shard: shard, Kind: &savepb.Packet_Stranded{Stranded: page}})))
}

// takerOfStranded returns this bridge's seat if that leads the map's epoch, and the force has not heard the other bridge.
func (h *Host) takerOfStranded(from identity.Key, shard uint32) *seat {
	m, s := h.netmap.Load(), h.seat(shard)
	if s == nil || m.WithKey(from) == nil || !m.Shards[shard].Unheard.Has(from) {
		return nil
	}
	if status := s.status(); !status.leads || status.Epoch != m.Shards[shard].Epoch {
		return nil
	}
	return s
}

// inviteStranded returns the progress by which a bridge is to choose its posts, or nil.
func (h *Host) inviteStranded(from identity.Key, shard uint32) *savepb.Progress {
	progress := make(chan *savepb.Progress, 1)
	if s := h.takerOfStranded(from, shard); s == nil || !s.do(func() { progress <- s.core.Progress() }) {
		return nil
	}
	return <-progress
}

// takeStranded serves the rest of an inquiry's link, until the asker closes it. It hangs up on a page that it cannot save.
func (h *Host) takeStranded(l *link.Link, shard uint32) {
	for {
		packet, err := readPacket(l, readingTime)
		s, page := h.takerOfStranded(l.Remote, shard), packet.GetStranded()
		if err != nil || s == nil || page == nil {
			return
		}
		if err := s.saveAgain(page); err != nil {
			s.logger.Info("posts from before a force cannot be saved again yet", "error", err)
			return
		}
		sendStranded(l, shard, new(savepb.StrandedPosts))
	}
}

// saveAgain waits for each post before it offers the next, since the fair queue would reorder those of different users.
func (s *seat) saveAgain(page *savepb.StrandedPosts) error {
	now, problem := s.await(s.ctx, 0, confirmTime)
	var sends []*wire.Content
	if problem == nil {
		problem = s.read(page.Epoch, func() (err error) {
			sends, err = s.sendsOf(page)
			return err
		})
	}
	if problem != nil {
		return problem
	}
	acks := make(chan *wire.Ack, 1)
	for _, send := range sends {
		send.ExpiresMs = now.groupMs + pageLife.Milliseconds()
		if !s.request(admit.Request{Send: &wire.Send{Content: send, Epoch: page.Epoch}, Paid: true, Done: func(ack *wire.Ack) { acks <- ack }}) {
			return notSeated(s.shard)
		}
		switch problem := (<-acks).Problem; {
		case problem == nil || len(problem.Deleted) > 0:
		case problem.Code == wire.Code_CODE_KEY_REUSED:
			s.logger.Warn("a post from before a force is not saved again, since its send key now names another", "channel", send.Channel, "user", send.User)
		default:
			return problem
		}
	}
	return nil
}

// sendsOf heeds no revocation. A record does not name its grant, so that would also drop the posts under a later one.
func (s *seat) sendsOf(page *savepb.StrandedPosts) (sends []*wire.Content, _ error) {
	judge := apply.Judge{Tombstones: s.disk.Tombstones, Cutoff: chain.Stamp(s.disk.Cutoff())}
	for _, post := range page.All {
		record, err := chain.NextRecord(post.Record)
		if err = cmp.Or(err, chain.CheckChannel(post.Channel)); err != nil {
			return nil, err
		}
		if send, err := judge.SendAgain(post.Channel, record); err != nil {
			return nil, err
		} else if send != nil {
			sends = append(sends, send)
		}
	}
	return sends, nil
}
