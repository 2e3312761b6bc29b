package check_test

import (
	"testing"

	"github.com/shardline/shardline/test/audit/check"
	"github.com/shardline/shardline/test/audit/record"
)

func headOf(m record.Message, seconds float64) record.Watched {
	return record.Watched{Channel: "c", At: at(seconds), Seq: m.Seq, ID: m.ID, Posts: m.Seq, Preview: &record.Preview{ID: m.ID, User: m.User, Digest: m.Digest}}
}

// restoredTwice has a watcher see the first restore, then the post that follows it, and then what the second brings back.
func restoredTwice(between, back float64) func(*story, *record.Watch) {
	return func(s *story, w *record.Watch) {
		s.restoreTwice(3, 24)
		w.Heads = append(w.Heads, headOf(s.messages[2], 8), headOf(s.messages[4], between), headOf(s.messages[3], back), headOf(s.messages[5], 31))
	}
}

func TestEachBreachOfAWatchIsFound(t *testing.T) {
	for name, test := range map[string]struct {
		broken check.Promise
		harm   func(*story, *record.Watch)
	}{
		"none":                     {"", func(*story, *record.Watch) {}},
		"a wrong count":            {check.Watching, func(_ *story, w *record.Watch) { w.Heads[1].Posts = 3 }},
		"another message's ID":     {check.Watching, func(s *story, w *record.Watch) { w.Heads[1].ID = s.messages[2].ID }},
		"a forged preview":         {check.Watching, func(_ *story, w *record.Watch) { w.Heads[1].Preview.Digest = "x" }},
		"no preview":               {check.Watching, func(_ *story, w *record.Watch) { w.Heads[1].Preview = nil }},
		"a first head that is old": {check.Watching, func(s *story, w *record.Watch) { w.Heads[0] = headOf(s.messages[0], 2.6) }},
		"a late head":              {check.Watching, func(_ *story, w *record.Watch) { w.Heads[1].At = at(8.1) }},
		"a head that never comes":  {check.Watching, func(_ *story, w *record.Watch) { w.Heads = w.Heads[:1] }},
		"no answer":                {check.Watching, func(_ *story, w *record.Watch) { w.Heads = nil }},
		"a denial without cause":   {check.Watching, func(_ *story, w *record.Watch) { w.Denied = map[string]record.Time{"c": at(20)} }},
		"a stranger's head":        {check.Access, func(_ *story, w *record.Watch) { w.Forbidden = true }},
		"a head that falls": {check.Watching, func(s *story, w *record.Watch) {
			w.Heads = append(w.Heads, headOf(s.messages[2], 6), headOf(s.messages[3], 7))
		}},
		"a late head after a stall": {"", func(s *story, w *record.Watch) {
			w.Heads[1].At = at(12)
			s.window(record.Stall, 7, 8)
		}},
		"two restores":                         {"", restoredTwice(14.9, 24.9)},
		"a late head between two restores":     {check.Watching, restoredTwice(15.1, 21)},
		"a late head after the second restore": {check.Watching, restoredTwice(11, 25.1)},
	} {
		s := newStory()
		w := &record.Watch{Call: record.Call{Peer: "p", Began: at(2.5), Ended: at(100)}, Channels: []string{"c"}}
		w.Heads, s.Watches = []record.Watched{headOf(s.messages[1], 2.6), headOf(s.messages[3], 5)}, []*record.Watch{w}
		test.harm(s, w)
		if report := s.check(); test.broken == "" && !report.Kept() || test.broken != "" && len(report.Broken[test.broken]) == 0 {
			t.Errorf("%s: want %q broken, and got:\n%v", name, test.broken, report)
		}
	}
}
