package apply

import (
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// EndsOf returns where forces have cut a shard's earlier epochs off.
func EndsOf(progress *savepb.Progress) []chain.End {
	ends := make([]chain.End, len(progress.Ends))
	for i, end := range progress.Ends {
		ends[i] = chain.End{Epoch: end.Epoch, Stamp: chain.Stamp(end.Stamp)}
	}
	return ends
}
