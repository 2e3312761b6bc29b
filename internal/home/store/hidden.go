package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/store/rawfile"
)

// The writes of a table that a mending took in have their number only in the manifest. Without that, an older deletion of
// their range seems to hide them. The chain shows which of the hidden records belong to the copy.

// unhide takes into a reconciled shard each record of its holes that the remains have, and that the next one's hash
// vouches for. It reports whether there was any.
func (s *Shard) unhide(ctx context.Context, found *remains, holes []Hole) (some bool, err error) {
	if len(holes) == 0 {
		return false, nil
	}
	wanted, writes := setOf(holes), map[slot][]rawfile.Write{}
	for _, path := range found.paths {
		err = cmp.Or(err, s.store.readFile(path, func(w rawfile.Write) error {
			if w.Op != rawfile.Set || !s.gathers(w.Key) || w.Key[0] != kindRecord {
				return nil
			}
			// A hole's period is only a guess here.
			_, name, seq, _ := parseRecordKey(w.Key)
			if slices.ContainsFunc(wanted[name], func(h Hole) bool { return h.first <= seq && seq <= h.through }) {
				writes[slot{name, seq}] = append(writes[slot{name, seq}], kept(w))
			}
			return ctx.Err()
		}))
	}
	if err != nil {
		return false, err
	}
	err = s.repair(func(batch *pebble.Batch) error {
		for _, h := range holes {
			next, nextMark, err := s.following(h)
			if err != nil {
				return err
			}
			for seq := h.through; seq >= h.first; seq-- {
				all := writes[slot{h.name, seq}]
				i := slices.IndexFunc(all, func(w rawfile.Write) bool {
					_, mark, err := decodeRecord(w.Value)
					return err == nil && leadsTo(mark, next, nextMark)
				})
				if i < 0 {
					break
				}
				next, nextMark, _ = decodeRecord(all[i].Value)
				some, _ = true, batch.Set(all[i].Key, all[i].Value, nil)
			}
		}
		return nil
	})
	return some, err
}
