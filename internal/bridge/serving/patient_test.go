package serving

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestPatientLinksShareATurnAndEachGetsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p patientSenders
		turns := make(chan int, 10)
		add := func(links ...wire.LinkID) {
			for _, id := range links {
				p.add(sender{linkID: id}, func(senders []sender) { turns <- len(senders) })
			}
		}
		wantTurn := func(links int, after time.Duration) {
			t.Helper()
			if began, got := time.Now(), <-turns; got != links || time.Since(began) != after {
				t.Errorf("%d links had a turn after %v, not %d after %v", got, time.Since(began), links, after)
			}
		}
		add(1)
		wantTurn(1, 0)
		add(2, 3, 4)
		if !p.remove(sender{linkID: 3}) || p.remove(sender{linkID: 1}) {
			t.Error("the wrong link was waiting")
		}
		wantTurn(2, patientGap)
	})
}

func TestOneCheckOfManyLinksFindsEachForgery(t *testing.T) {
	var network identity.Key
	var sends []claimedSend
	add := func(claimed, signer byte) {
		keyOf := func(seed byte) ed25519.PrivateKey {
			return ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize))
		}
		content := &wire.Content{Channel: "club", Payload: []byte{byte(len(sends))}}
		send := &wire.Send{Content: content, Signature: ed25519.Sign(keyOf(signer), chain.SendStatement(network, content))}
		sends = append(sends, claimedSend{identity.Key(keyOf(claimed).Public().(ed25519.PublicKey)), send})
	}
	var want []bool
	for _, pair := range [][2]byte{{1, 1}, {2, 2}, {2, 2}, {3, 2}, {4, 4}, {4, 5}, {5, 5}} {
		add(pair[0], pair[1])
		want = append(want, pair[0] == pair[1])
	}
	if got := areSigned(network, sends); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
