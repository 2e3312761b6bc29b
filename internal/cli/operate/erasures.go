package operate

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// erasuresFile keeps the orders to erase outside the bridges, all of which a restore can take back to before an order.
const erasuresFile = MapFile + ".erasures.1"

// erasure says that in an epoch a shard has deleted a user's messages through a group time.
type erasure struct {
	User      string `json:"user"`
	Shard     uint32 `json:"shard"`
	Epoch     uint32 `json:"epoch"`
	ThroughMs int64  `json:"through_ms"`
	// Undone was set by earlier releases, in which a folder could give an epoch up, whose number may then be used again.
	Undone bool `json:"undone,omitempty"`
}

// due reports whether the shard may have the messages back.
func (e erasure) due(m *netmap.Map) bool {
	return int(e.Shard) < len(m.Shards) && (e.Undone || e.Epoch < m.Shards[e.Shard].Epoch)
}

// encode gives one of an epoch that was given up an epoch that no shard has, so that it counts in every other.
func (e erasure) encode() *wire.Erasure {
	encoded := &wire.Erasure{User: e.User, Shard: e.Shard, Epoch: e.Epoch, ThroughMs: e.ThroughMs}
	if e.Undone {
		encoded.Epoch = chain.MaxEpoch
	}
	return encoded
}

func (n *Network) readErasures() (all []erasure, err error) {
	path := filepath.Join(n.Dir, erasuresFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err = cmp.Or(err, json.Unmarshal(text, &all)); err != nil {
		return nil, fmt.Errorf("cannot read the users who were erased from %s: %w", path, err)
	}
	return all, nil
}

// noteErasures keeps the latest of each user and shard.
func (n *Network) noteErasures(done []erasure) error {
	if len(done) == 0 {
		return nil
	}
	lock := flock.New(filepath.Join(n.Dir, MapFile) + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	all, err := n.readErasures()
	if err != nil {
		return err
	}
	all = slices.Concat(done, all)
	slices.SortStableFunc(all, func(a, b erasure) int {
		return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.Shard, b.Shard), cmp.Compare(b.ThroughMs, a.ThroughMs))
	})
	text, err := json.Marshal(slices.CompactFunc(all, func(a, b erasure) bool { return a.User == b.User && a.Shard == b.Shard }))
	return cmp.Or(err, durable.WriteFile(filepath.Join(n.Dir, erasuresFile), text, 0o600))
}
