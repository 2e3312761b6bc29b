package store

import (
	"cmp"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// CutoffOfCopy returns the stamp before which the store's copy of a shard has let its messages expire, with a seat or since.
func (s *Store) CutoffOfCopy(number uint32) (chain.Stamp, error) {
	shard := &Shard{store: s, number: number}
	var progress savepb.Progress
	expired, err := shard.expiredBefore()
	err = cmp.Or(err, shard.read(s.db, kindProgress, &progress))
	return max(chain.Stamp(progress.Cutoff), min(expired, chain.Stamp(progress.Stamp)+1)), err
}
