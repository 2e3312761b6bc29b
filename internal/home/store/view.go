package store

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// reader is the database as it is now, or a moment of it.
type reader interface {
	Get(key []byte) ([]byte, io.Closer, error)
	NewIter(*pebble.IterOptions) (*pebble.Iterator, error)
}

// frozen is a reader that no later write reaches.
type frozen interface{ close() }

// moment holds the database still for one goroutine. It is an iterator, and not one of Pebble's
// snapshots, for which compactions would carry deleted text into tables that may never be rewritten.
type moment struct {
	iterator *pebble.Iterator
	// byKind is nil, or has a clone for each kind of key that has been read.
	byKind map[[2]byte]*pebble.Iterator
}

func (s *Shard) freeze() (moment, error) {
	iterator, err := s.store.iterate(s.store.db, prefix(kindRecord, s.number, 0), nil)
	return moment{iterator: iterator}, err
}

// betweenSwaps repeats a read that begins at a key, until no mending of that shard has overlapped it. Pebble shows
// that a range is cut out before it shows what replaces it.
func (s *Store) betweenSwaps(from reader, key []byte, read func()) {
	if _, still := from.(frozen); still || !mendable(key, key) || int(shardOf(key)) >= len(s.parts) {
		read()
		return
	}
	for latest := &s.parts[shardOf(key)].swap; ; {
		swap := latest.Load()
		if swap != nil {
			<-*swap
		}
		if read(); latest.Load() == swap {
			return
		}
	}
}

// iterate opens an iterator for the shard of a key.
func (s *Store) iterate(from reader, key []byte, options *pebble.IterOptions) (iterator *pebble.Iterator, err error) {
	s.betweenSwaps(from, key, func() {
		if iterator != nil {
			_ = iterator.Close()
		}
		iterator, err = from.NewIter(options)
	})
	return iterator, err
}

func (m moment) close() {
	for _, clone := range m.byKind {
		_ = clone.Close()
	}
	_ = m.iterator.Close()
}

// forManyReads is for a reader that goes back and forth between kinds of key. One iterator would open their tables anew each time.
func (m moment) forManyReads() moment { return moment{m.iterator, map[[2]byte]*pebble.Iterator{}} }

func (m moment) iteratorFor(key []byte) (iterator *pebble.Iterator, err error) {
	if m.byKind == nil || len(key) <= prefixBytes {
		return m.iterator, nil
	}
	kind := [2]byte{key[0]}
	if key[0] == kindIndex {
		kind[1] = key[prefixBytes]
	}
	if iterator = m.byKind[kind]; iterator == nil {
		if iterator, err = m.NewIter(nil); err == nil {
			m.byKind[kind] = iterator
		}
	}
	return iterator, err
}

func (m moment) Get(key []byte) ([]byte, io.Closer, error) {
	iterator, err := m.iteratorFor(key)
	if err != nil {
		return nil, nil, err
	}
	if iterator.SeekPrefixGE(key) {
		value, err := iterator.ValueAndErr()
		return value, io.NopCloser(nil), err
	}
	if err := iterator.Error(); err != nil {
		return nil, nil, err
	}
	return nil, nil, pebble.ErrNotFound
}

func (m moment) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	return m.iterator.Clone(pebble.CloneOptions{IterOptions: options})
}

// View is a shard's state at one moment, for one goroutine. It keeps deleted tables on the disk, so it should be brief.
type View struct {
	// Progress is how far the log had been applied.
	Progress *savepb.Progress
	// Epoch is the epoch of that log.
	Epoch uint32

	shard  *Shard
	moment moment
	// loaded, if set, counts the bytes of the records that recordAt reads.
	loaded *int
}

// View holds the state still until Close.
func (s *Shard) View() (*View, error) {
	now, err := s.freeze()
	if err != nil {
		return nil, err
	}
	v := &View{Progress: new(savepb.Progress), shard: s, moment: now}
	var hard savepb.Hard
	if err := errors.Join(s.read(now, kindProgress, v.Progress), s.read(now, kindHard, &hard)); err != nil {
		v.Close()
		return nil, err
	}
	v.Epoch = hard.Epoch
	return v, nil
}

// Close releases the View.
func (v *View) Close() { v.moment.close() }

// EachMark visits the Mark of every channel, in the order of their names.
func (v *View) EachMark(visit func(*savepb.Mark) error) error {
	return v.shard.eachChannel(v.moment, func(name string, c channel) error { return visit(c.mark(name)) })
}

// MarksPerPage is how many are read, sent or compared at a time.
const MarksPerPage = 256

// MarksAfter returns those of a page of the channels after a name.
func (v *View) MarksAfter(after string) (marks []*savepb.Mark, err error) {
	err = v.shard.eachChannelAfter(v.moment, after, func(name string, c channel) (bool, error) {
		marks = append(marks, c.mark(name))
		return len(marks) < MarksPerPage, nil
	})
	return marks, err
}

func (s *Shard) eachChannel(from reader, visit func(name string, c channel) error) error {
	return s.eachChannelAfter(from, "", func(name string, c channel) (bool, error) { return true, visit(name, c) })
}

func (s *Shard) eachChannelAfter(from reader, after string, visit func(name string, c channel) (more bool, _ error)) error {
	_, upper := s.bounds(kindChannel)
	return s.store.scan(from, append(s.channelKey(after), 0), upper, func(key, value []byte) (bool, error) {
		c, err := decodeChannel(value)
		if err != nil {
			return false, err
		}
		return visit(string(key[prefixBytes:]), c)
	})
}

func (c channel) mark(name string) *savepb.Mark {
	return &savepb.Mark{
		Channel: name, Head: encodeMark(c.head), Gone: encodeMark(c.gone), Staged: c.encodeStaged(), EpochEnds: c.encodeEpochEnds(), Tally: c.tally.encode(),
	}
}

// parseMark reads what another seat says, whose faults are no damage here.
func parseMark(mark *savepb.Mark) (channel, error) {
	c, err := decodeChannel(slices.Concat(mark.Head, mark.Gone, mark.Staged, mark.EpochEnds, mark.Tally))
	if err != nil {
		return c, errors.New("another seat sent a garbled mark")
	}
	return c, nil
}

func parseMarks(marks []*savepb.Mark) (channels map[string]channel, err error) {
	channels = make(map[string]channel, len(marks))
	for _, mark := range marks {
		if channels[mark.Channel], err = parseMark(mark); err != nil {
			return nil, err
		}
	}
	return channels, nil
}
