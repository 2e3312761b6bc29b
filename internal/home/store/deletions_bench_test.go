package store

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

// BenchmarkDeletions has a store of 100,000 posts of 1 KB, of which every tenth is deleted.
func BenchmarkDeletions(b *testing.B) {
	const posts, postBytes, deletions = 100_000, 1000, 10_000
	dir, random := b.TempDir(), rand.NewChaCha8([32]byte{})
	s := open(b, vfs.Default, dir)
	save := func(kind wire.Kind, payload []byte) chain.ID {
		index := s.progress.Index + 1
		send := &wire.Content{
			Kind: kind, Channel: "a-usual-channel", User: "a-usual-user", Key: fmt.Sprintf("%026d", index), Payload: payload,
			Sender: make([]byte, 32), Salt: []byte("a salt of 16 byt"), ExpiresMs: stampOf(index).UnixMilli(),
		}
		entry := &raftpb.Entry{Index: &index, Data: savepb.Encode(&savepb.Batch{Stamp: uint64(stampOf(index)), Sends: [][]byte{savepb.Encode(send)}})}
		return must(s.Apply(replica.Apply{Entries: []*raftpb.Entry{entry}})).Outcomes[index][0].ID
	}
	for i := range posts {
		text := make([]byte, postBytes)
		must(random.Read(text))
		if id := save(wire.Kind_KIND_POST, text); i%(posts/deletions) == 0 {
			save(wire.Kind_KIND_DELETION, id[:])
		}
	}
	ok(s.store.db.Compact(b.Context(), []byte{0}, []byte{255}, false))
	ok(s.store.db.Checkpoint(filepath.Join(dir, "damaged-1")))
	setBytes := must(s.store.db.EstimateDiskUsage([]byte{kindByPlace}, []byte{kindTombstone + 1}))

	b.Run("held key", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			must(apply.Judge{Tombstones: s.Tombstones, Epoch: 1}.HeldKey(apply.Name{Channel: "club", User: "ada", Key: fmt.Sprint(i)}))
		}
		b.ReportMetric(float64(setBytes)/deletions, "bytes/tombstone")
	})
	b.Run("founding", func(b *testing.B) {
		for b.Loop() {
			must(survivor{shard: s.Shard}.foundEpoch(s.Shard, s.number, 1, s.progress, nil))
		}
	})
	b.Run("migration", func(b *testing.B) {
		b.SetBytes(posts * postBytes)
		for b.Loop() {
			ok(Deletions{s.Shard}.Drop(must(s.store.DeletionEnds())[s.number]))
			ok(harvestDeletions(s.store))
		}
	})
	b.Run("damaged folder", func(b *testing.B) {
		b.SetBytes(posts * postBytes)
		for b.Loop() {
			ok(s.store.AsidePurge().Run(b.Context(), network, func(uint32) expiry.Cutoff { return expiry.Cutoff{} }))
		}
	})
}
