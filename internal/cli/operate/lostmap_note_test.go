package operate

import (
	"cmp"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

// See journal/bugs/crash-at-start-forgets-lost-map.md.
func TestAStartThatEndsBeforeItsNoteDoesNotForgetALostMap(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	right := folderOf(t, running, func(m *netmap.Map) error { m.RestatesRetention = true; return nil })
	old := folderOf(t, running, func(m *netmap.Map) error { m.Version, m.Bridges[0].Zone = right.Map.Version+1, "later"; return nil })
	running.Map = right.Map
	running.Restart(t, 0)
	running.AwaitReady(t)
	for _, b := range running.Bridges {
		check(t, b.Close())
	}
	running.Map = old.Map
	running.Restart(t, 0, loseMaps(t), func(config *bridge.Config) {
		cut := *config
		cut.Map, cut.FS = old.Map, errorfs.Wrap(cmp.Or(config.FS, vfs.Default), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if !strings.Contains(op.Path, "awaited.1") || op.Kind == errorfs.OpOpen {
				return nil
			}
			time.Sleep(time.Second)
			return syscall.EIO
		}))
		if _, err := bridge.Start(cut); !errors.Is(err, syscall.EIO) {
			t.Fatalf("the first start gave %v", err)
		}
	})
	if running.Bridges[0].Status("").LostMap == "" {
		t.Error("the bridge no longer waits for its lost map")
	}
}
