package store

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// MeetErasures notes that the copy knows of some erasures, while it runs or as a force's survivor. It returns those that they make for
// the higher epochs which began without them.
func (s *Shard) MeetErasures(all []apply.Tombstone, atForce bool) (made []apply.Tombstone, _ error) {
	for _, erasure := range all {
		if !erasure.IsErasure() {
			continue
		}
		earlier, now, err := s.meetings(erasure)
		gained := erasure.Meet(earlier, apply.Meeting{End: now, AtForce: atForce})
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

// HasMet reports whether the copy's history is known to have met an erasure.
func (s *Shard) HasMet(erasure apply.Tombstone) bool {
	earlier, _, _ := s.meetings(erasure)
	return len(earlier) > 0
}

// meetings leaves out a rival's, which say nothing of how this copy's epochs began. It also returns where the copy stands.
func (s *Shard) meetings(erasure apply.Tombstone) (own []apply.Meeting, now chain.End, _ error) {
	s.changing.Lock()
	history := &View{Epoch: s.epoch, Progress: s.progress}
	s.changing.Unlock()
	all, err := apply.Judge{Tombstones: s.Tombstones}.Meetings(erasure)
	return slices.DeleteFunc(all, func(at apply.Meeting) bool {
		end, had := history.endOf(at.Epoch)
		return !had || end < at.Stamp
	}), chain.End{Epoch: history.Epoch, Stamp: chain.Stamp(history.Progress.Stamp)}, err
}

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
