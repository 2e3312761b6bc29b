package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A listing reads the index and not the state logs. There a value that is replaced meanwhile moves to the log's end,
// which a slow reader might never reach. See journal/state-in-tails.md.

// listedRows bounds the rows of the index that one answer looks at.
const listedRows = 1 << 16

// wholeIndex says how far the index is known to have followed every state log.
type wholeIndex struct {
	sync.Mutex
	generation, through uint64
}

// ListEntries answers a request that has passed keyed.CheckTail with the next current entries of all channels, or with what else its listing names.
func (s *Shard) ListEntries(ctx context.Context, request *wire.Tail) (*wire.Tailed, error) {
	for {
		answer, err := s.listEntries(ctx, request)
		if ctx.Err() != nil || !errors.Is(err, errIndexDropped) {
			return answer, err
		}
	}
}

func (s *Shard) listEntries(ctx context.Context, request *wire.Tail) (*wire.Tailed, error) {
	generation, since, err := s.indexAll(ctx, request.Listing.Since)
	if err != nil {
		return nil, err
	}
	v, err := s.tailView()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	here := v.place(chain.Stamp(v.Progress.Stamp))
	if last := request.After; last != nil && v.sharedWith(last) < chain.Stamp(last.Stamp) {
		return &wire.Tailed{Next: here, Committed: v.Progress.Stamp, WithState: true, Undone: true}, nil
	}
	if root, err := s.readRoot(v.moment); err != nil || root.Generation != generation || root.Epoch != v.Epoch {
		return nil, cmp.Or(err, errIndexDropped)
	}
	l := listing{View: v.View, ctx: ctx, filter: request.State, size: int(min(request.Bytes, wire.MaxTailBytes))}
	fill := l.fill
	if request.Listing.UsedKeys {
		fill = l.fillWithKeys
	} else if request.Listing.ExpiredChannels {
		fill = l.fillWithExpired
	}
	if err := fill(request.Listing.From); err != nil {
		return nil, err
	}
	answer := &wire.Tailed{Messages: l.records, Next: here, Committed: v.Progress.Stamp, WithState: true, More: l.next != nil}
	if answer.More {
		answer.Listing = &wire.Listing{From: l.next, Since: since, UsedKeys: request.Listing.UsedKeys, ExpiredChannels: request.Listing.ExpiredChannels}
	}
	return answer, nil
}

// indexAll brings the index of every log as far as a stamp or, if that is zero, as all that has been applied.
func (s *Shard) indexAll(ctx context.Context, since uint64) (generation, through uint64, err error) {
	root, err := s.openIndex()
	if err != nil {
		return 0, 0, err
	}
	v, err := s.View()
	if err != nil {
		return 0, 0, err
	}
	defer v.Close()
	since = min(cmp.Or(since, v.Progress.Stamp), v.Progress.Stamp)
	whole := &s.tails.indexed
	whole.Lock()
	defer whole.Unlock()
	if whole.generation == root.Generation && whole.through >= since {
		return root.Generation, since, nil
	}
	_, upper := s.bounds(kindChannel)
	err = s.store.scan(v.moment, s.channelKey(wire.StateLogPrefix), upper, func(key, value []byte) (bool, error) {
		log := string(key[prefixBytes:])
		c, err := decodeChannel(value)
		mark, markErr := v.indexed(log)
		if err = cmp.Or(err, markErr, ctx.Err()); err == nil && mark.Seq() < c.head.ID.Seq() {
			err = s.indexThrough(ctx, log, c.head.ID.Seq())
		}
		return err == nil, err
	})
	if err == nil {
		whole.generation, whole.through = root.Generation, v.Progress.Stamp
	}
	return root.Generation, since, err
}

// listing fills one answer.
type listing struct {
	*View
	ctx     context.Context
	filter  *wire.EntryFilter
	size    int
	rows    int
	records []byte
	// next is the key of the first entry that is left.
	next []byte
	// The entries about one message come together. Their writes have named it as named, and kept is its keptID.
	named, kept chain.ID
	log         string
}

func (l *listing) isFull() bool { return l.rows >= listedRows || len(l.records) >= max(l.size, 1) }

func (l *listing) fill(from []byte) error {
	s := l.shard
	lower, upper := s.setKey(kindIndex, []byte{rowEntry}), s.setKey(kindIndex, []byte{rowEntry + 1})
	if bytes.HasPrefix(from, lower) {
		lower = from
	}
	if err := l.checkAllThere(); err != nil {
		return err
	}
	return s.store.scan(l.moment, lower, upper, func(key, id []byte) (bool, error) {
		e, err := parseEntryKey(key)
		full := l.isFull()
		if l.rows++; err == nil && !full && keyed.Chooses(l.filter, e.name, e.owner) {
			err = l.add(e.log, chain.IDFromBytes(id))
		}
		if errors.Is(err, errValueEnded) {
			full, err = true, l.explainEnd(e.log)
		}
		if full {
			l.next = slices.Clone(key)
		}
		return !full, err
	})
}

// checkAllThere keeps an export from taking a missing value for none.
func (l *listing) checkAllThere() error {
	logs, err := l.shard.logsWithMissing(l.moment)
	for i := 0; err == nil && i < len(logs); i++ {
		if err = l.checkNoneMissing(logs[i], l.shard.logRowKey(rowMissing, logs[i])); errors.Is(err, errValueEnded) {
			err = cmp.Or(l.explainEnd(logs[i]), errIndexDropped)
		}
	}
	return err
}

func (l *listing) add(log string, id chain.ID) error {
	record, err := l.recordAt(log, id)
	if record == nil || record.Erased() {
		return cmp.Or(err, errValueEnded)
	}
	return l.addWrite(log, record)
}

// addWrite leaves out one about a message that has gone.
func (l *listing) addWrite(log string, record chain.Record) (err error) {
	slot, _ := keyed.SlotOfRecord(record)
	if slot.About != l.named || log != l.log {
		if l.kept, err = l.keptID(log, slot.About); err != nil {
			return err
		}
		l.named, l.log = slot.About, log
	}
	if l.kept.IsZero() == slot.About.IsZero() {
		l.records = chain.AppendNamed(l.records, log, withAbout(record, slot, l.kept))
	}
	return nil
}

// explainEnd has the index take the record that has ended one of a log's values, for the next answer.
func (l *listing) explainEnd(log string) error {
	c, err := l.shard.channel(l.moment, log)
	mark, markErr := l.indexed(log)
	if err = cmp.Or(err, markErr); err == nil && mark == c.head.ID {
		// As in statePage, no record is left to explain it.
		return cmp.Or(l.shard.dropIndex(), errIndexDropped)
	}
	return cmp.Or(err, l.shard.indexThrough(l.ctx, log, c.head.ID.Seq()))
}
