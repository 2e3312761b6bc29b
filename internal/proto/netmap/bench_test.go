package netmap

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
)

// BenchmarkAPeersFirstMap is what each peer of the million does before it can dial a seat.
func BenchmarkAPeersFirstMap(b *testing.B) {
	network, peer := identity.Generate(), identity.Of(identity.Generate())
	draft := Map{Version: 1, Issuers: []identity.Key{peer}, Limits: DefaultLimits()}
	for i := range 192 {
		draft.Bridges = append(draft.Bridges, Bridge{Name: fmt.Sprint("bridge-", i), Key: identity.Of(identity.Generate()), Address: fmt.Sprint("10.0.0.", i, ":7400")})
	}
	draft.Shards, _ = Layout(draft.Bridges, 128)
	signed, err := Sign(draft, network)
	if err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	for b.Loop() {
		m, _ := Parse(signed.Signed, signed.Network)
		m.Placement(peer, []string{"club"})
	}
	b.ReportMetric(float64(len(signed.Signed)), "bytes")
}
