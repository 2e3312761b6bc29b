package store

import (
	"cmp"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// CutoffOfCopy returns what the store's copy of a shard has let expire, with a seat or since.
func (s *Store) CutoffOfCopy(number uint32) (expiry.Cutoff, error) {
	shard := &Shard{store: s, number: number}
	var progress savepb.Progress
	erased, err := shard.erasedBy()
	err = cmp.Or(err, shard.read(s.db, kindProgress, &progress))
	return apply.CutoffOf(&progress).Or(erased.Within(expiry.Cutoff{All: chain.Stamp(progress.Stamp) + 1})), err
}
