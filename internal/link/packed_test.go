package link

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAFrameThatWouldSwellInMemoryIsRefusedAndTheFullestTrueOneIsNot(t *testing.T) {
	ends := func(count int, each *wire.TailPlace) *wire.TailPlace {
		return &wire.TailPlace{Ends: slices.Repeat([]*wire.TailPlace{each}, count)}
	}
	deep, end := new(wire.TailPlace), new(wire.TailPlace)
	for range 1000 {
		deep = ends(1, deep)
	}
	all := slices.Repeat([]uint32{1 << 30}, wire.MaxChannels)
	for name, c := range map[string]struct {
		message wire.Message
		refused bool
	}{
		"a packed list":      {&wire.Watched{Posts: make([]uint64, 2_000_000)}, true},
		"deep ends":          {&wire.Tailed{Next: deep}, true},
		"many ends":          {&wire.Tail{After: ends(15_000, end)}, true},
		"ends that have any": {&wire.Tail{After: ends(1, ends(15_000, end))}, true},
		"all heads":          {&wire.Watched{Numbers: all, Posts: make([]uint64, len(all)), Previewed: all, Stalled: all, PastGap: all, Lost: all}, false},
		"all bans":           {&wire.Banned{Users: make([]uint64, 250_000)}, false},
		"all ends":           {&wire.Tail{After: ends(chain.MaxEnds, end)}, false},
	} {
		body, _ := wire.Wrap(c.message).MarshalVT()
		if _, err := decode(body); (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
