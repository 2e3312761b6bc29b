package group

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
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

const leastHandInRest, mostHandInRest = 250 * time.Millisecond, 10 * time.Second

// termsTime is how long a silent bridge holds up a hand-in.
const termsTime = 2 * time.Second

var (
	errNoLeader    = errors.New("no leader of the shard's epoch has answered")
	errSeatHasCopy = errors.New("the bridge's new seat has yet to give the copy up")
)

// HandedIn has an entry for each shard whose force has not heard the bridge: the epoch to which it has handed in all its posts, or 0.
func (h *Host) HandedIn() map[uint32]uint32 {
	m, done, all := h.netmap.Load(), *cmp.Or(h.handedIn.Load(), new(map[uint32]uint32)), map[uint32]uint32{}
	for shard := range uint32(len(m.Shards)) {
		if m.Shards[shard].Unheard.Has(h.self) {
			all[shard] = done[shard]
		}
	}
	return all
}

func (h *Host) keepHandingIn(ctx context.Context, s *store.Store) {
	doneIn := map[uint32]uint32{}
	for pause := leastHandInRest; rest(ctx, pause); {
		m, failed := h.netmap.Load(), false
		for shard := range uint32(len(m.Shards)) {
			mapped := &m.Shards[shard]
			if !mapped.Unheard.Has(h.self) || mapped.Contested || doneIn[shard] == mapped.Epoch {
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

// handIn reads the damaged-N folders first, since what they have is older than the store's copy.
func (h *Host) handIn(ctx context.Context, s *store.Store, m *netmap.Map, shard uint32) error {
	mapped := m.Shards[shard]
	held, err := h.strandedCopy(s, shard, mapped.Epoch)
	hasCopy := held.Index > 0
	if err != nil || !hasCopy && !h.folder.HoldsDamaged() {
		return err
	}
	elsewhere := h.termsElsewhere(ctx, m, shard)
	return h.withLeader(ctx, m, shard, func(leaders *savepb.Recollection, save savePage) error {
		count := 0
		reading := store.Stranded{
			Bridge:    h.self,
			Witnessed: h.witness.Of(shard),
			Terms:     h.termsWith(slices.Concat(leaders.Terms, elsewhere), shard, mapped.Rivalled),
			MayLack:   func(id chain.ID) bool { return apply.MayBeStranded(id, leaders.TakesStranded, mapped.Rivalled) },
			Epoch:     mapped.Epoch,
			Lacking:   func(heads []*savepb.Mark) ([]string, error) { return h.lackingOf(ctx, m, shard, heads) },
			Take: func(page []*savepb.StrandedPost) error {
				if hasCopy && h.seat(shard) != nil {
					return errSeatHasCopy
				}
				count += len(page)
				return save(&savepb.StrandedPosts{Epoch: mapped.Epoch, All: page})
			},
		}
		h.asideMu.Lock()
		err := reading.InAsides(ctx, s, m, shard)
		h.asideMu.Unlock()
		if err == nil && hasCopy {
			if err = reading.InCopy(ctx, s, shard, held); h.seat(shard) != nil {
				return errSeatHasCopy
			}
		}
		if err == nil {
			h.config.Logger.Info("handed in all the posts that a force had left behind", "shard", shard, "count", count)
		}
		return err
	})
}

// termsElsewhere asks every bridge, since only one that has also returned may know that this one's last entries were replaced.
func (h *Host) termsElsewhere(ctx context.Context, m *netmap.Map, shard uint32) []*savepb.ShardMark {
	ctx, cancel := context.WithTimeout(ctx, termsTime)
	defer cancel()
	terms := make([][]*savepb.ShardMark, len(m.Bridges))
	var all sync.WaitGroup
	for i, bridge := range m.Bridges {
		if bridge.Key != h.self {
			all.Go(func() {
				h.withRecollection(ctx, bridge, shard, func(_ *link.Link, theirs *savepb.Recollection) { terms[i] = theirs.GetTerms() })
			})
		}
	}
	all.Wait()
	return slices.Concat(terms...)
}

// termsWith adds what others remember to this bridge's own. A mark of an epoch that had a rival may be of either history.
func (h *Host) termsWith(others []*savepb.ShardMark, shard, rivalled uint32) []marks.Mark {
	terms := slices.Clone(h.termsOf(shard))
	for _, term := range others {
		terms = append(terms, marks.Decode(term))
	}
	return slices.DeleteFunc(terms, func(m marks.Mark) bool { return m.Epoch > 0 && m.Epoch <= rivalled })
}

// strandedCopy returns the store's copy from before an epoch, or zero. It fails while that cannot be read.
func (h *Host) strandedCopy(s *store.Store, shard, before uint32) (replica.Copy, error) {
	held, err := s.Copy(shard)
	if err != nil || held.Epoch >= before || holdsNoPost(s, shard) {
		return replica.Copy{}, err
	} else if h.seat(shard) != nil {
		return held, errSeatHasCopy
	} else if held.Index == 0 {
		return replica.Copy{}, nil
	}
	if epoch, _, err := s.Holds(shard); err != nil || epoch != held.Epoch {
		return held, cmp.Or(err, errors.New("the copy is still in its spare"))
	}
	return held, nil
}

// holdsNoPost reports whether the store surely has neither a copy of a shard, nor the records of an unfinished refill.
func holdsNoPost(s *store.Store, shard uint32) bool {
	held, err := s.Copy(shard)
	if err != nil || held.Index > 0 {
		return false
	}
	staged, err := s.HasRecords(shard)
	return err == nil && !staged
}

// savePage returns once the leader has saved some posts.
type savePage func(*savepb.StrandedPosts) error

// withLeader asks the map's holders first. Healing may have put the lead on any other bridge.
func (h *Host) withLeader(ctx context.Context, m *netmap.Map, shard uint32, give func(*savepb.Recollection, savePage) error) error {
	if own, progress := h.seat(shard), h.inviteStranded(h.self, shard); own != nil && progress != nil {
		return give(&savepb.Recollection{TakesStranded: progress}, own.saveAgain)
	}
	for _, seated := range []bool{true, false} {
		for _, bridge := range m.Bridges {
			if bridge.Key == h.self || m.HasSeat(bridge.Name, shard) != seated {
				continue
			}
			if err := h.withLeaderAt(ctx, bridge, shard, give); !errors.Is(err, errNoLeader) {
				return err
			}
		}
	}
	return errNoLeader
}

func (h *Host) withLeaderAt(ctx context.Context, to netmap.Bridge, shard uint32, give func(*savepb.Recollection, savePage) error) error {
	err := errNoLeader
	h.withRecollection(ctx, to, shard, func(l *link.Link, leaders *savepb.Recollection) {
		if leaders.GetTakesStranded() == nil {
			return
		}
		err = give(leaders, func(page *savepb.StrandedPosts) error {
			sendStranded(l, shard, page)
			_, err := readPacket(l, stallTime)
			return err
		})
	})
	return err
}

// withRecollection makes an inquiry, and calls use if the bridge answers.
func (h *Host) withRecollection(ctx context.Context, of netmap.Bridge, shard uint32, use func(*link.Link, *savepb.Recollection)) {
	l, err := h.links.dial(ctx, of.Address, of.Key)
	if err != nil {
		return
	}
	defer l.Close()
	defer context.AfterFunc(ctx, l.Close)()
	l.Send(wire.Group(savepb.Encode(&savepb.Packet{Shard: shard, Kind: &savepb.Packet_Inquiry{Inquiry: true}})))
	if answer, err := readPacket(l, deadTime); err == nil {
		use(l, answer.GetRecollection())
	}
}

func sendStranded(l *link.Link, shard uint32, page *savepb.StrandedPosts) {
	l.Send(wire.Group(savepb.Encode(&savepb.Packet{Shard: shard, Kind: &savepb.Packet_Stranded{Stranded: page}})))
}

// keepStranded comes before a Rebuild. If that discards posts which the bridge has yet to hand in, it sets them aside,
// from where they are handed in later. It reports false if the seat has stopped first.
func (s *seat) keepStranded(w *replica.Write) bool {
	m := s.host.netmap.Load()
	done, owes := s.host.HandedIn()[s.shard]
	if !owes || done == m.Shards[s.shard].Epoch || w.Rebuild.Found || s.disk.Epoch() >= w.Hard.Epoch {
		return true
	}
	for pause := time.Duration(0); rest(s.ctx, pause); pause = time.Second {
		if holdsNoPost(s.store, s.shard) {
			return true
		}
		aside, err := s.store.SetShardAside(m, s.shard)
		if err == nil {
			s.logger.Warn("keeping the copy from before a force, whose posts have yet to be handed in", "in", aside)
			return true
		}
		s.logger.Warn("the copy from before a force cannot be set aside yet", "error", err)
	}
	return false
}
