package store

import (
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// ViewOf holds still the data of a shard whose seat does not run.
func (s *Store) ViewOf(number uint32) (*View, error) { return s.shard(number).View() }

// Lacks takes the marks of another copy, and names a channel in which that has a message that this seat has not, or returns "".
// A record's hash covers all before it, so the last one proves the rest. What has expired before mayExpire does not count.
func (s *Shard) Lacks(marks []*savepb.Mark, mayExpire chain.Stamp) (string, error) {
	var progress savepb.Progress
	if err := s.read(s.store.db, kindProgress, &progress); err != nil {
		return "", err
	}
	cutoff := chain.Stamp(progress.Cutoff)
	for _, mark := range marks {
		theirs, err := parseMark(mark)
		if err != nil {
			return "", err
		}
		for _, last := range [...]apply.Mark{theirs.head, theirs.staged} {
			if last.ID.Seq() <= theirs.gone.ID.Seq() || last.ID.Stamp() < min(cutoff, mayExpire) {
				continue
			}
			if has, err := s.hasRecord(mark.Channel, last); err != nil || !has || cutoff > mayExpire {
				return mark.Channel, err
			}
		}
	}
	return "", nil
}

func (s *Shard) hasRecord(name string, wanted apply.Mark) (bool, error) {
	value, err := s.store.get(s.store.db, s.keyOf(name, wanted.ID))
	if value == nil {
		return false, err
	}
	_, mark, err := decodeRecord(value)
	return mark == wanted, s.store.events.check(err)
}
