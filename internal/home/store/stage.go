package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// staging puts many runs in one batch, and writes each of their channels once.
type staging struct {
	*Shard
	batch    *pebble.Batch
	channels map[string]channel
}

// StageRuns stores records of a snapshot. They count once a Rebuild has installed its manifest.
func (s *Shard) StageRuns(epoch uint32, runs []apply.ChannelRun) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	if epoch != s.epoch || s.chosen {
		return errEpochChanged
	}
	s.movedAt.Store(new(time.Now()))
	for len(runs) > 0 {
		taken, err := s.stageSome(runs)
		if err != nil {
			return err
		}
		runs = runs[taken:]
	}
	return nil
}

// stageSome takes as many runs as can share a batch. No read sees into that, so none may depend on what another has put there.
func (s *Shard) stageSome(runs []apply.ChannelRun) (taken int, err error) {
	st := staging{s, s.store.db.NewBatch(), make(map[string]channel, min(len(runs), 512))}
	defer st.batch.Close()
	for _, next := range runs {
		c, inBatch := st.channels[next.Channel]
		deletes := len(next.Run.Deleted()) > 0
		if taken > 0 && deletes || inBatch && (next.Run.After() != c.staged.ID.Seq() || next.Run.HashAt(next.Run.After()) != c.staged.Hash) {
			break
		}
		if err := st.add(next.Channel, next.Run); err != nil {
			return 0, err
		}
		if taken++; deletes {
			break
		}
	}
	if len(s.grown) > maxGrown {
		clear(s.grown)
	}
	for name, c := range st.channels {
		s.putChannel(st.batch, name, c)
		s.grown[strings.Clone(name)] = c
	}
	sorted := s.store.db.NewBatchWithSize(st.batch.Len() + 64)
	defer sorted.Close()
	if err := sortInto(sorted, st.batch); err != nil {
		return 0, err
	}
	return taken, s.commitState(sorted, pebble.NoSync)
}

// sortInto copies a batch of sets and merges in the order of their keys. The memtable begins each search where the last ended.
func sortInto(to, from *pebble.Batch) error {
	type write struct {
		kind       pebble.InternalKeyKind
		key, value []byte
	}
	writes := make([]write, 0, from.Count())
	for reader := from.Reader(); len(reader) > 0; {
		kind, key, value, _, err := reader.Next()
		if err != nil || kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindMerge {
			return errors.Join(err, to.Apply(from, nil))
		}
		writes = append(writes, write{kind, key, value})
	}
	order := make([]int, len(writes))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(bytes.Compare(writes[a].key, writes[b].key), a-b) })
	for _, i := range order {
		if w := writes[i]; w.kind == pebble.InternalKeyKindSet {
			_ = to.Set(w.key, w.value, nil)
		} else {
			_ = to.Merge(w.key, w.value, nil)
		}
	}
	return nil
}

func (st staging) add(name string, run chain.Run) (err error) {
	c, inBatch := st.channels[name]
	if grown, known := st.grown[name]; !inBatch && known {
		c = grown
	} else if !inBatch {
		if c, err = st.channel(st.store.db, name); err != nil {
			return err
		}
	}
	if err := st.checkRun(name, c.head, run); err != nil || run.Len() == 0 || run.Through() <= c.head.ID.Seq() {
		return err
	}
	if differs := st.checkRun(name, c.staged, run); differs != nil {
		return errors.Join(differs, st.unstage(name, c))
	}
	run = run.Since(c.head.ID.Seq())
	current := periodOf(run.Record(run.After() + 1).ID().Stamp())
	if continues := run.After() == c.staged.ID.Seq(); continues && (run.After() == 0 || periodOf(c.staged.ID.Stamp()) != current) {
		current = everyPeriod
	} else if !inBatch {
		if current, err = st.ifBegun(name, current, run.After()+1); err != nil {
			return err
		}
	}
	if run.After() != c.staged.ID.Seq() {
		c.stagedAfter = run.After()
	}
	c.staged = lastOf(run)
	st.channels[name] = c
	return st.putRun(st.batch, name, current, run)
}

// ifBegun returns a period if the channel's stretch there begins by a seq, and else everyPeriod.
func (s *Shard) ifBegun(name string, p period, seq uint64) (period, error) {
	first, err := s.store.get(s.store.db, s.stretchKey(name, p))
	if len(first) != 8 || binary.BigEndian.Uint64(first) > seq {
		return everyPeriod, err
	}
	return p, nil
}

// unstage is for a channel about which two senders disagree. The next snapshot begins at its head.
func (s *Shard) unstage(name string, c channel) error {
	batch := s.store.db.NewBatch()
	defer batch.Close()
	if err := s.dropPastHead(batch, name, &c); err != nil {
		return err
	}
	return s.commitState(batch, pebble.NoSync)
}
