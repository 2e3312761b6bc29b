package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// surgeRig has a channel whose habit is ten posts a second, in a network under full pressure.
func surgeRig() *rig {
	r := newRig(nil)
	for r.audience = 5000; r.clock < time.Minute; r.clock += 100 * time.Millisecond {
		r.post(fmt.Sprint(r.keys), "square", 1024, false)
	}
	r.SetPressure(r.clock, 1)
	return r
}

// flood offers 500 posts a second, and returns how many a second were saved.
func (r *rig) flood(span time.Duration, user func() string, inDoubt bool) (saved float64) {
	for end := r.clock + span; r.clock < end; r.clock += 2 * time.Millisecond {
		if r.post(user(), "square", 1024, inDoubt).saved() {
			saved++
		}
	}
	return saved / span.Seconds()
}

func TestAFloodUnderPressureNeverBecomesAHabit(t *testing.T) {
	r := surgeRig()
	anyone := func() string { return fmt.Sprint(r.keys % 100) }
	r.flood(5*time.Second, anyone, false)
	first := r.flood(5*time.Second, anyone, false)
	r.flood(2*time.Minute, anyone, false)
	if last := r.flood(5*time.Second, anyone, false); first < 10 || first > 40 || last > 1.05*first || last < 0.95*first {
		t.Errorf("%v posts a second were saved at first, and %v at last", first, last)
	}
}

func TestASendInDoubtIsSettledInAFloodAndAFalseClaimGainsLittle(t *testing.T) {
	r := surgeRig()
	liar := func() string { return "mallory" }
	steady := func(inDoubt bool) float64 {
		r.flood(20*time.Second, liar, inDoubt)
		return r.flood(20*time.Second, liar, inDoubt)
	}
	if honest, lying := steady(false), steady(true); lying > honest+1 {
		t.Errorf("a flood got %v posts a second, and %v by claiming doubt", honest, lying)
	}
	if !r.post("ada", "square", 1024, false).saved() {
		t.Error("the liar has shut out a light user")
	}
	r.flood(5*time.Second, func() string { return fmt.Sprint(r.keys) }, false)
	for i := range 20 {
		if o := r.post("bob", "square", 1024, true); !o.saved() {
			t.Fatalf("send %d in doubt got %v", i, o)
		}
	}
}

func TestUnderPressureAFlooderLeavesTheChannelsHabitToItsNeighbours(t *testing.T) {
	for channel, gap := range map[string]time.Duration{"busy": 100 * time.Millisecond, "quiet": 6 * time.Second} {
		r := newRig(nil)
		for r.audience = 5000; r.clock < time.Minute; r.clock += gap {
			r.post(fmt.Sprint(r.keys), "square", 1024, false)
		}
		r.SetPressure(r.clock, 1)
		mallory := func() string { return "mallory" }
		r.flood(5*time.Second, mallory, false)
		for i := range 20 {
			if o := r.post(fmt.Sprint("neighbour", i), "square", 1024, false); !o.saved() {
				t.Errorf("in the %s channel, post %d of the neighbours got %v", channel, i, o)
			}
			r.flood(gap, mallory, false)
		}
		r.flood(2*time.Second, mallory, false)
		if o := r.post("ada", "square", 128<<10, false); !o.saved() {
			t.Errorf("in the %s channel, a large post got %v", channel, o)
		}
	}
}

// Slow answers make every sender repeat, so a crowd's doubts must not get round the limits.
func TestACrowdInDoubtIsHeldLikeAnyOther(t *testing.T) {
	for _, pressure := range []float64{0, 1} {
		steady := func(inDoubt bool) float64 {
			r := surgeRig()
			r.SetPressure(r.clock, pressure)
			crowd := func() string { return fmt.Sprint(r.keys) }
			r.flood(10*time.Second, crowd, inDoubt)
			return r.flood(5*time.Second, crowd, inDoubt)
		}
		if certain, doubting := steady(false), steady(true); doubting > certain+1 {
			t.Errorf("under the pressure %v a crowd got %v posts a second, and %v in doubt", pressure, certain, doubting)
		}
	}
}

func TestALightPostThatFollowsAnotherPaysNoFloodsDebt(t *testing.T) {
	r := newRig(nil)
	r.audience = 5000
	mallory := func() string { return "mallory" }
	r.flood(time.Second, mallory, false)
	r.SetPressure(r.clock, 1)
	r.flood(time.Second, mallory, false)
	for i := range 3 {
		if o := r.post(fmt.Sprint("neighbour", i), "square", 1024, false); !o.saved() {
			t.Errorf("post %d of the neighbours got %v", i, o)
		}
		r.clock += 100 * time.Millisecond
	}
}

func TestAPressureThatHoldsAFlooderToTheHabitLeavesOthersRoom(t *testing.T) {
	r := surgeRig()
	r.SetPressure(r.clock, 0.15)
	mallory := func() string { return "mallory" }
	r.flood(2*time.Second, mallory, false)
	if saved := r.flood(5*time.Second, mallory, false); saved > 20 {
		t.Errorf("the flooder had %v posts saved a second", saved)
	}
	for i := range 40 {
		if r.clock += 50 * time.Millisecond; !r.post(fmt.Sprint("neighbour", i), "square", 1024, false).saved() {
			t.Fatalf("post %d of the neighbours was refused", i)
		}
	}
}

func TestAFloodThatIsSpreadTooThinToShowShutsNoNeighbourOut(t *testing.T) {
	r := newRig(nil)
	r.audience = 5000
	r.SetPressure(r.clock, 1)
	for range 8 {
		r.post("mallory", "square", 1024, false)
		r.clock += 250 * time.Millisecond
	}
	if o := r.post("ada", "square", 1024, false); !o.saved() {
		t.Errorf("a neighbour got %v", o)
	}
}

// floodedQuietly has a quiet channel under full pressure, and returns what floods it for a time.
func floodedQuietly() (*rig, func(time.Duration)) {
	r := newRig(nil)
	r.audience = 5000
	r.SetPressure(r.clock, 1)
	flood := func(span time.Duration) { r.flood(span, func() string { return "mallory" }, false) }
	flood(2 * time.Second)
	return r, flood
}

func TestAFloodersSendsInDoubtAreNotChargedToItsNeighbours(t *testing.T) {
	r, flood := floodedQuietly()
	for range 8 {
		r.clock += time.Second / 4
		r.post("mallory", "square", 1024, true)
	}
	for i := range 3 {
		if flood(100 * time.Millisecond); !r.post(fmt.Sprint("neighbour", i), "square", 1024, false).saved() {
			t.Errorf("post %d of the neighbours was refused", i)
		}
	}
}

func TestBesideAFloodALargePostNeitherStarvesNorShutsOthersOut(t *testing.T) {
	r, flood := floodedQuietly()
	for i, bytes := range []int{1024, 1024, 128 << 10, 1024} {
		if o := r.post(fmt.Sprint("neighbour", i), "square", bytes, false); !o.saved() {
			t.Errorf("post %d of the neighbours got %v", i, o)
		}
		flood(time.Second)
	}
}

func TestALightUsersBurstDoesNotTakeAKnownFloodersPlace(t *testing.T) {
	r := surgeRig()
	r.flood(2*time.Second, func() string { return "mallory" }, false)
	r.post("mallory", "square", 128<<10, true)
	for i := range 10 {
		if o := r.post("ada", "square", 12<<10, false); !o.saved() {
			t.Fatalf("post %d got %v", i, o)
		}
	}
}

// They cannot be refused, so holding them back only makes them late.
func TestAFloodersSendsInDoubtFeelNoMorePressureThanOthers(t *testing.T) {
	r, _ := floodedQuietly()
	r.audience = 20
	r.SetPressure(r.clock, 0.2)
	for i := range 20 {
		if r.clock += 100 * time.Millisecond; !r.post("mallory", "square", 15_000, true).saved() {
			t.Fatalf("send %d was put off", i)
		}
	}
}

func TestASeatThatStartsInASurgeTakesWhatIsSavedForUsual(t *testing.T) {
	r := newRig(nil)
	r.follows, r.audience = true, 5000
	const gap = 100 * time.Millisecond
	for r.SetPressure(r.clock, 1); r.clock < 15*time.Second; r.clock += gap {
		fields := chain.Fields{ID: chain.NewID(0, 0, 0, 1), User: fmt.Sprint("user", int(r.clock/gap)%5), Key: "k", Payload: zeros[:1024]}
		run, err := chain.NewRun(0, chain.Hash{}, chain.AppendRecord(nil, fields))
		if err != nil {
			t.Fatal(err)
		}
		r.Applied(r.clock, &apply.Changes{Runs: []apply.ChannelRun{{Channel: "square", Run: run}}})
	}
	r.follows = false
	for i := range 100 {
		if r.clock += gap; !r.post(fmt.Sprint("user", i%5), "square", 1024, false).saved() {
			t.Fatalf("post %d was refused at the rate that the last leader saved", i)
		}
	}
	anyone := func() string { return fmt.Sprint(r.keys % 100) }
	r.flood(time.Minute, anyone, false)
	if saved := r.flood(5*time.Second, anyone, false); saved > 60 {
		t.Errorf("a flood had %v posts a second saved", saved)
	}
}
