package client_test

import (
	"errors"
	"math"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestWhatCanNeverWorkIsInvalidAtOnce(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	for name, change := range map[string]func(*shardline.Options){
		"a port out of range": func(o *shardline.Options) { o.Bridges = append(o.Bridges, "127.0.0.1:99999") },
		"port 0":              func(o *shardline.Options) { o.Bridges = append(o.Bridges, "127.0.0.1:0") },
		"a leading space":     func(o *shardline.Options) { o.Bridges[1] = " " + o.Bridges[1] },
		"an empty channel":    func(o *shardline.Options) { o.Channels = []string{"club", ""} },
	} {
		options := network.Options()
		change(&options)
		if _, err := shardline.Open(testnet.Context(t), options); !errors.Is(err, shardline.ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	peer := network.Peer(t)
	for _, cursor := range []shardline.Cursor{{Seq: 1, Epoch: math.MaxUint32, TimeMs: 1}, {Seq: 1 << 40, Epoch: 1, TimeMs: 1}, {Seq: 1, TimeMs: -1}, {Seq: 1}} {
		if _, err := peer.Subscribe(t.Context(), map[string]shardline.Position{"club": shardline.At(cursor)}); !errors.Is(err, shardline.ErrInvalid) {
			t.Errorf("%+v: got %v", cursor, err)
		}
	}
}
