package store

import (
	"errors"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
)

// Summary returns what a watcher is told of a channel. It reads a record only for a preview.
func (s *Shard) Summary(name string, preview bool) (follow.Summary, error) {
	if !preview {
		c, err := s.channel(s.store.db, name)
		return follow.Summary{ID: c.head.ID, Posts: c.posts()}, err
	}
	v, err := s.View()
	if err != nil {
		return follow.Summary{}, err
	}
	defer v.Close()
	c, err := s.channel(v.moment, name)
	summary, newest := follow.Summary{ID: c.head.ID, Posts: c.posts(), Previewed: true}, c.head.ID.Seq()-c.tally.trailing
	if err != nil || newest <= c.gone.ID.Seq() {
		return summary, err
	}
	err = s.scanRecords(v.moment, name, newest, newest, func(value []byte) (bool, error) {
		record, mark, err := decodeRecord(value)
		if err == nil && mark.ID.Stamp() >= apply.CutoffOf(v.Progress).In(name) && (&withholding{shard: s}).check(name, record) == nil {
			summary.Preview = follow.PreviewOf(record)
		}
		return false, err
	})
	if errors.Is(err, ErrRotten) {
		// The whole feed would wait for this one preview.
		return summary, nil
	}
	return summary, err
}

// Breaks returns where a rollback or a force may have lost records.
func (s *Shard) Breaks() (breaks follow.Breaks, err error) {
	v, err := s.View()
	if err != nil {
		return breaks, err
	}
	defer v.Close()
	gaps, err := s.readGaps(v.moment)
	return follow.Breaks{Gaps: gaps.Ended(), Ends: chain.FormatEnds(v.ends())}, err
}
