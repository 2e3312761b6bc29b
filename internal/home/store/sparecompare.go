package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// CheckSpareRedundant fails if the shard has a spare with a post, from a cutoff on, that its stored and staged records lack.
// It is for the goroutine that purges the spare and stages.
func (s *Shard) CheckSpareRedundant(ctx context.Context, cutoff expiry.Cutoff) error {
	p, names, err := s.beginSparePurge()
	if err != nil {
		return err
	}
	latest := sync.OnceValues(func() (latestWrites, error) { return s.readLatestWrites(ctx) })
	for _, name := range names {
		if p.redundantIn[name] == s.Epoch() {
			continue
		}
		lower, upper := s.bounds(kindRecord)
		err := p.scanTable(name, lower, upper, func(key, value []byte) error {
			return cmp.Or(ctx.Err(), s.checkSurvived(key, value, cutoff, latest))
		})
		if err != nil {
			return err
		}
		p.redundantIn[name] = s.Epoch()
	}
	return nil
}

// SpareFolder returns where the shard's spare lies, if it has one.
func (s *Shard) SpareFolder() string { return s.store.sparePath(s.number, "") }

func (s *Shard) checkSurvived(key, value []byte, cutoff expiry.Cutoff, latest func() (latestWrites, error)) error {
	_, channel, seq, keyErr := parseRecordKey(key)
	post, mark, err := decodeRecord(value)
	if err = cmp.Or(keyErr, err); err != nil || !hasText(post) || post.Lost() || mark.ID.Stamp() < cutoff.In(channel) {
		return err
	}
	if same, hash, err := s.record(channel, mark.ID); err != nil || same != nil && hash == mark.Hash {
		return err
	}
	// A force gives the survivor's last posts new IDs.
	name := apply.NameOfRecord(channel, post)
	ids, err := s.store.get(s.store.db, s.nameKey(name))
	if err != nil {
		return err
	}
	for id := range slices.Chunk(ids, idBytes) {
		other, _, err := s.record(channel, chain.IDFromBytes(id))
		if err != nil || other != nil && apply.NameOfRecord(channel, other) == name && (other.Erased() || bytes.Equal(other.Payload(), post.Payload())) {
			return err
		}
	}
	if slot, isWrite := keyed.SlotOfRecord(post); isWrite {
		all, err := latest()
		write, judgeErr := endedValues{set: s}.judge(channel, slot, post.FirstID())
		if err = cmp.Or(err, judgeErr); err != nil || all.outdate(write) {
			return err
		}
		// A clearing lives on in its tombstone, as a deletion does.
		if cleared, err := (endedValues{set: s}).isWithdrawn(write); cleared || err != nil {
			return err
		}
	}
	return fmt.Errorf("the force has lost messages that this backup has, such as seq %d of channel %.80q", seq, wire.ShownName(channel))
}

// latestWrites has the first stamp of the last write to each entry. The index cannot tell, since it knows no staged record.
type latestWrites map[writtenEntry]chain.Stamp

type writtenEntry struct {
	log, nameHash, owner string
	about                chain.Stamp
}

func (s *Shard) readLatestWrites(ctx context.Context) (latestWrites, error) {
	all := latestWrites{}
	return all, s.eachRecordFrom(ctx, s.periodKey(statePeriods, 0), func(log string, record chain.Record) error {
		if slot, isWrite := keyed.SlotOfRecord(record); isWrite {
			e := writtenEntry{log, slot.NameHash, slot.Owner, slot.About.Stamp()}
			all[e] = max(all[e], record.FirstID().Stamp())
		}
		return nil
	})
}

func (l latestWrites) outdate(w judged) bool {
	return slices.ContainsFunc(w.about, func(about chain.ID) bool {
		return l[writtenEntry{w.log, w.slot.NameHash, w.slot.Owner, about.Stamp()}] > w.first.Stamp()
	})
}
