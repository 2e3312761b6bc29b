package replica

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

func TestASeatWithAnotherHistoryTakesNoPart(t *testing.T) {
	applied := Position{Term: 2, Index: 63}
	starting := func(term, index uint64) *savepb.Answer {
		return &savepb.Answer{Term: term, LastTerm: term, LastIndex: index, ClearedAt: 1}
	}
	running := func(term, index uint64) *savepb.Answer {
		answer := starting(term, index)
		answer.Cleared = true
		return answer
	}
	for name, c := range map[string]struct {
		own, second, third *savepb.Answer
		waits              bool
	}{
		"a later term has a shorter log":       {starting(2, 63), starting(3, 20), starting(1, 9), true},
		"the others run in the same term":      {starting(2, 63), running(2, 20), running(2, 20), true},
		"the only other runs in the same term": {starting(2, 63), running(2, 20), nil, true},
		"one other is behind":                  {starting(2, 63), running(2, 63), running(2, 20), false},
		"its own tail was never committed":     {starting(2, 80), running(3, 64), running(3, 64), false},
		"one other has lost its disk":          {starting(2, 63), running(2, 20), new(savepb.Answer), false},
		"a deposed leader has a shorter log":   {starting(4, 64), running(3, 20), new(savepb.Answer), false},
	} {
		rc := &rollCall{
			peers: new(peers), members: new(membership),
			disk: &disk{hard: new(savepb.Hard), tail: logEnd(c.own), progress: &savepb.Progress{Term: applied.Term, Index: applied.Index}},
		}
		rc.copies = &copies{disk: rc.disk, peers: rc.peers, members: rc.members, roll: rc}
		rc.history = &history{disk: rc.disk, members: rc.members}
		rc.answers = [...]*savepb.Answer{c.own, c.second, c.third}
		if obstacle := rc.obstacle(rc.tally()); !c.waits && obstacle != "" {
			t.Errorf("%s: the seat waits for %q", name, obstacle)
		} else if c.waits && !strings.HasPrefix(obstacle, WaitingForOperator) {
			t.Errorf("%s: the seat takes part", name)
		}
	}
}
