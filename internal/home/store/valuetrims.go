package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Release 0.9.0 took a value that it had wrongly erased for ended, and so trimmed its record. That leaves no trace in its own copy.
// But no sound copy trims a write that is still current, so another copy can tell, and the leader then saves that value again.

// TrimsAfter returns the last trimmed record of a page of the state logs after a name. Its ID is zero if there is none.
func (s *Shard) TrimsAfter(after string) (trims []Post, _ error) {
	err := s.eachChannelAfter(s.store.db, cmp.Or(after, wire.StateLogPrefix), func(log string, c channel) (bool, error) {
		trims = append(trims, Post{log, c.gone.ID})
		return len(trims) < MarksPerPage, nil
	})
	return trims, err
}

// CompareTrims takes another copy's, which must be no further on in the log than this one. It returns some of the current values
// that the other has trimmed, and this copy's own trims where those go further.
func (s *Shard) CompareTrims(ctx context.Context, theirs []Post) (current []OldValue, further []Post, _ error) {
	for _, trim := range theirs {
		c, err := s.channel(s.store.db, trim.Channel)
		switch gone := c.gone.ID; {
		case err != nil || !wire.IsStateLog(trim.Channel):
		case gone.Seq() > trim.ID.Seq():
			further = append(further, Post{trim.Channel, gone})
		case gone.Seq() < trim.ID.Seq() && len(current) < ValuesPerLoan:
			current, err = s.appendCurrentThrough(ctx, current, trim)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return current, further, nil
}

func (s *Shard) appendCurrentThrough(ctx context.Context, current []OldValue, last Post) ([]OldValue, error) {
	log := last.Channel
	if _, err := s.indexToHead(ctx, log); err != nil {
		return nil, err
	}
	v, err := s.View()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	err = s.store.scan(v.moment, s.changeKey(log, 0), s.changeKey(log, min(last.ID.Seq()+1, pastLastSeq)), func(_, change []byte) (bool, error) {
		e, known := decodeEntry(log, change)
		if !known {
			return true, nil
		}
		id, _, err := s.latestIn(v.moment, log, e.slot())
		if err != nil || id.IsZero() || id.Seq() > last.ID.Seq() || id.Stamp() >= apply.Horizon(v.Progress) {
			return err == nil, err
		}
		record, err := v.recordAt(log, id)
		fate, fateErr := v.fateOf(log, e.about)
		isKnown := slices.ContainsFunc(current, func(other OldValue) bool { return other.Record.ID() == id })
		if record != nil && hasValue(record) && fate == messageKept && !isKnown {
			current = append(current, OldValue{log, record})
		}
		return len(current) < ValuesPerLoan, cmp.Or(err, fateErr)
	})
	return current, err
}
