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
)

// erasuresFile keeps the orders to erase outside the shards, whose copies from before an order know nothing of it.
const erasuresFile = MapFile + ".erasures.1"

// erasure says that in an epoch a shard has deleted a user's messages through a group time.
type erasure struct {
	User      string `json:"user"`
	Shard     uint32 `json:"shard"`
	Epoch     uint32 `json:"epoch"`
	ThroughMs int64  `json:"through_ms"`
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
	all = append(all, done...)
	slices.SortFunc(all, func(a, b erasure) int {
		return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.Shard, b.Shard), cmp.Compare(b.ThroughMs, a.ThroughMs), cmp.Compare(b.Epoch, a.Epoch))
	})
	text, err := json.Marshal(slices.CompactFunc(all, func(a, b erasure) bool { return a.User == b.User && a.Shard == b.Shard }))
	return cmp.Or(err, durable.WriteFile(filepath.Join(n.Dir, erasuresFile), text, 0o600))
}
