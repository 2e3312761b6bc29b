package admit

import (
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// atTheFloor is a slow disk, which holds the ceiling at its least however little waits.
var atTheFloor = Strain{Delay: 1500 * time.Millisecond, Bytes: 64 << 10}

func newLeaderAtTheFloor() *Gate {
	g := NewGate(netmap.DefaultLimits())
	g.ceiling.inherit(0, lightLoad)
	return g
}

func TestOrdinaryUsePassesACeilingThatHoldsFloods(t *testing.T) {
	g, flooded := newLeaderAtTheFloor(), 0
	large := &wire.Send{User: "ada", Channel: "square", Payload: make([]byte, 128<<10)}
	for now := time.Duration(0); now < time.Minute; now += 10 * time.Millisecond {
		for flooder := range 3 {
			if g.Admit(now, post(strconv.Itoa(flooder), "square"), atTheFloor) == nil && now >= 20*time.Second {
				flooded++
			}
		}
		var polite []*wire.Send
		switch {
		case now%(15*time.Second) == 3*time.Second:
			for range 100 {
				polite = append(polite, post("ada", "square"))
			}
		case now%(15*time.Second) == 9*time.Second:
			polite = append(polite, large)
		case now%(100*time.Millisecond) == 0:
			polite = append(polite, post("ada", "square"))
		}
		for i, send := range polite {
			if refusal := g.Admit(now, send, atTheFloor); refusal != nil {
				t.Fatalf("post %d at %v: %v", i, now, refusal)
			}
		}
	}
	if each := flooded / 3 / 40; each < 3 || each > lightLoad {
		t.Errorf("each flood got %d posts a second", each)
	}
}

func TestManyFloodsTakeLittleFromANewLeaderAndLeaveSomeForOthers(t *testing.T) {
	g, floods, bytes := newLeaderAtTheFloor(), 32, 0
	for i := range 1000 * floods {
		send := post(strconv.Itoa(i%floods), strconv.Itoa(i%floods))
		if g.Admit(0, send, atTheFloor) == nil {
			bytes += send.HeldBytes()
		}
	}
	if most := poolBytes + floods*lightLoad*post("", "").HeldBytes(); bytes > most {
		t.Errorf("the floods got %d bytes in, want at most %d", bytes, most)
	}
	for i := range 2 * lightLoad {
		if refusal := g.Admit(0, post("ada", "club"), atTheFloor); refusal != nil {
			t.Fatalf("post %d: %v", i, refusal)
		}
	}
}

func TestAFloodThatHasEndedGetsItsAllowanceBack(t *testing.T) {
	g := newLeaderAtTheFloor()
	for now := time.Duration(0); now < 30*time.Second; now += 10 * time.Millisecond {
		_ = g.Admit(now, post("mallory", "square"), atTheFloor)
		if now < 10*time.Second {
			_ = g.Admit(now, post("ada", "club"), atTheFloor)
		}
	}
	for i := range 100 {
		if refusal := g.Admit(30*time.Second, post("ada", "club"), atTheFloor); refusal != nil {
			t.Fatalf("post %d: %v", i, refusal)
		}
	}
}

func TestManyModestUsersAreACrowdAndAFewFloodsAreNot(t *testing.T) {
	for users, crowd := range map[int]bool{3: false, 1000: true} {
		limits := netmap.DefaultLimits()
		limits.UserMessageRate = 1000
		g, now := NewGate(limits), time.Duration(0)
		for i := range 6000 {
			now = time.Duration(i) * time.Second / 2000
			if refusal := g.Admit(now, post(strconv.Itoa(i%users), strconv.Itoa(i%users)), Strain{}); refusal != nil {
				t.Fatal(refusal)
			}
		}
		if g.crowded(now) != crowd {
			t.Errorf("%d users at 2,000 posts a second: want crowded to be %v", users, crowd)
		}
	}
}

func TestABurstBesideFloodsThatSwampSubscribersIsNotTakenForOneOfThem(t *testing.T) {
	g, refused := NewGate(netmap.DefaultLimits()), 0
	for i := range 48_000 {
		now := time.Duration(i) * time.Second / 4000
		strain := Strain{Backlogged: now > 9*time.Second}
		if strain.Backlogged && now < 11*time.Second {
			strain.Backlog = 2 * time.Second
		}
		if g.Admit(now, post(strconv.Itoa(i%10), "square"), strain) != nil && strain.Backlogged {
			refused++
		}
		if now != 10500*time.Millisecond {
			continue
		}
		for n := range 21 {
			if refusal := g.Admit(now, post("ada", "square"), strain); refusal != nil {
				t.Fatalf("post %d: %v", n, refusal)
			}
		}
	}
	if refused < 10_000 {
		t.Errorf("only %d of the floods' posts were refused", refused)
	}
}

func TestASwampedShardAsksAModestUserBackBeforeAFlood(t *testing.T) {
	g, swamped := NewGate(netmap.DefaultLimits()), Strain{Delay: 3 * time.Second, Bytes: 3 << 20}
	withoutAllowance(g, "mallory")
	flood, modest := g.Admit(0, post("mallory", "square"), swamped), g.Admit(0, post("ada", "club"), swamped)
	if flood.Retry() < swamped.Delay || modest.Retry() <= 0 || modest.Retry() > time.Second/2 {
		t.Errorf("the flood got %v, and the modest user %v", flood, modest)
	}
}

func TestFloodsOfSmallPostsDoNotTakeAPersonsRoomInTheirChannel(t *testing.T) {
	g := NewGate(netmap.DefaultLimits())
	for ms := range 20_000 {
		now := time.Duration(ms) * time.Millisecond
		strain := Strain{Backlogged: now > 9*time.Second}
		if strain.Backlogged && now < 11*time.Second {
			strain.Backlog = 2 * time.Second
		}
		if ms%5 == 0 {
			_ = g.Admit(now, post("mallory", "square"), strain)
		}
		// Ten of these post 50 a second each, which their allowances refill.
		if ms%2 == 0 {
			_ = g.Admit(now, &wire.Send{User: strconv.Itoa(ms % 20), Channel: "square", Payload: kilobyte[:200]}, strain)
		}
		if ms%250 == 1 {
			if refusal := g.Admit(now, post("ada", "square"), strain); refusal != nil {
				t.Fatalf("at %v: %v", now, refusal)
			}
		}
	}
}

// More users than a gate remembers each come with a whole allowance.
func TestACrowdGetsNoMorePastTheCeilingThanThePool(t *testing.T) {
	const seconds, rate = 10, 30_000
	g, bytes := newLeaderAtTheFloor(), 0
	for i := range seconds * rate {
		send := post(strconv.Itoa(i%(2*maxAccounts)), "square")
		if g.Admit(time.Duration(i)*time.Second/rate, send, atTheFloor) == nil {
			bytes += send.HeldBytes()
		}
	}
	under := seconds * 2 * ordinaryLoad * post("", "").HeldBytes()
	if most := under + poolBytes + seconds*poolRate; bytes > most {
		t.Errorf("the crowd got %d bytes in, want at most %d", bytes, most)
	}
}

func TestRefusalsOfEveryoneLeaveThePoolWhole(t *testing.T) {
	g, swamped := newLeaderAtTheFloor(), Strain{Delay: 3 * time.Second, Bytes: 3 << 20}
	for range 1000 {
		if g.Admit(0, post("mallory", "square"), swamped) == nil {
			t.Fatal("the shard is not swamped")
		}
	}
	for i := range 100 {
		if refusal := g.Admit(time.Second, post("ada", "club"), atTheFloor); refusal != nil {
			t.Fatalf("post %d: %v", i, refusal)
		}
	}
}
