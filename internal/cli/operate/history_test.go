package operate

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// history signs the maps of one network, which begins with shards on b0, b1 and b2, and spare b3 and b4.
type history struct {
	t     *testing.T
	key   ed25519.PrivateKey
	first *netmap.Map
}

func newHistory(t *testing.T, shards int) *history {
	h, draft := &history{t: t, key: identity.Generate()}, draftOf(5, 5, 0)
	draft.Version, draft.Issuers = 1, []identity.Key{newKey(), newKey()}
	draft.Shards = slices.Repeat([]netmap.Shard{{Seats: [3]string{"b0", "b1", "b2"}, Seen: 1}}, shards)
	h.first = h.sign(&draft, nil)
	return h
}

func newKey() identity.Key { return identity.Of(identity.Generate()) }

func (h *history) sign(draft *netmap.Map, err error) (m *netmap.Map) {
	h.t.Helper()
	if err == nil {
		m, err = netmap.Sign(*draft, h.key)
	}
	if err != nil {
		h.t.Fatal(err)
	}
	return m
}

func (h *history) after(m *netmap.Map, edits ...Edit) *netmap.Map {
	h.t.Helper()
	for _, edit := range edits {
		m = h.sign((&Network{Map: m}).Preview(nil, edit))
	}
	return m
}

// running is a survey in which the named bridges run a shard, led by the first.
func running(m *netmap.Map, shard uint32, names ...string) (s Survey) {
	for _, name := range names {
		seat := bridge.ShardStatus{}
		seat.Shard, seat.Epoch, seat.Cleared, seat.Leader = shard, m.Shards[shard].Epoch, true, names[0]
		s = append(s, Report{Name: name, held: m, Status: &bridge.Status{MapVersion: m.Version, Shards: []bridge.ShardStatus{seat}}})
	}
	return s
}
