package blank

import (
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// ClearTags leaves only zeros of the blanked posts in an entry's value, which is how every release knows them.
func ClearTags(entry []byte) {
	var batch savepb.Batch
	_ = batch.UnmarshalVTUnsafe(entry[min(termBytes, len(entry)):]) // No reader takes a post from a garbled one.
	for _, encoded := range batch.Sends {
		if send := parseSend(encoded); send != nil && chain.IsBlanked(send.Salt, send.Payload) {
			clear(send.Salt)
		}
	}
}
