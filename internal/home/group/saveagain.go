package group

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The leader's part in saving stranded posts again.

const (
	// readingTime lets a bridge read through a large copy for its next page.
	readingTime = 30 * time.Minute
	// pageLife is how long the attempts of one page live.
	pageLife = 20 * time.Second
)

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
	var sends []strandedSend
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
		if !s.request(admit.Request{Send: &wire.Send{Content: send.Content, Epoch: page.Epoch}, Paid: true, Done: func(ack *wire.Ack) { acks <- ack }}) {
			return notSeated(s.shard)
		}
		ack := <-acks
		switch problem := ack.Problem; {
		case problem == nil:
			if err := s.addAlias(send.Channel, "", send.former, chain.IDFromBytes(ack.Id)); err != nil {
				return err
			}
		case len(problem.Deleted) > 0:
		case problem.Code == wire.Code_CODE_KEY_REUSED:
			s.logger.Warn("a post from before a force is not saved again, since its send key now names another", "channel", send.Channel, "user", send.User)
		default:
			return problem
		}
	}
	if problem := s.read(page.Epoch, s.store.Sync); problem != nil {
		return problem
	}
	return nil
}

// noteResent comes before the answer to an attempt, so that a sender whose post has been saved again can delete it at once.
func (s *seat) noteResent(reply admit.Reply) {
	post, former := reply.Send.Content, chain.IDFromBytes(reply.Send.FormerId)
	if former.IsZero() || former.Epoch() >= reply.Send.Epoch || len(reply.Ack.Id) == 0 || post.Kind != wire.Kind_KIND_POST {
		return
	}
	add := s.addAlias
	if !reply.Logged {
		add = s.addFirstAlias
	}
	if err := add(post.Channel, post.User, former, chain.IDFromBytes(reply.Ack.Id)); err != nil {
		s.logger.Warn("until it is handed in, a post that was saved again can be deleted only by its new ID", "channel", post.Channel, "error", err)
	}
}

func (s *seat) addAlias(channel, claimant string, former, now chain.ID) error {
	if former == now {
		return nil
	} else if _, ok := s.enter(); !ok {
		return notSeated(s.shard)
	}
	defer s.users.Done()
	return s.store.Deletions(s.shard).Add(apply.NewAlias(channel, claimant, former, now))
}

// addFirstAlias is for a repeat that found its post saved, as by an earlier leader. No limit holds those back,
// so a message gets only one such alias from each epoch.
func (s *seat) addFirstAlias(channel, claimant string, former, now chain.ID) error {
	if former == now {
		return nil
	} else if _, ok := s.enter(); !ok {
		return notSeated(s.shard)
	}
	defer s.users.Done()
	receipt := apply.NewAliasReceipt(channel, former.Epoch(), now)
	if known, err := s.disk.Tombstones(receipt.Name()); len(known) > 0 || err != nil {
		return err
	}
	return s.store.Deletions(s.shard).Add(apply.NewAlias(channel, claimant, former, now), receipt)
}

// strandedSend is the send that made a post, and the ID that it had.
type strandedSend struct {
	*wire.Content
	former chain.ID
}

// sendsOf heeds no revocation. A record does not name its grant, so that would also drop the posts under a later one.
func (s *seat) sendsOf(page *savepb.StrandedPosts) (sends []strandedSend, _ error) {
	judge := apply.Judge{Tombstones: s.disk.Tombstones, Cutoff: chain.Stamp(s.disk.Cutoff())}
	for _, post := range page.All {
		record, err := chain.NextRecord(post.Record)
		if err = cmp.Or(err, chain.CheckChannel(post.Channel)); err != nil {
			return nil, err
		}
		if kept, err := s.disk.Keeps(post.Channel, record.ID()); err != nil {
			return nil, err
		} else if kept {
			continue
		}
		if send, err := judge.SendAgain(post.Channel, record); err != nil {
			return nil, err
		} else if send != nil {
			sends = append(sends, strandedSend{send, record.ID()})
		}
	}
	return sends, nil
}
