package admit

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func electedInAFlood(t *testing.T) *rig {
	r, _ := floodedQuietly()
	r.follows = true
	r.learn(t, "mallory", "square", 1)
	r.follows = false
	return r
}

func TestAFloodersSendsThatAnElectionPutInDoubtAreSavedAtOnce(t *testing.T) {
	r := electedInAFlood(t)
	for i := range 20 {
		if o := r.post("mallory", "square", 15_000, true); !o.saved() {
			t.Fatalf("send %d got %v", i, o)
		}
	}
	if r.post("mallory", "square", 15_000, false).saved() || !r.post("ada", "square", 1024, false).saved() {
		t.Error("the flood goes on, or its neighbour pays for it")
	}
}

func TestFalseClaimsOfDoubtGainOneLogAnElection(t *testing.T) {
	const bytes = 15_000
	for since, most := range map[time.Duration]int{0: wire.MaxWindow + excusedBytes, successionTime: excusedBytes} {
		r, saved := electedInAFlood(t), 0
		r.audience, r.clock = 500, r.clock+since
		for range 1000 {
			if r.post("mallory", "square", bytes, true).saved() {
				saved += bytes
			}
		}
		if saved > most {
			t.Errorf("%d bytes were saved %v after an election", saved, since)
		}
	}
}
