package group

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/slow"
)

func TestAFollowingBackupEndsOnADamagedSpare(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, damage := range map[string]func(path string) error{"missing": os.Remove, "cut": func(path string) error { return os.Truncate(path, 100) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, folder := &netmap.Map{Shards: make([]netmap.Shard, 1)}, must(store.LockFollowing(vfs.Default, t.TempDir()))
			defer folder.Close()
			f := must(OpenFollower(FollowerConfig{Folder: folder, Map: func() *netmap.Map { return m }, Logger: slog.New(slog.DiscardHandler)}))
			defer f.Close()
			disk := f.copies[0].disk
			must(0, disk.Advance(&replica.Manifest{Progress: &savepb.Progress{Index: 1, Term: 1}}, &savepb.Hard{Version: 1, BaseIndex: 1, BaseTerm: 1}))
			must(disk.WriteSpare(t.Context()))
			must(0, damage(must(filepath.Glob(disk.SpareFolder() + "/*.sst"))[0]))
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			if err := f.Tend(ctx); !errors.Is(err, store.ErrDamaged) {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}
