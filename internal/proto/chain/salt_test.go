package chain

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const madeMs = 1_900_000_000_000

func TestOnlyItsDeviceCanProveWhatAnErasedRecordHeld(t *testing.T) {
	device, send := identity.Generate(), &wire.Content{Channel: "club", Key: "k", Payload: []byte("yes")}
	other := &wire.Content{Channel: "club", Key: "k", Payload: []byte("no")}
	salt := NewSalts(device).For(send, madeMs)
	for _, tookMs := range []int64{-40_000, -10_000, 0, 40_000} {
		stamp, _ := StampsIn(madeMs + tookMs)
		erased := Record(AppendErased(nil, AppendRecord(nil, Fields{ID: NewID(stamp, 0, 0, 1), Key: "k", Salt: [SaltBytes]byte(salt), Payload: send.Payload})))
		const nextDay = madeMs + 86_400_000
		if !erased.Held(salt, send.Payload) || !erased.Held(NewSalts(device).For(send, nextDay), send.Payload) {
			t.Errorf("the device has no proof of a message that was saved after %d ms", tookMs)
		}
		if erased.Held(salt, other.Payload) || erased.Held(NewSalts(device).For(other, madeMs), other.Payload) {
			t.Error("another payload passes")
		}
		if erased.Held(NewSalts(identity.Generate()).For(send, madeMs), send.Payload) {
			t.Error("another device can test a guess")
		}
	}
}

func TestNoTwoSendsHaveOneSalt(t *testing.T) {
	salts, seen := NewSalts(identity.Generate()), map[string]bool{}
	for ms := int64(madeMs); ms < madeMs+60_000; ms += 500 {
		for _, at := range []int64{ms, ms, ms - 3000} {
			salt := string(salts.For(&wire.Content{Channel: "club", Key: "k"}, at))
			if seen[salt] {
				t.Fatalf("a salt came again after %d ms", at-madeMs)
			}
			seen[salt] = true
		}
	}
}

func TestOneSendForManyUsersCanBeProvedForEach(t *testing.T) {
	salts := NewSalts(identity.Generate())
	for user := range 2 * nearTicks {
		send := &wire.Content{Channel: "club", User: fmt.Sprint(user), Key: "rsvp", Payload: []byte("yes")}
		erased := Record(AppendErased(nil, savedAt(madeMs, send, salts.For(send, madeMs))))
		if !erased.Held(salts.For(send, madeMs+1000), send.Payload) {
			t.Fatalf("the repeat for user %d proves nothing", user)
		}
	}
}

// savedAt returns the record of a send with a salt.
func savedAt(ms int64, send *wire.Content, salt []byte) Record {
	stamp, _ := StampsIn(ms)
	return AppendRecord(nil, Fields{ID: NewID(stamp, 0, 1, 1), Key: send.Key, Salt: [SaltBytes]byte(salt), Payload: send.Payload})
}

func TestItsDeviceCanProveWhatAPostHeldThatWasSavedAgainMuchLater(t *testing.T) {
	const hourMs = 3_600_000
	salts, send := NewSalts(identity.Generate()), &wire.Content{Channel: "club", Key: "k", Payload: []byte("yes")}
	first := salts.For(send, madeMs)
	erased := Record(AppendErased(nil, savedAt(madeMs, send, first).Displace(savedAt(madeMs+hourMs, send, first).ID())))
	if !erased.Held(first, send.Payload) {
		t.Fatal("its deletion does not cover another copy of the post")
	}
	if !erased.Held(salts.For(send, madeMs+hourMs), send.Payload) {
		t.Error("the first salt's tick is not among those tried")
	}
}
