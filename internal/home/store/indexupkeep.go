package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// TendIndex indexes what the state logs have gained, and removes the entries about messages that have gone. It is for one goroutine.
// After an error, the next call takes up what is left.
func (s *Shard) TendIndex(ctx context.Context) error {
	logs, used, err := s.takeUnindexed()
	if err != nil || !used {
		return err
	}
	slices.Sort(logs)
	for some := range slices.Chunk(logs, indexSteps) {
		err = cmp.Or(s.indexLogs(ctx, some), err)
	}
	if err = errors.Join(err, s.removeDeleted(ctx), s.removeExpired(ctx)); errors.Is(err, errIndexDropped) {
		return nil
	}
	return err
}

// indexLogs lets logs share their steps. After a failure it takes them one by one, so that a damaged log holds up no other.
func (s *Shard) indexLogs(ctx context.Context, logs []string) (err error) {
	for together := true; len(logs) > 0; logs = logs[1:] {
		if together && ctx.Err() == nil {
			done, failure := s.indexTogether(logs)
			if logs, together = logs[done:], failure == nil; len(logs) == 0 {
				break
			}
		}
		head, failure := s.Head(logs[0])
		if failure = cmp.Or(failure, s.indexThrough(ctx, logs[0], head.ID.Seq())); failure != nil {
			s.changing.Lock()
			s.noteStateLog(logs[0])
			s.changing.Unlock()
			err = failure
		}
	}
	return err
}

// UnindexedLogs counts the state logs that have changed since the index was last tended.
func (s *Shard) UnindexedLogs() int {
	s.changing.Lock()
	defer s.changing.Unlock()
	return len(s.unindexed)
}

// takeUnindexed takes those that have changed, or all if the index is new to this process. It reports whether the shard has any state.
func (s *Shard) takeUnindexed() (logs []string, used bool, err error) {
	s.changing.Lock()
	logs, epoch := slices.Collect(maps.Keys(s.unindexed)), s.epoch
	clear(s.unindexed)
	s.changing.Unlock()
	root, err := s.readRoot(s.store.db)
	if root.Generation != 0 && root.Generation == s.indexing.surveyed && root.Epoch == epoch {
		return logs, true, nil
	}
	logs, s.indexing.surveyed = nil, 0
	_, upper := s.bounds(kindChannel)
	err = cmp.Or(err, s.store.scan(s.store.db, s.channelKey(wire.StateLogPrefix), upper, func(key, _ []byte) (bool, error) {
		logs = append(logs, string(key[prefixBytes:]))
		return true, nil
	}))
	if err != nil || len(logs) == 0 {
		return nil, false, err
	}
	if root, err = s.openIndex(); err == nil {
		s.indexing.surveyed = root.Generation
	}
	return logs, true, err
}

// removeDeleted follows the shard's tombstones.
func (s *Shard) removeDeleted(ctx context.Context) error {
	for {
		root, err := s.readRoot(s.store.db)
		page, through, pageErr := Deletions{s}.After(root.Tombstones)
		if err = cmp.Or(err, pageErr); err != nil || through == (Place{}) {
			return err
		}
		for _, t := range page {
			if root.Unplaced && t.IsAlias() {
				return cmp.Or(s.dropIndex(), errIndexDropped)
			} else if err == nil && t.Expires() {
				group := s.groupKey(rowEntry, wire.StateLog(t.Channel), t.Message.ID())
				err = s.removeEntries(ctx, group, pastNames(group), nil)
			}
		}
		if err != nil {
			return err
		}
		if err := s.moveRoot(root, func(next *indexRoot) { next.Tombstones = through }); err != nil {
			return err
		}
	}
}

func (s *Shard) removeExpired(ctx context.Context) error {
	root, err := s.readRoot(s.store.db)
	all := s.Cutoff()
	if err == nil {
		err = s.removeOwnExpired(ctx, root, all)
	}
	cutoff := all.All
	if err != nil || cutoff <= max(root.ExpiredBefore, 1) {
		return err
	}
	if err := s.removeEntries(ctx, s.stampKey(rowEntry, max(root.ExpiredBefore, 1)), s.stampKey(rowEntry, cutoff), nil); err != nil {
		return err
	}
	return s.moveRoot(root, func(next *indexRoot) { next.ExpiredBefore = cutoff })
}

func (s *Shard) moveRoot(was indexRoot, move func(*indexRoot)) error {
	return s.stepIndex(func(st *indexStep) error {
		if st.root.Generation != was.Generation {
			return errIndexDropped
		}
		move(&st.root)
		return nil
	})
}

// pastNames returns a key after all that continue another with UTF-8.
func pastNames(key []byte) []byte { return append(slices.Clip(key), 0xff) }

// removeEntries removes those in a range of keys, or only the chosen ones. It notes no change, since their readers drop them with the message.
func (s *Shard) removeEntries(ctx context.Context, from, upper []byte, chosen func(entry) bool) (err error) {
	for err == nil && from != nil {
		err = cmp.Or(ctx.Err(), s.stepIndex(func(st *indexStep) error {
			lower, steps := from, 0
			from = nil
			return s.store.scan(st.view.moment, lower, upper, func(key, value []byte) (bool, error) {
				if steps++; steps > indexSteps {
					from = slices.Clone(key)
					return false, nil
				}
				e, err := parseEntryKey(key)
				if err != nil || chosen != nil && !chosen(e) {
					return err == nil, err
				}
				return true, st.remove(e, chain.IDFromBytes(value))
			})
		}))
	}
	return err
}

// endLeftBehind ends some of the values before a log's start, whose later writes a snapshot has skipped. It reports whether those were all.
func (st *indexStep) endLeftBehind(log string, gone chain.ID) (all bool, _ error) {
	raw, err := st.store.get(st.rows, st.logRowKey(rowSwept, log))
	if err != nil {
		return false, err
	}
	from, swept, rows := st.view.moment, chain.IDFromBytes(raw), 0
	hasRoom := func() bool { return st.taken < indexSteps && rows < pageRows }
	err = st.store.scan(from, st.stretchKey(log, periodOf(swept.Stamp())), st.stretchKey(log, periodOf(gone.Stamp())+1), func(key, _ []byte) (bool, error) {
		p := period(binary.BigEndian.Uint32(key[len(key)-periodBytes:]))
		err := st.store.scan(from, st.recordKey(p, log, swept.Seq()+1), st.recordKey(p, log, gone.Seq()+1), func(_, value []byte) (bool, error) {
			record, mark, err := decodeRecord(value)
			if swept, rows = mark.ID, rows+1; err == nil && hasValue(record) {
				st.ended, st.taken = append(st.ended, Post{log, swept}), st.taken+1
				st.noteEnding(entry{log: log}, swept, withdrawnValues)
			}
			return hasRoom(), err
		})
		return hasRoom(), err
	})
	if !hasRoom() {
		st.rows.set(st.logRowKey(rowSwept, log), swept[:])
	}
	return hasRoom() && err == nil, err
}
