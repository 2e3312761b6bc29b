package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// MeetErasures notes that the copy knows of some erasures by a time of its epoch. It returns those that they make for
// the higher epochs which began without them.
func (s *Shard) MeetErasures(all []apply.Tombstone, now chain.Stamp) (made []apply.Tombstone, _ error) {
	at := chain.NewID(now, s.number, s.Epoch(), 0)
	for _, erasure := range all {
		if !erasure.IsErasure() {
			continue
		}
		gained, err := apply.Judge{Tombstones: s.Tombstones}.Meet(erasure, at)
		if err == nil && len(gained) > 0 {
			err = Deletions{s}.Add(gained...)
		}
		if err != nil {
			return nil, err
		}
		made = append(made, slices.DeleteFunc(gained, apply.Tombstone.IsAlias)...)
	}
	return made, nil
}

// EndOfCopy is the time at which a survivor meets its erasures, which is after all that it has logged.
const EndOfCopy = chain.Stamp(math.MaxUint64)

// lifetime is what a copy has been through.
type lifetime struct {
	View
	gaps apply.Gaps
}

func (l *lifetime) has(id chain.ID) bool {
	end, _ := l.endOf(id.Epoch())
	return id.Stamp() <= min(end, chain.Stamp(l.Progress.Stamp)) && !insideGap(l.gaps, id.Stamp())
}

// asCarriedOut returns what some of a user's erasures still ask of the shard's copy.
func (s *Shard) asCarriedOut(user string, some []apply.Tombstone) ([]apply.Tombstone, error) {
	if len(some) == 0 {
		return nil, nil
	}
	progress := new(savepb.Progress)
	epoch, _, err := s.store.Holds(s.number)
	gaps, gapsErr := s.readGaps(s.store.db)
	if err = cmp.Or(err, gapsErr, s.read(s.store.db, kindProgress, progress)); err != nil {
		return some, unlessRotten(err)
	}
	return s.asCarriedOutIn(&lifetime{View{Epoch: epoch, Progress: progress}, gaps}, user, some)
}

func (s *Shard) asCarriedOutIn(life *lifetime, user string, some []apply.Tombstone) (asking []apply.Tombstone, _ error) {
	if len(some) == 0 {
		return nil, nil
	}
	all, err := s.Tombstones(apply.Name{User: user})
	for _, erasure := range some {
		if rest, asks := erasure.AsCarriedOut(all, life.has); asks {
			asking = append(asking, rest)
		}
	}
	return asking, unlessRotten(err)
}
