package uplink

import (
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/timing"
	"github.com/shardline/shardline/internal/proto/wire"
)

// afterLateBeat has some bridges fall silent after a beat that comes so late. It returns when the peer first dials, and moves.
func afterLateBeat(t *testing.T, late time.Duration, silent string, then ...string) (dial, move time.Duration) {
	t.Helper()
	return afterLateBeats(t, []time.Duration{late}, silent, then...)
}

func afterLateBeats(t *testing.T, lateness []time.Duration, silent string, then ...string) (dial, move time.Duration) {
	t.Helper()
	s := newStage(1)
	s.uplink.SetMap(0, s.netmap)
	s.wait(6 * time.Second)
	for _, late := range lateness {
		s.tell("A", &wire.Beat{TimeMs: (s.now - late).Milliseconds(), DueMs: uint32(s.now.Milliseconds())})
	}
	s.wait(stageRTT)
	if len(then) > 0 {
		s.do(t, then)
	}
	s.do(t, []string{"unreachable", silent})
	for _, e := range s.do(t, []string{"wait", "15000"}) {
		if dial == 0 && strings.HasPrefix(e.text, "dial") {
			dial = e.at
		} else if move == 0 && strings.HasPrefix(e.text, "links") && !strings.HasPrefix(e.text, "links A") {
			move = e.at
		}
	}
	return dial, move
}

func TestAPeerWhoseOwnLinkHasAQueueAddsNoHandshakeToItForSomeSeconds(t *testing.T) {
	if dial, move := afterLateBeat(t, 800*time.Millisecond, "A,B"); dial < 9*time.Second || move == 0 || move > 10500*time.Millisecond {
		t.Errorf("it dialled after %v, and moved after %v", dial, move)
	}
}

func TestALateWordDelaysNoMoveThatIsCalledFor(t *testing.T) {
	for _, c := range []struct {
		silent string
		then   []string
	}{{"A", nil}, {"A,B", []string{"sending"}}, {"A,B", []string{"hint", "B", "A"}}} {
		_, usual := afterLateBeat(t, 0, c.silent, c.then...)
		if _, move := afterLateBeat(t, 800*time.Millisecond, c.silent, c.then...); move == 0 || move > usual {
			t.Errorf("%v: it moved after %v, and usually does after %v", c, move, usual)
		}
	}
}

func TestASenderBehindAQueueThatStandsAddsNoHandshakeToIt(t *testing.T) {
	for late, borne := range map[time.Duration]time.Duration{300 * time.Millisecond: 4400 * time.Millisecond, 800 * time.Millisecond: 9 * time.Second} {
		if dial, move := afterLateBeats(t, []time.Duration{late, late}, "A,B", "sending"); dial < borne || move == 0 || move > borne+1500*time.Millisecond {
			t.Errorf("behind %v it dialled after %v, and moved after %v", late, dial, move)
		}
	}
}

func TestAQueueThatStandsDelaysNoMoveFromAFailedBridge(t *testing.T) {
	queue := []time.Duration{800 * time.Millisecond, 800 * time.Millisecond}
	for _, then := range [][]string{{"sending"}, {"hint", "B", "A"}} {
		_, usual := afterLateBeat(t, 0, "A", then...)
		if _, move := afterLateBeats(t, queue, "A", then...); move == 0 || move > usual {
			t.Errorf("%v: it moved after %v, and usually does after %v", then, move, usual)
		}
	}
}

func TestALateAnswerOfTheStandbyGivesThePrimaryAllItsTime(t *testing.T) {
	prompt, late := newFarShard(load{}).cost(false), newFarShard(load{queue: 500 * time.Millisecond}).cost(false)
	if prompt > 3*time.Second || late < timing.Silence || late >= timing.Fault {
		t.Errorf("it moved after %v beside a prompt standby, and after %v beside a late one", prompt, late)
	}
}
