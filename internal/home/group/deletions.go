package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Any two bridges can merge their sets of a shard's deletions, over a link of its own. They take turns until neither has more:
//
//	either: how far it has the other's set, and the next page of its own after how far the other has that
//
// So a merge that brings nothing is one round trip, however large the sets are.

// merger is one end of such a link.
type merger struct {
	host  *Host
	store *store.Store
	link  *link.Link
	// onlyTakes is set if this end gives nothing of its own.
	onlyTakes bool
}

// merge is for the end that has dialled. It returns the place through which the other then has this bridge's set.
func (m merger) merge(shard uint32) (store.Place, error) {
	ours, err := m.opening(shard, 0)
	for err == nil {
		m.send(shard, ours)
		var packet *savepb.Packet
		if packet, err = readPacket(m.link, stallTime); err != nil {
			break
		}
		theirs := packet.GetMerge()
		if theirs == nil || packet.Shard != shard {
			return store.Place{}, errors.New("its answer is of another kind")
		}
		ours, err = m.answer(shard, theirs)
		if err == nil && len(theirs.Through)+len(ours.Through) == 0 {
			return store.PlaceFromBytes(theirs.Have), nil
		}
	}
	return store.Place{}, err
}

func (m merger) send(shard uint32, turn *savepb.Merge) {
	m.link.Send(wire.Group(savepb.Encode(&savepb.Packet{Shard: shard, Kind: &savepb.Packet_Merge{Merge: turn}})))
}

// opening is a turn without a page. The other end may know of a later epoch than this bridge's map has.
func (m merger) opening(shard, theirEpoch uint32) (*savepb.Merge, error) {
	set, epoch := m.store.Deletions(shard), m.host.netmap.Load().Shards[shard].Epoch
	if err := set.AddLogged(max(epoch, theirEpoch)); err != nil {
		return nil, err
	}
	have, err := set.Have(m.link.Remote)
	cutoff := m.host.ownCutoff(shard, epoch)
	return &savepb.Merge{Epoch: epoch, Cutoff: uint64(cutoff.All), OwnCutoffs: cutoff.Bytes(), Have: have[:]}, err
}

// answer stores the other end's turn, and returns this one's.
func (m merger) answer(shard uint32, theirs *savepb.Merge) (*savepb.Merge, error) {
	if err := m.take(shard, theirs); err != nil {
		return nil, err
	}
	ours, err := m.opening(shard, theirs.Epoch)
	if err != nil || m.onlyTakes {
		return ours, err
	}
	page, through, err := m.store.Deletions(shard).After(store.PlaceFromBytes(theirs.Have))
	if through != (store.Place{}) {
		ours.Tombstones, ours.Through = apply.EncodeTombstones(page...), through[:]
	}
	return ours, err
}

func (m merger) take(shard uint32, theirs *savepb.Merge) error {
	if cutoff := expiry.Of(theirs.Cutoff, theirs.OwnCutoffs); !cutoff.IsZero() {
		m.host.cutoffs.Store(shard, toldCutoff{theirs.Epoch, cutoff})
	}
	page, err := apply.DecodeTombstones(theirs.Tombstones)
	switch folder := m.host.folder; {
	case err != nil || len(theirs.Through) == 0:
		return err
	case !m.onlyTakes && folder.Space() == savepb.Space_SPACE_EXHAUSTED && !folder.HasRoomToPurge(store.PurgeStepBytes):
		return errors.New("the disk is full")
	}
	// Otherwise one that has expired here would get a new place, and go round again.
	page = apply.AllUnder(m.host.cutoffOf(shard).All, page)
	return m.store.Deletions(shard).Merge(m.link.Remote, page, store.PlaceFromBytes(theirs.Through))
}

// serveMerges answers a link that has begun with a packet, for as long as the map has the bridge at its other end.
func (h *Host) serveMerges(l *link.Link, packet *savepb.Packet) {
	defer context.AfterFunc(h.ctx, l.Close)()
	for err := h.serveMerge(l, packet); err == nil; {
		if packet, err = readPacket(l, stallTime); err == nil {
			err = h.serveMerge(l, packet)
		}
	}
}

func (h *Host) serveMerge(l *link.Link, packet *savepb.Packet) error {
	if m := h.netmap.Load(); packet.GetMerge() == nil || int(packet.Shard) >= len(m.Shards) || m.WithKey(l.Remote) == nil {
		return errors.New("that is no merge of this network")
	}
	return h.withOpenStore(func(s *store.Store) error {
		m := merger{host: h, store: s, link: l}
		if question := packet.GetMerge().Loan; question != nil {
			answer, err := h.lend(s, packet.Shard, packet.GetMerge().Epoch, question)
			if err == nil {
				m.send(packet.Shard, &savepb.Merge{Loan: answer})
			}
			return err
		}
		ours, err := m.answer(packet.Shard, packet.GetMerge())
		if err == nil {
			m.send(packet.Shard, ours)
		}
		return err
	})
}

// withOpenStore does not wait for a store that is being closed, which may itself wait for a backup.
func (h *Host) withOpenStore(use func(*store.Store) error) error {
	if h.storeMu.TryRLock() {
		defer h.storeMu.RUnlock()
		if h.store != nil {
			return use(h.store)
		}
	}
	return errors.New("the store is closed")
}

// toldCutoff is what a seat of a shard has last said of its retention.
type toldCutoff struct {
	epoch  uint32
	cutoff expiry.Cutoff
}

// ownCutoff is zero unless this bridge has a seat in that epoch of the shard.
func (h *Host) ownCutoff(shard, epoch uint32) expiry.Cutoff {
	if s := h.seat(shard); s != nil && s.disk.Epoch() == epoch {
		return s.disk.Cutoff()
	}
	return expiry.Cutoff{}
}

// cutoffOf returns a stamp before which a shard's present epoch keeps nothing. An earlier
// epoch's does not count, since a restore may be meant to undo a retention that was too short.
func (h *Host) cutoffOf(shard uint32) expiry.Cutoff {
	epoch := h.netmap.Load().Shards[shard].Epoch
	own := h.ownCutoff(shard, epoch)
	// A seat that is being refilled has none of its own yet.
	if told, ok := h.cutoffs.Load(shard); ok && own.IsZero() && told.(toldCutoff).epoch == epoch {
		return told.(toldCutoff).cutoff
	} else if s := h.seat(shard); ok && s != nil && s.lags() {
		return own.Or(h.toldCutoffOf(shard))
	}
	return own
}

// takeDeletions adds another bridge's set to this seat's.
func (s *seat) takeDeletions(from *netmap.Bridge) error {
	if from == nil {
		return errors.New("the map no longer has that bridge")
	}
	return s.consult(from, func(t transfer) error {
		_, err := merger{host: s.host, store: s.store, link: t.link, onlyTakes: true}.merge(s.shard)
		return err
	})
}

// gatherDeletions belongs to the loop of a seat that may be about to begin an epoch.
func (s *seat) gatherDeletions() {
	done := s.core.WantedDeletions()
	if done == nil || s.gathering {
		return
	}
	if _, ok := s.enter(); !ok {
		return
	}
	s.gathering = true
	go func() {
		defer s.users.Done()
		err := s.takeAllDeletions()
		if err != nil {
			s.logger.Info("cannot gather the deletions yet", "error", err)
			rest(s.ctx, mendInterval)
		}
		s.do(func() {
			s.gathering = false
			if err == nil {
				done()
			}
		})
	}()
}

// takeAllDeletions asks every bridge, and insists only on the other seats. One that does not answer merges when it is back.
func (s *seat) takeAllDeletions() error {
	bridges, fellows := s.host.netmap.Load().Bridges, s.others()
	failures := make([]error, len(bridges))
	var all sync.WaitGroup
	for i, bridge := range bridges {
		if bridge.Key == s.host.self {
			continue
		}
		all.Go(func() {
			switch err := s.takeDeletions(&bridge); {
			case err == nil:
			case slices.ContainsFunc(fellows, func(fellow *netmap.Bridge) bool { return fellow.Key == bridge.Key }):
				failures[i] = fmt.Errorf("%s: %w", bridge.Name, err)
			default:
				s.logger.Info("a bridge does not tell its deletions, so the epoch may begin without some", "asked", bridge.Name, "error", err)
			}
		})
	}
	all.Wait()
	if err := errors.Join(failures...); err != nil {
		return err
	}
	var erasures []apply.Tombstone
	err := s.disk.EachTombstone(func(t apply.Tombstone) error {
		if t.IsErasure() || t.TracesAMessageFrom(s.disk.Cutoff().All) {
			erasures = append(erasures, t)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := cmp.Or(s.disk.AddErased(s.ctx, erasures), s.disk.AddWithdrawn(s.ctx), s.disk.RecoveredPosts().AddTraced(s.ctx)); err != nil {
		return err
	}
	return s.searchBeforeEpoch()
}
