package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// CheckSpareRedundant fails if the shard has a spare with a post, from a cutoff on, that its stored and staged records lack.
// It is for the goroutine that purges the spare and stages.
func (s *Shard) CheckSpareRedundant(ctx context.Context, cutoff chain.Stamp) error {
	p, names, err := s.beginSparePurge()
	if err != nil {
		return err
	}
	for _, name := range names {
		if p.redundantIn[name] == s.Epoch() {
			continue
		}
		lower, upper := s.bounds(kindRecord)
		err := p.scanTable(name, lower, upper, func(key, value []byte) error {
			return cmp.Or(ctx.Err(), s.checkSurvived(ctx, key, value, cutoff))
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

func (s *Shard) checkSurvived(ctx context.Context, key, value []byte, cutoff chain.Stamp) error {
	_, channel, seq, keyErr := parseRecordKey(key)
	post, mark, err := decodeRecord(value)
	if err = cmp.Or(keyErr, err); err != nil || !hasText(post) || post.Lost() || mark.ID.Stamp() < keyed.CutoffIn(channel, cutoff) {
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
	if wire.IsStateLog(channel) {
		if outdated, err := s.Outdates(ctx, channel, post, keyed.IsClearing(post)); outdated || err != nil {
			return err
		}
	}
	return fmt.Errorf("the force has lost messages that this backup has, such as seq %d of channel %.80q", seq, wire.ShownName(channel))
}
