package client_test

import (
	"context"
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// stalling passes on the first 32 KiB that are written to it, and drops the rest.
type stalling struct {
	net.Conn
	written atomic.Int64
}

func (s *stalling) Write(p []byte) (int, error) {
	room := max(32<<10-s.written.Add(int64(len(p)))+int64(len(p)), 0)
	_, err := s.Conn.Write(p[:min(int64(len(p)), room)])
	return len(p), err
}

// It measures the process's memory, so it runs alone.
func TestUnfinishedFramesOfLinksWithoutAGrantTakeLittleMemory(t *testing.T) {
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	endpoint := must(link.NewEndpoint(identity.Generate(), func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &stalling{Conn: conn}, err
	}))(t)
	bridge, large, before := network.Map.Bridges[0], wire.Report(make([]byte, wire.MaxFrameBytes-binary.MaxVarintLen64)), heapMB()
	for i := range 100 {
		l := must(endpoint.Dial(t.Context(), bridge.Address, bridge.Key))(t)
		t.Cleanup(l.Close)
		if i%2 == 0 {
			l.Send(&wire.Hello{Version: wire.Version, Network: network.Map.Network[:]})
		}
		l.Send(large)
		must(0, l.Drained(t.Context()))(t)
	}
	time.Sleep(200 * time.Millisecond)
	if grown := heapMB() - before; grown > 64 {
		t.Errorf("100 links without a grant hold %d MB", grown)
	}
	member := bareLink(t, network, identity.Generate(), "ada")
	member.Send(large)
	member.Send(&wire.Ping{Stamp: 1})
	answer(t, member, (*wire.Frame).GetBeat)
}
