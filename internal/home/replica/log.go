package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverhead is roughly the memory that an entry takes beside its data.
const entryOverhead = 160

// Position is the end of a log. Terms compare first.
type Position struct{ Term, Index uint64 }

func (p Position) compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

func later(a, b Position) Position {
	if b.compare(a) > 0 {
		return b
	}
	return a
}

// log mirrors the synced entries in memory. It can stay short, since a snapshot sends only what
// the other seat lacks.
type log struct {
	base    Position
	entries []*raftpb.Entry
	bytes   int
}

func weigh(entries ...*raftpb.Entry) (bytes int) {
	for _, entry := range entries {
		bytes += len(entry.Data) + entryOverhead
	}
	return bytes
}

func (l *log) last() Position { return l.at(l.base.Index + uint64(len(l.entries))) }

func (l *log) at(index uint64) Position {
	if index == l.base.Index {
		return l.base
	}
	return Position{l.entries[index-l.base.Index-1].GetTerm(), index}
}

func (l *log) after(index uint64) []*raftpb.Entry { return l.entries[index-l.base.Index:] }

// append replaces the log from the first entry's index on.
func (l *log) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if replaced := l.after(entries[0].GetIndex() - 1); len(replaced) > 0 {
		l.bytes -= weigh(replaced...)
		// Raft may still hold a slice of the replaced entries.
		l.entries = slices.Clip(l.entries[:len(l.entries)-len(replaced)])
	}
	l.entries, l.bytes = append(l.entries, entries...), l.bytes+weigh(entries...)
}

func (l *log) dropThrough(index uint64) {
	l.base, l.entries = l.at(index), slices.Clone(l.after(index))
	l.bytes = weigh(l.entries...)
}

// storage is the disk as Raft reads it.
type storage struct{ *disk }

func voters() *raftpb.ConfState {
	return &raftpb.ConfState{Voters: []uint64{raftID(0), raftID(1), raftID(2)}}
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.hard.Term), Vote: new(s.hard.Vote), Commit: new(s.handed)}, voters(), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.log.base.Index + 1, nil }
func (s storage) LastIndex() (uint64, error)  { return s.log.last().Index, nil }

func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.Index:
		return 0, raft.ErrCompacted
	case index > s.log.last().Index:
		return 0, raft.ErrUnavailable
	}
	return s.log.at(index).Term, nil
}

func (s storage) Entries(from, to, maxBytes uint64) ([]*raftpb.Entry, error) {
	if from <= s.log.base.Index {
		return nil, raft.ErrCompacted
	}
	entries, bytes := s.log.after(from - 1)[:to-from], 0
	for i, entry := range entries {
		if bytes += weigh(entry); i > 0 && uint64(bytes) > maxBytes {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

// Snapshot only describes one. The driver streams the state as it stands by then.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	return describeSnapshot(Position{s.progress.Term, s.progress.Index}), nil
}

func describeSnapshot(at Position) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: voters(), Term: new(at.Term), Index: new(at.Index)}}
}
