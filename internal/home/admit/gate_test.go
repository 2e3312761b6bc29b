package admit

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/meter"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

var kilobyte = make([]byte, 1024)

func post(user, channel string) *wire.Send {
	return &wire.Send{User: user, Channel: channel, Payload: kilobyte}
}

// withoutAllowance leaves a user to the ceiling alone.
func withoutAllowance(g *Gate, user string) {
	lookUp(g.users, user, 0, 0, 0).allowance = allowance{spent: poolBytes, refillsAt: time.Hour}
}

func TestOrdinaryUseIsNeverRefused(t *testing.T) {
	g, now := NewGate(netmap.DefaultLimits()), time.Duration(0)
	for ; now < 10*time.Minute; now += 50 * time.Millisecond {
		if problem := g.Admit(now, post("ada", "club"), Strain{}); problem != nil {
			t.Fatalf("at 20 a second: %v", problem)
		}
	}
	for i := range 1000 {
		// The burst meets a disk that has stalled.
		strain := Strain{Delay: 3 * time.Second, Bytes: i * Request{Send: post("", "")}.Bytes()}
		if problem := g.Admit(now+time.Duration(i)*time.Millisecond, post("ada", "club"), strain); problem != nil {
			t.Fatalf("post %d of a burst: %v", i, problem)
		}
	}
}

func doubted(user, channel string) *wire.Send {
	send := post(user, channel)
	send.InDoubt = true
	return send
}

func TestStrainExcusesSendsInDoubt(t *testing.T) {
	g, strain := NewGate(netmap.DefaultLimits()), Strain{Delay: 3 * time.Second, Bytes: 8 << 20}
	for i := range 500 {
		now := time.Duration(i) * time.Millisecond
		if g.Admit(now, post("ada", "club"), strain) == nil {
			t.Fatal("the shard is not swamped")
		}
		if problem := g.Admit(now, doubted("ada", "club"), strain); problem != nil {
			t.Fatalf("send %d in doubt: %v", i, problem)
		}
	}
	for _, strain := range []Strain{{Bytes: maxQueueBytes + 1}, {DiskFull: true}} {
		if g.Admit(time.Second, doubted("bob", "club"), strain) == nil {
			t.Errorf("a send in doubt passed %+v", strain)
		}
	}
}

func TestClaimingDoubtGainsAFloodLittle(t *testing.T) {
	liar := func(int) *wire.Send { return doubted("mallory", "square") }
	if rate := flood(t, NewGate(netmap.DefaultLimits()), Strain{}, liar); rate > 201 {
		t.Errorf("%.0f a second passed a limit of 200", rate)
	}
	if rate := flood(t, NewGate(netmap.DefaultLimits()), Strain{Backlog: 2 * time.Second}, liar); rate > 20 {
		t.Errorf("%.0f a second passed under strain", rate)
	}
	limits := netmap.DefaultLimits()
	limits.UserMessageRate, limits.UserMessageBurst = 1, 10
	g, admitted := NewGate(limits), 0
	for now := time.Duration(0); now < time.Minute; now += 10 * time.Millisecond {
		if g.Admit(now, liar(0), Strain{}) == nil {
			admitted++
		}
	}
	if admitted > 60+2*10 {
		t.Errorf("%d passed in a minute, at 1 a second in bursts of 10", admitted)
	}
}

func TestWhoeverFollowsAHintGetsIn(t *testing.T) {
	limits := netmap.DefaultLimits()
	limits.ChannelMessageRate, limits.ChannelMessageBurst = 100, 10
	g := NewGate(limits)
	var hints []time.Duration
	for i := range 510 {
		if problem := g.Admit(0, post(fmt.Sprint(i), "club"), Strain{}); problem != nil {
			hints = append(hints, problem.Retry())
		}
	}
	if len(hints) != 500 || hints[499] > 5*time.Second {
		t.Fatalf("%d refusals, the last for %v", len(hints), hints[len(hints)-1])
	}
	for i, hint := range hints {
		if problem := g.Admit(hint+time.Millisecond, post(fmt.Sprint(i), "club"), Strain{}); problem != nil {
			t.Fatalf("back after %v: %v", hint, problem)
		}
	}
}

// flood offers 2,000 posts a second for 20 s beside two quiet senders, one in the flooded channel,
// and returns the flood's rate over the last half.
func flood(t *testing.T, g *Gate, strain Strain, next func(i int) *wire.Send) float64 {
	admitted := 0
	for i := range 40_000 {
		now := time.Duration(i) * time.Second / 2000
		if problem := g.Admit(now, next(i), strain); problem == nil && i >= 20_000 {
			admitted++
		} else if problem != nil && (problem.Code != wire.Code_CODE_OVERLOADED || problem.RetryMs == 0) {
			t.Fatalf("the flood got %v", problem)
		}
		for _, quiet := range []*wire.Send{post("bob", "square"), post("eve", "club")} {
			if i%1000 == 999 {
				if problem := g.Admit(now, quiet, strain); problem != nil {
					t.Fatalf("%s was refused at %v: %v", quiet.User, now, problem)
				}
			}
		}
	}
	return float64(admitted) / 10
}

func TestAFloodIsRefusedBeforeItsNeighbours(t *testing.T) {
	one := func(int) *wire.Send { return post("mallory", "square") }
	ten := func(i int) *wire.Send { return post(fmt.Sprint(i%10), "square") }
	for name, test := range map[string]struct {
		strain   Strain
		next     func(int) *wire.Send
		from, to float64
	}{
		"one user":    {Strain{}, one, 199, 201},
		"one channel": {Strain{}, ten, 990, 1000},
		"backlog":     {Strain{Backlog: 2 * time.Second}, one, 5, 20},
		"queue delay": {Strain{Delay: 1500 * time.Millisecond, Bytes: 4 << 20}, one, 5, 20},
		// Here no allowance helps the neighbours.
		"backlogged": {Strain{Backlog: 2 * time.Second, Backlogged: true}, one, 5, 20},
	} {
		t.Run(name, func(t *testing.T) {
			g := NewGate(netmap.DefaultLimits())
			if rate := flood(t, g, test.strain, test.next); rate < test.from || rate > test.to {
				t.Errorf("the flood got %v a second", rate)
			}
			for range 1000 {
				if problem := g.Admit(time.Minute, post("mallory", "square"), Strain{}); problem != nil {
					t.Fatalf("long after the flood: %v", problem)
				}
			}
		})
	}
}

func TestAFloodOfLargePostsLeavesRoomForOrdinaryUse(t *testing.T) {
	g, large := NewGate(netmap.DefaultLimits()), &wire.Send{User: "mallory", Channel: "square", Payload: make([]byte, 100_000)}
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		_ = g.Admit(now, large, Strain{})
		if now%(50*time.Millisecond) == 0 {
			if problem := g.Admit(now, post("ada", "square"), Strain{}); problem != nil {
				t.Fatalf("at 20 a second: %v", problem)
			}
		}
	}
	for range 20 {
		if problem := g.Admit(time.Minute, post("bob", "square"), Strain{}); problem != nil {
			t.Fatalf("in a burst of 20: %v", problem)
		}
	}
}

func TestPastItsBoundsTheShardRefusesEveryone(t *testing.T) {
	for strain, code := range map[Strain]wire.Code{
		{Bytes: maxQueueBytes + 1}:                  wire.Code_CODE_OVERLOADED,
		{Delay: maxDelay + 1, Bytes: ordinaryBytes}: wire.Code_CODE_OVERLOADED,
		{DiskFull: true}:                            wire.Code_CODE_DISK_FULL,
	} {
		if problem := NewGate(netmap.DefaultLimits()).Admit(0, post("ada", "club"), strain); problem.GetCode() != code || problem.RetryMs == 0 {
			t.Errorf("%+v: %v", strain, problem)
		}
	}
}

func TestAccountsAreBounded(t *testing.T) {
	g := NewGate(netmap.DefaultLimits())
	for i := range 2 * maxAccounts {
		_ = g.Admit(0, post(fmt.Sprint(i), fmt.Sprint(i)), Strain{})
	}
	if users, channels := g.users.Len(), g.channels.Len(); max(users, channels) > maxAccounts {
		t.Errorf("%d users and %d channels are remembered", users, channels)
	}
}

// Eight flooders offer 6 MB/s to a disk that saves 1, beside a person who talks.
func TestASlowDiskKeepsAShortQueue(t *testing.T) {
	const step, bytesPerSecond = 10 * time.Millisecond, 1 << 20
	var queue []Request
	var saved meter.Rate
	g, queued, credit, worst := NewGate(netmap.DefaultLimits()), 0, 0, time.Duration(0)
	offer := func(now time.Duration, send *wire.Send) *wire.Problem {
		strain := Strain{Bytes: queued, Saved: saved.PerSecond(now)}
		if len(queue) > 0 {
			strain.Delay = now - queue[0].Arrived
		}
		problem, request := g.Admit(now, send, strain), Request{Send: send, Arrived: now}
		if problem == nil {
			queue, queued = append(queue, request), queued+request.Bytes()
		}
		return problem
	}
	for i := range 6000 {
		now := time.Duration(i) * step
		for _, name := range []string{fmt.Sprint(i % 4), fmt.Sprint(4 + i%4)} {
			_ = offer(now, &wire.Send{User: name, Channel: name, Payload: make([]byte, 30_000)})
		}
		if i%50 == 0 && offer(now, post("ada", "club")) != nil && now > 5*time.Second {
			t.Fatalf("the person was refused at %v", now)
		}
		for credit += bytesPerSecond / int(time.Second/step); len(queue) > 0 && credit >= queue[0].Bytes(); queue = queue[1:] {
			bytes := queue[0].Bytes()
			credit, queued, worst = credit-bytes, queued-bytes, max(worst, now-queue[0].Arrived)
			saved.Add(now, bytes)
		}
		if len(queue) == 0 {
			credit = 0
		}
	}
	if worst > 3500*time.Millisecond {
		t.Errorf("a send waited %v", worst)
	}
}

func TestOneLargePostDoesNotCostAPoliteSenderTheReserve(t *testing.T) {
	g, flooded := NewGate(netmap.DefaultLimits()), 0
	sized := func(user string, bytes int) *wire.Send {
		return &wire.Send{User: user, Channel: "square", Payload: make([]byte, bytes)}
	}
	const seconds = 20
	for now := time.Duration(0); now < seconds*time.Second; now += 10 * time.Millisecond {
		if g.Admit(now, sized("mallory", 100_000), Strain{}) == nil {
			flooded += 100_000
		}
		if now%(200*time.Millisecond) != 0 {
			continue
		}
		polite := sized("ada", 1024)
		if now%(4*time.Second) == 0 {
			polite = sized("ada", 128<<10)
		}
		if refusal := g.Admit(now, polite, Strain{}); refusal != nil {
			t.Fatalf("at %v a polite post of %d bytes was refused: %v", now, len(polite.Payload), refusal)
		}
	}
	if most := g.Limits.ChannelByteBurst*7/8 + seconds*g.Limits.ChannelByteRate; flooded > most {
		t.Errorf("the flooder had %d bytes, and %d lie outside the reserve", flooded, most)
	}
}

func TestAStrainRefusesOnlyTheFlooderOfAChannel(t *testing.T) {
	g, refused := NewGate(netmap.DefaultLimits()), 0
	withoutAllowance(g, "ada")
	for now := time.Duration(0); now < 5*time.Second; now += time.Millisecond {
		var strain Strain
		if now > 2*time.Second && now < 3*time.Second {
			strain.Backlog = 2 * time.Second
		}
		if refusal := g.Admit(now, post("mallory", "square"), strain); refusal != nil && refusal.PauseMs > 0 {
			refused++
		}
		// Ada is no light user: she posts 20 a second.
		if now%(50*time.Millisecond) == 0 {
			if refusal := g.Admit(now, post("ada", "square"), strain); refusal != nil {
				t.Fatalf("at %v the polite sender was refused: %v", now, refusal)
			}
		}
	}
	if refused == 0 {
		t.Error("the strain never refused the flooder")
	}
}

func TestAPoliteBurstGetsTheReserveBesideAFlooderOfLargePosts(t *testing.T) {
	g, flood := NewGate(netmap.DefaultLimits()), &wire.Send{User: "mallory", Channel: "square", Payload: make([]byte, 100_000)}
	for now := time.Duration(0); now < 20*time.Second; now += 5 * time.Millisecond {
		_ = g.Admit(now, flood, Strain{})
		posts := 0
		if now%(4*time.Second) == 0 {
			posts = 30
		} else if now%(125*time.Millisecond) == 0 {
			posts = 1
		}
		for range posts {
			if refusal := g.Admit(now, post("ada", "square"), Strain{}); refusal != nil {
				t.Fatalf("at %v: %v", now, refusal)
			}
		}
	}
}

func TestOnlyAnOverloadedShardMakesRoomForATrailingSeat(t *testing.T) {
	admitted := func(ceiling float32, strain Strain) float64 {
		g := NewGate(netmap.DefaultLimits())
		g.ceiling.inherit(0, ceiling)
		return flood(t, g, strain, func(int) *wire.Send { return post("mallory", "square") })
	}
	unhindered := admitted(0, Strain{})
	if rate := admitted(0, Strain{Trailing: true}); rate != unhindered {
		t.Errorf("a trailing seat alone cut a sender from %v to %v a second", unhindered, rate)
	}
	if level, trailing := admitted(50, Strain{}), admitted(50, Strain{Trailing: true}); trailing > lightLoad || level < 50 {
		t.Errorf("under a ceiling a flood got %v a second, and %v while a seat trailed", level, trailing)
	}
}

func TestRoomForATrailingSeatEnds(t *testing.T) {
	g := NewGate(netmap.DefaultLimits())
	g.ceiling.inherit(0, ordinaryLoad)
	withoutAllowance(g, "ada")
	for now := time.Duration(0); now < time.Minute; now += 50 * time.Millisecond {
		if problem := g.Admit(now, post("ada", "club"), Strain{Trailing: true}); problem != nil && now > roomTime+5*time.Second {
			t.Fatalf("at %v: %v", now, problem)
		}
	}
}

func TestOrdinaryUseIsLetBackSoonAfterTheDisksAreIdle(t *testing.T) {
	for _, path := range []time.Duration{0, 300 * time.Millisecond} {
		g := NewGate(netmap.DefaultLimits())
		g.ceiling.inherit(0, lightLoad)
		for i := range 20 {
			withoutAllowance(g, strconv.Itoa(i))
		}
		for i := range 1000 {
			now := time.Duration(i) * 10 * time.Millisecond
			problem := g.Admit(now, post(strconv.Itoa(i%20), "square"), Strain{Delay: path, Quickest: path})
			if problem != nil && now > 4*time.Second {
				t.Fatalf("at %v a channel of 100 posts a second, where a send takes %v, got %v", now, path, problem)
			}
		}
	}
}

// The flood must not fill the seconds that an election may need, nor a far shard's round trip count as a queue.
func TestAnOverloadedShardRefusesAFloodOnceAShortQueueStands(t *testing.T) {
	const far = 350 * time.Millisecond
	for strain, refuses := range map[Strain]bool{
		{Delay: 300 * time.Millisecond}:                    false,
		{Delay: 500 * time.Millisecond}:                    true,
		{Delay: 300*time.Millisecond + far, Quickest: far}: false,
		{Delay: 500*time.Millisecond + far, Quickest: far}: true,
	} {
		for _, ceiling := range []float32{0, 500} {
			g, admitted := NewGate(netmap.DefaultLimits()), 0
			g.ceiling.inherit(0, ceiling)
			withoutAllowance(g, "mallory")
			withoutAllowance(g, "ada")
			for range 100 {
				if g.Admit(0, post("mallory", "square"), strain) == nil {
					admitted++
				}
			}
			if want := refuses && ceiling > 0; want && admitted > ordinaryLoad || !want && admitted < 100 {
				t.Errorf("%+v under a ceiling of %v admitted %d of 100", strain, ceiling, admitted)
			}
			if problem := g.Admit(0, post("ada", "club"), strain); problem != nil {
				t.Errorf("%+v refused a person: %v", strain, problem)
			}
		}
	}
}

func TestTheQuickestWaitFollowsAPathAndNotAQueue(t *testing.T) {
	var q quickest
	now := time.Duration(0)
	after := func(span, waited time.Duration) time.Duration {
		for end := now + span; now < end; q.note(now, waited) {
			now += 10 * time.Millisecond
		}
		return q.wait
	}
	if wait := after(10*time.Second, 300*time.Millisecond); wait != 300*time.Millisecond {
		t.Errorf("a path of 300 ms counts as %v", wait)
	}
	if wait := after(2*time.Second, 2*time.Second); wait > 400*time.Millisecond {
		t.Errorf("two seconds of a queue raised it to %v", wait)
	}
	if wait := after(time.Minute, 2*time.Second); wait+queueDelay > strainedDelay {
		t.Errorf("a minute of a queue raised it to %v", wait)
	}
	if wait := after(10*time.Millisecond, time.Millisecond); wait != time.Millisecond {
		t.Errorf("a quick answer left it at %v", wait)
	}
}

func TestTheCeilingOnlyCreepsUpAfterAStrainFromSubscribers(t *testing.T) {
	g := NewGate(netmap.DefaultLimits())
	g.ceiling.inherit(0, ordinaryLoad)
	if rate := flood(t, g, Strain{Backlogged: true}, func(int) *wire.Send { return post("mallory", "square") }); rate > 199 {
		t.Errorf("a flood was back at %v a second", rate)
	}
}
