package check_test

import (
	"strconv"
	"testing"

	"github.com/shardline/shardline/test/audit/check"
	"github.com/shardline/shardline/test/audit/record"
)

func TestEachBreachOfSignalsIsFound(t *testing.T) {
	for name, test := range map[string]struct {
		broken check.Promise
		harm   func(*story, *record.Listening)
	}{
		"none":                  {"", func(*story, *record.Listening) {}},
		"a few that are lost":   {"", func(_ *story, l *record.Listening) { l.Heard = l.Heard[8:] }},
		"all lost for long":     {check.Signals, func(_ *story, l *record.Listening) { l.Heard = l.Heard[:8] }},
		"a repeat":              {check.Signals, func(_ *story, l *record.Listening) { l.Heard[3].Text = "3" }},
		"one that nobody made":  {check.Signals, func(_ *story, l *record.Listening) { l.Heard[3].User = "bob" }},
		"one that was refused":  {check.Signals, func(s *story, _ *record.Listening) { s.Signals[3].Outcome = record.Refused }},
		"a stranger who hears":  {check.Access, func(_ *story, l *record.Listening) { l.Forbidden = true }},
		"a stranger who speaks": {check.Access, func(s *story, _ *record.Listening) { s.Signals[3].Forbidden = true }},
		"one long over":         {check.Signals, func(_ *story, l *record.Listening) { l.Heard[29].At = at(40) }},
	} {
		s, l := newStory(), &record.Listening{Call: record.Call{Peer: "p", Began: at(0), Ended: at(100), Outcome: record.Dropped}, Channel: "c"}
		for n := 1; n <= 30; n++ {
			call := record.Call{Peer: "q", Began: at(float64(n)), Ended: at(float64(n) + 0.1), Outcome: record.OK}
			s.Signals = append(s.Signals, &record.Signal{Call: call, Channel: "c", User: "ada", N: n})
			l.Heard = append(l.Heard, record.Heard{At: at(float64(n) + 0.5), User: "ada", Text: strconv.Itoa(n)})
		}
		s.Listenings = []*record.Listening{l}
		test.harm(s, l)
		if report := s.check(); test.broken == "" && !report.Kept() || test.broken != "" && len(report.Broken[test.broken]) == 0 {
			t.Errorf("%s: want %q broken, and got:\n%v", name, test.broken, report)
		}
	}
}
