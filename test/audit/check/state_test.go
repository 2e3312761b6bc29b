package check_test

import (
	"testing"

	"github.com/shardline/shardline/test/audit/check"
	"github.com/shardline/shardline/test/audit/record"
)

func viewOf(value string, seconds float64) record.StateView {
	if value == "" {
		return record.StateView{At: at(seconds)}
	}
	return record.StateView{At: at(seconds), Values: map[string]string{"n ada": value}, Counts: map[string]int{"n": 1}}
}

func TestEachBreachOfStateIsFound(t *testing.T) {
	call := func(began, ended float64) record.Call {
		return record.Call{Peer: "p", Began: at(began), Ended: at(ended), Outcome: record.OK}
	}
	write := func(n int, seconds float64) *record.StateWrite {
		return &record.StateWrite{Channel: "c", User: "ada", StateKey: record.StateKey{Name: "n"}, N: n, Attempts: []record.Call{call(seconds, seconds+0.1)}}
	}
	readLate := func(value string, forced bool) func(*story, *record.StateRead) {
		return func(s *story, r *record.StateRead) {
			*r = record.StateRead{Call: call(40, 41), Channel: "c", Views: []record.StateView{viewOf(value, 41)}}
			if forced {
				s.window(record.Forced, 19, 25)
			}
		}
	}
	for name, test := range map[string]struct {
		broken check.Promise
		harm   func(*story, *record.StateRead)
	}{
		"none":                        {"", func(*story, *record.StateRead) {}},
		"a read that is old":          {check.State, func(_ *story, r *record.StateRead) { r.Views[0] = viewOf("", 3) }},
		"a value before its write":    {check.State, func(_ *story, r *record.StateRead) { r.Views[1].At = at(9) }},
		"a wrong count":               {check.State, func(_ *story, r *record.StateRead) { r.Views[1].Counts["n"] = 2 }},
		"a late change":               {check.State, func(_ *story, r *record.StateRead) { r.Views[1].At = at(15.2) }},
		"a change that never comes":   {check.State, func(_ *story, r *record.StateRead) { r.Views = r.Views[:2] }},
		"a reset without a force":     {check.State, func(_ *story, r *record.StateRead) { r.Reset = true }},
		"a stranger's read":           {check.Access, func(_ *story, r *record.StateRead) { r.Forbidden = true }},
		"a repeat that wrote":         {check.State, readLate("1", false)},
		"a write that a force loses":  {"", readLate("2", true)},
		"one that it should not lose": {check.State, readLate("1", true)},
		"a follower that goes back": {check.State, func(_ *story, r *record.StateRead) {
			r.Views = append(r.Views, viewOf("2", 21.5), viewOf("3", 22))
		}},
	} {
		s, repeat := newStory(), write(1, 30)
		r := &record.StateRead{Call: call(2, 3), Channel: "c", Follow: new(call(3, 100)), Views: []record.StateView{viewOf("1", 3), viewOf("2", 11), viewOf("3", 21)}}
		repeat.Repeat, r.Follow.Outcome = true, record.Dropped
		s.StateWrites, s.StateReads = []*record.StateWrite{write(1, 1), write(2, 10), write(3, 20), repeat}, []*record.StateRead{r}
		test.harm(s, r)
		if report := s.check(); test.broken == "" && !report.Kept() || test.broken != "" && len(report.Broken[test.broken]) == 0 {
			t.Errorf("%s: want %q broken, and got:\n%v", name, test.broken, report)
		}
	}
}

func TestSharedEntriesAndThoseAboutAMessageAreChecked(t *testing.T) {
	call := func(seconds float64) record.Call {
		return record.Call{Peer: "p", Began: at(seconds), Ended: at(seconds + 0.1), Outcome: record.OK}
	}
	message := newStory().Posts[0].Attempts[0].ID
	key := record.StateKey{Name: "n", About: message, Shared: true}
	viewUnder := func(user string) record.StateView {
		return record.StateView{At: at(30.1), Values: map[string]string{record.EntryOf(key.Counted(), user): "1"}, Counts: map[string]int{key.Counted(): 1}}
	}
	for name, test := range map[string]struct {
		about, refusal string
		view           record.StateView
		kept           bool
	}{
		"none":                       {message, "", viewUnder(""), true},
		"missing":                    {message, "", viewOf("", 30.1), false},
		"given as its writer's own":  {message, "", viewUnder("ada"), false},
		"given without its message":  {"", "", viewUnder(""), false},
		"turned down without reason": {message, "the channel keeps no message with that ID", viewUnder(""), false},
	} {
		s, attempt := newStory(), call(20)
		attempt.Detail = test.refusal
		s.StateWrites = []*record.StateWrite{{Channel: "c", User: "ada", StateKey: key, N: 1, Attempts: []record.Call{attempt}}}
		s.StateReads = []*record.StateRead{{Call: call(30), Channel: "c", About: test.about, Views: []record.StateView{test.view}}}
		if report := s.check(); (len(report.Broken[check.State]) == 0) != test.kept {
			t.Errorf("%s:\n%v", name, report)
		}
	}
}
