package store

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// RecoveredPosts finds those of a copy whose deletions have left a trace of release 0.9.0. That has only the first stamp, so it
// can look expired while its post is not. Such posts lie in the few periods with a recovery or a force. It belongs to one goroutine.
type RecoveredPosts struct {
	shard *Shard
	// periods are those in which the set's aliases were made, up to a place.
	periods map[period]bool
	seen    Place
}

// RecoveredPosts returns one that has read nothing yet.
func (s *Shard) RecoveredPosts() *RecoveredPosts {
	return &RecoveredPosts{shard: s, periods: map[period]bool{}}
}

// MayHave is false for a first ID of the copy's own history, as nearly every trace has. Only a force looks for those,
// since only damage displaces such a post.
func (r *RecoveredPosts) MayHave(first chain.ID) bool {
	return first.Seq() == 0 || first.Stamp() > r.shard.EndOf(first.Epoch()) || insideGap(r.shard.Gaps(), first.Stamp())
}

var errPeriodEnds = errors.New("the period ends")

// AddTraced adds a tombstone for each one that has a trace.
func (r *RecoveredPosts) AddTraced(ctx context.Context) error {
	s := r.shard
	cutoff := s.Cutoff().All
	if cutoff == 0 {
		return nil
	}
	err := Deletions{s}.eachAfter(&r.seen, func(t apply.Tombstone) {
		if t.IsAlias() {
			r.periods[periodOf(t.Stamp())] = true
		}
	})
	if err != nil {
		return err
	}
	postponed, err := s.readPostponements(s.store.db)
	for _, p := range postponed {
		r.periods[periodOf(p.After)], r.periods[periodOf(p.Through)] = true, true
	}
	for _, p := range slices.Sorted(maps.Keys(r.periods)) {
		if err == nil && p >= periodOf(cutoff) {
			err = r.addTracedIn(ctx, p)
		}
	}
	return unlessRotten(err)
}

func (r *RecoveredPosts) addTracedIn(ctx context.Context, p period) error {
	s := r.shard
	err := s.eachRecordFrom(ctx, s.periodKey(p, 0), func(channel string, record chain.Record) error {
		if periodOf(record.ID().Stamp()).in(channel) != p {
			return errPeriodEnds
		} else if !record.Displaced() || !hasText(record) {
			return nil
		}
		own := apply.NewTombstone(channel, record, nil)
		traces, err := s.Tombstones(own.Under(own.Stamp() + 1).Name())
		if !slices.ContainsFunc(traces, func(t apply.Tombstone) bool { return t.Stamp() == record.FirstID().Stamp() }) {
			return unlessRotten(err)
		}
		return Deletions{s}.Add(own)
	})
	if errors.Is(err, errPeriodEnds) {
		return nil
	}
	return err
}
