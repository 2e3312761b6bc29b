package chain_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const vectorsFile = "testdata/vectors.json"

var updateVectors = flag.Bool("update-vectors", false, "rewrite "+vectorsFile)

type object = map[string]any

// The TypeScript client's tests read the same file, so the two cannot drift apart. Byte strings
// in it are base64.
func TestVectorsAreCurrent(t *testing.T) {
	m := vectorMap(t)
	device, bridge := seededKey(2), seededKey(10)
	challenge := &wire.Challenge{Nonce: []byte("a nonce"), Bridge: identity.Of(bridge).Public()}
	send := &wire.Content{Channel: "café ☕", Key: "key-1", Salt: bytes.Repeat([]byte{7}, chain.SaltBytes), Payload: []byte("hello")}
	moment := time.UnixMilli(1_800_000_000_123)
	var homes []object
	for _, channel := range []string{"town-square", "a", "café ☕", "\ufeffmarked", strings.Repeat("x", chain.MaxNameBytes)} {
		homes = append(homes, object{"channel": channel, "home": m.Home(channel), "epoch": m.EpochOf(channel)})
	}
	want, err := json.MarshalIndent(object{
		"network": m.Network, "map": m.Signed, "homes": homes,
		"device":    object{"seed": device.Seed(), "identity": identity.Of(device)},
		"placement": object{"channels": []string{"a", "town-square"}, "shards": m.Placement(identity.Of(device), []string{"a", "town-square"})},
		"proof": object{
			"bridge": challenge.Bridge, "nonce": challenge.Nonce, "signature": ed25519.Sign(device, link.ProofStatement(challenge)),
		},
		"send": object{
			"channel": send.Channel, "key": send.Key, "salt": send.Salt, "payload": send.Payload,
			"signature": ed25519.Sign(device, chain.SendStatement(m.Network, send)),
		},
		"later_kind": laterKindVector(t),
		"first_id":   object{"time": moment.UnixMilli(), "id": chain.FirstIDAt(moment)},
		"runs": []object{
			vectorRun(t, m, "town-square", 0, "hello", "", "\x00\xff", strings.Repeat("long ", 40)),
			vectorRun(t, m, "\ufeffmarked", 1<<32-1, "across 32 bits", "of seq"),
			vectorRun(t, m, "a", 9),
		},
	}, "", "  ")
	if err != nil {
		t.Fatal(err)
	}
	want = append(want, '\n')
	if *updateVectors {
		if err := os.WriteFile(vectorsFile, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(vectorsFile); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s is out of date (%v): if the format was meant to change, run this test with -update-vectors", vectorsFile, err)
	}
}

func seededKey(fill byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{fill}, ed25519.SeedSize))
}

func vectorMap(t *testing.T) *netmap.Map {
	draft := netmap.Map{
		Name: "vectors", Version: 3, Issuers: []identity.Key{identity.Of(seededKey(3))},
		// Spelled out, so that a change of the defaults leaves the vectors alone.
		Limits: netmap.Limits{
			ShardPeers: 10, BridgeLinks: 1000, UserMessageRate: 1, UserMessageBurst: 1,
			ChannelMessageRate: 1, ChannelMessageBurst: 1, ChannelByteRate: 1, ChannelByteBurst: chain.MaxPayloadBytes,
		},
	}
	var seats [netmap.Seats]string
	for i := range seats {
		seats[i] = fmt.Sprint("bridge-", i)
		draft.Bridges = append(draft.Bridges, netmap.Bridge{
			Name: seats[i], Key: identity.Of(seededKey(byte(10 + i))), Address: seats[i] + ".invalid:7000", Web: "wss://" + seats[i] + ".invalid",
		})
	}
	for epoch := range uint32(7) {
		draft.Shards = append(draft.Shards, netmap.Shard{Seats: seats, Epoch: chain.MaxEpoch - epoch, Survivor: seats[0]})
	}
	m, err := netmap.Sign(draft, seededKey(1))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func vectorRun(t *testing.T, m *netmap.Map, channel string, after uint64, payloads ...string) object {
	var records []byte
	messages := []object{}
	for i, payload := range payloads {
		stamp := chain.StampAt(time.Unix(1_800_000_000, int64(i)*1_234_567))
		f := chain.Fields{
			ID: chain.NewID(stamp, m.Home(channel), m.EpochOf(channel), after+uint64(i)+1), Sender: identity.Of(seededKey(2)),
			User: "\ufeffzoë", Key: fmt.Sprint("key-", i), Salt: [chain.SaltBytes]byte{byte(i)}, Payload: []byte(payload),
		}
		records = chain.AppendRecord(records, f)
		messages = append(messages, object{
			"id": f.ID, "channel": channel, "seq": f.ID.Seq(), "epoch": f.ID.Epoch(), "time": stamp.UnixMilli(),
			"sender": f.Sender, "user": f.User, "key": f.Key, "payload": f.Payload,
		})
	}
	run, err := chain.NewRun(after, chain.Hash{byte(after)}, records)
	if err != nil {
		t.Fatal(err)
	}
	// A round has as many heads as the run has messages, so that runs with and without a proof are covered.
	heads := []access.Head{{Channel: channel, Epoch: m.EpochOf(channel), Run: run}}
	for len(heads) < len(payloads) {
		heads = append(heads, access.Head{Channel: fmt.Sprint("other-", len(heads))})
	}
	seal := access.Notary{Network: m.Network, Key: seededKey(11)}.Round(heads)[0]
	frame, err := wire.Wrap(run.Frame(channel, seal)).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	hash := run.Hash()
	return object{"frame": frame, "hash": hash[:], "messages": messages}
}
