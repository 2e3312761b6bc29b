package client_test

import (
	"runtime"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func heapMB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

// It measures the process's memory, so it runs alone.
func TestPaddedReadsAreNotKept(t *testing.T) {
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	postMany(t, network.Peer(t), "club", 1, 129)
	l := bareLink(t, network, identity.Generate(), "ada")
	before := heapMB()
	for id := range uint64(wire.MaxReads) {
		read := &wire.Read{Id: id + 1, Window: 1, Queries: []*wire.Query{{Channel: "club"}}}
		pad(read, read)
		l.Send(read)
		answer(t, l, (*wire.Frame).GetPage)
	}
	if grown := heapMB() - before; grown > 16 {
		t.Errorf("one link's reads hold %d MB", grown)
	}
}
