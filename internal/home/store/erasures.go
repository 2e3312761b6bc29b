package store

import (
	"cmp"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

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
