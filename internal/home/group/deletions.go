package group

import (
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A force gives up the later copies of the other seats, and first takes their deletions, over a link of its own:
//
//	survivor:   the epoch and stamp that it has applied
//	other seat: pairs of a channel and a deletion's record, end
const deletionsPerPacket = 256

// askAboutCopies belongs to the loop of a seat that may be about to begin an epoch.
func (s *seat) askAboutCopies() {
	s.askUnseated()
	s.askForDeletions()
}

// askForDeletions asks one seat at a time.
func (s *seat) askForDeletions() {
	index, after, take := s.core.WantedDeletions()
	if index == replica.Nobody || s.asking {
		return
	}
	s.asking = true
	other := s.netmap.Seated(s.shard)[index]
	s.running.Go(func() {
		mend := &savepb.Mend{DeletionsAfter: new(uint64(after)), CopyEpoch: s.disk.Epoch()}
		var deletions []replica.Deletion
		err := s.consult(other, func(t transfer) error {
			_, err := t.request(mend, func(pairs *savepb.Pairs) error {
				some, err := decodeDeletions(pairs)
				deletions = append(deletions, some...)
				return err
			})
			return err
		})
		if err != nil {
			s.logger.Info("cannot get the deletions of a later copy yet", "from", other.Name, "error", err)
			rest(s.ctx, mendInterval)
		}
		s.do(func() {
			if s.asking = false; err == nil {
				take(deletions)
			}
		})
	})
}

func encodeDeletions(deletions []replica.Deletion) *savepb.Pairs {
	pairs := new(savepb.Pairs)
	for _, d := range deletions {
		pairs.Keys, pairs.Values = append(pairs.Keys, []byte(d.Channel)), append(pairs.Values, d.Record)
	}
	return pairs
}

func decodeDeletions(pairs *savepb.Pairs) (deletions []replica.Deletion, err error) {
	for i, value := range pairs.GetValues() {
		record, err := chain.NextRecord(value)
		if err != nil || i >= len(pairs.Keys) || record.Deletes().IsZero() {
			return nil, errors.New("a deletion is garbled")
		}
		deletions = append(deletions, replica.Deletion{Channel: string(pairs.Keys[i]), Record: record})
	}
	return deletions, nil
}

// tellDeletions ends at a damaged table, since nobody could mend that before the epoch begins.
func (t transfer) tellDeletions(copyEpoch uint32, after chain.Stamp) error {
	if err := t.speakForCopy(0); err != nil {
		return err
	}
	if _, ok := t.enter(); !ok {
		return nil
	}
	defer t.users.Done()
	// The survivor's epoch may have gone on elsewhere, after this copy had left it.
	after = min(after, t.disk.EndOf(min(copyEpoch, t.disk.Epoch())))
	var paced window
	send := func(some []replica.Deletion) error {
		return t.sendPaced(&paced, &savepb.Packet{Kind: &savepb.Packet_Pairs{Pairs: encodeDeletions(some)}})
	}
	// The log comes first, since an entry may still be applied meanwhile.
	logged, unread := t.disk.LoggedDeletions()
	for some := range slices.Chunk(logged, deletionsPerPacket) {
		if err := send(some); err != nil {
			return err
		}
	}
	for _, err := range []error{unread, t.store.EachDeletion(t.shard, after, deletionsPerPacket, send)} {
		if errors.Is(err, store.ErrRotten) {
			t.logger.Warn("this copy is damaged, so the force may undo some of its deletions", "error", err)
		} else if err != nil {
			return err
		}
	}
	return t.endAnswer(nil, new(savepb.Progress))
}
