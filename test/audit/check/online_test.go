package check_test

import (
	"testing"

	"github.com/shardline/shardline/test/audit/check"
	"github.com/shardline/shardline/test/audit/record"
)

func TestEachBreachOfOnlineCountsIsFound(t *testing.T) {
	wrong := func(users int, seconds float64, stalled bool) func(*story, *record.Counting) {
		return func(s *story, c *record.Counting) {
			c.Counts = append(c.Counts, record.OnlineCount{At: at(20), Users: users}, record.OnlineCount{At: at(20 + seconds), Users: 2})
			if stalled {
				s.window(record.Stall, 19, 30)
			}
		}
	}
	for name, test := range map[string]struct {
		broken check.Promise
		harm   func(*story, *record.Counting)
	}{
		"some seconds too low":      {"", wrong(1, 8, false)},
		"too low":                   {check.Online, wrong(1, 20, false)},
		"too low in a stall":        {"", wrong(1, 20, true)},
		"two devices counted apart": {check.Online, wrong(3, 20, false)},
		"no count":                  {check.Online, func(_ *story, c *record.Counting) { c.Counts = nil }},
		"a stranger's count":        {check.Access, func(_ *story, c *record.Counting) { c.Forbidden = true }},
	} {
		s := newStory()
		for _, user := range []string{"ada", "ada", "bob"} {
			life := record.Call{Peer: "p", Began: at(1), Ended: at(100), Outcome: record.Dropped}
			s.Countings = append(s.Countings, &record.Counting{Call: life, Channel: "c", User: user, Counts: []record.OnlineCount{{At: at(2), Users: 2}}})
		}
		test.harm(s, s.Countings[0])
		if report := s.check(); test.broken == "" && !report.Kept() || test.broken != "" && len(report.Broken[test.broken]) == 0 {
			t.Errorf("%s: want %q broken, and got:\n%v", name, test.broken, report)
		}
	}
}
