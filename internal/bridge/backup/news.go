package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/bridge/bans"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// news is what the bridges send beside the shards: the map, the holders and the revocations. It is kept where a bridge keeps it.
type news struct {
	mapFile  string
	banFiles []banfile.File

	mu      sync.Mutex
	signed  *netmap.Map
	holders netmap.Hearsay
	bans    bans.Set
}

func openNews(dir string, given *netmap.Map) (*news, error) {
	n := &news{mapFile: filepath.Join(dir, bridge.MapFileName), signed: given, holders: netmap.Hearsay{}}
	n.banFiles = []banfile.File{banfile.In(vfs.Default, dir), banfile.BackupsCopy(vfs.Default, dir)}
	kept, err := os.ReadFile(n.mapFile)
	if errors.Is(err, fs.ErrNotExist) {
		kept, err = []byte(given.Signed), nil
	}
	if err == nil {
		err = n.takeMap(string(kept))
	}
	if err != nil {
		return nil, fmt.Errorf("the backup's own map, %s: %w", n.mapFile, err)
	}
	return n, nil
}

// recallBans gives each file what only the other has. It needs the database's folder.
func (n *news) recallBans() error {
	held := make([]bans.Set, len(n.banFiles))
	for i, file := range n.banFiles {
		stored, err := file.Read()
		if err != nil {
			return err
		}
		held[i].Add(stored, 0)
		n.bans.Add(stored, 0)
	}
	for i, file := range n.banFiles {
		if err := file.Add(held[i].Add(n.bans.All(), 0)); err != nil {
			return err
		}
	}
	return nil
}

// netmap returns the map with the holders that the bridges have told.
func (n *news) netmap() *netmap.Map {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.holders.Over(n.signed)
}

func (n *news) banQuery() *wire.BanQuery {
	n.mu.Lock()
	defer n.mu.Unlock()
	return &wire.BanQuery{Digest: n.bans.Digest(), Buckets: n.bans.Buckets()}
}

// Hear returns once the news is durable.
func (n *news) Hear(_ identity.Key, frame *wire.Frame) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Map:
		if kind.Map != n.signed.Signed {
			return n.takeMap(kind.Map)
		}
	case *wire.Frame_Holders:
		n.holders.Hear(kind.Holders, false)
	case *wire.Frame_BanAnswer:
		return n.takeBans(kind.BanAnswer.GetBans())
	}
	return nil
}

func (n *news) takeMap(signed string) error {
	theirs, err := netmap.Parse(signed, n.signed.Network)
	if err != nil {
		return err
	}
	merged, err := n.signed.Merge(theirs)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(n.mapFile, []byte(merged.Signed+"\n"), 0o644); err != nil {
		return err
	}
	n.signed = merged
	return nil
}

func (n *news) takeBans(all []*wire.Ban) error {
	added := n.bans.Add(all, 0)
	if len(added) == 0 {
		return nil
	}
	var err error
	for _, file := range n.banFiles {
		err = errors.Join(err, file.Add(added))
	}
	if err != nil {
		// The next link then brings them all again.
		n.bans = bans.Set{}
	}
	return err
}

// Opening is nothing, since no news goes the other way.
func (n *news) Opening() wire.Message { return nil }
