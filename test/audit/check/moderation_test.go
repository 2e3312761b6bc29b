package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/audit/record"
)

// moderated has a post at 1 s, its deletion at 2 s and a revocation at 3 s, and keeps every promise.
func moderated() *record.Record {
	at := func(second int) record.Time { return record.Time(time.Duration(second) * time.Second) }
	call := func(second int) record.Call {
		return record.Call{Began: at(second), Ended: at(second), Outcome: record.OK}
	}
	post := record.Message{ID: chain.NewID(1, 0, 0, 1).String(), Channel: "club", User: "eve", Seq: 1, Time: at(1)}
	deletion := record.Message{ID: chain.NewID(2, 0, 0, 2).String(), Channel: "club", Seq: 2, Time: at(2)}
	return &record.Record{
		Acts: []*record.Act{
			{Kind: record.Said, User: "eve", Channel: "club", ID: post.ID, Call: call(1)},
			{Kind: record.Deleted, Channel: "club", ID: deletion.ID, Target: post.ID, Call: call(2)},
			{Kind: record.Repeated, Channel: "club", ID: post.ID, Target: post.ID, Call: call(2)},
			{Kind: record.Revoked, User: "eve", Call: call(3)},
			{Kind: record.Looked, User: "eve", Channel: "club", Call: call(4)},
			{Kind: record.Followed, Way: record.ByTail, Steady: true, Call: record.Call{Peer: "backend", Ended: at(20)}},
		},
		Sights: []*record.Sight{
			{Reader: "eve", Way: record.BySubscription, Message: post, At: at(1)},
			{Reader: "ada", Way: record.ByHistory, Message: post, Erased: true, Asked: at(3), At: at(3)},
			{Reader: "backend", Way: record.ByTail, Message: post, At: at(1)},
			{Reader: "backend", Way: record.ByTail, Message: deletion, Deletes: post.ID, At: at(2)},
		},
	}
}

func TestAWatcherMustCountNoDeletionAndLoseItsPreview(t *testing.T) {
	for name, harm := range map[string]func(*record.Watched){
		"":                     func(*record.Watched) {},
		"a deletion counted":   func(head *record.Watched) { head.Posts = 2 },
		"its post uncounted":   func(head *record.Watched) { head.Posts = 0 },
		"a preview that stays": func(head *record.Watched) { head.Preview = &record.Preview{ID: chain.NewID(1, 0, 0, 1).String()} },
		"one that goes late":   func(head *record.Watched) { head.At = record.Time(8 * time.Second) },
	} {
		r := moderated()
		post, deletion := r.Sights[2], r.Sights[3]
		heads := []record.Watched{
			{Channel: "club", At: post.At, Seq: 1, ID: post.ID, Posts: 1, Preview: &record.Preview{ID: post.ID}},
			{Channel: "club", At: deletion.At, Seq: 2, ID: deletion.ID, Posts: 1},
		}
		harm(&heads[1])
		r.Watches = []*record.Watch{{Call: r.Acts[5].Call, Channels: []string{"club"}, Moderated: true, Heads: heads}}
		c := &checker{Record: r, report: newReport(r)}
		if c.checkWatches(); c.report.Kept() != (name == "") {
			t.Errorf("%s: %v", name, c.report.Broken)
		}
	}
}

func TestEachBreachOfModerationIsFound(t *testing.T) {
	const later = record.Time(9 * time.Second)
	for name, test := range map[string]struct {
		harm func(*record.Record)
		want []Promise
	}{
		"none":                           {func(*record.Record) {}, nil},
		"a payload served":               {func(r *record.Record) { r.Sights[1].Erased = false }, []Promise{Deletion}},
		"a faked deletion":               {func(r *record.Record) { r.Sights[0].Erased = true }, []Promise{Deletion}},
		"a post brought back":            {func(r *record.Record) { r.Acts[2].ID = "another" }, []Promise{Deletion}},
		"a banned user's read":           {func(r *record.Record) { r.Acts[4].Began = later }, []Promise{Ban}},
		"a delivery to one":              {func(r *record.Record) { r.Sights[0].Time = later }, []Promise{Ban}},
		"a post as the wrong user":       {func(r *record.Record) { r.Sights[2].User = "backend" }, []Promise{Tail}},
		"a tail that misses":             {func(r *record.Record) { r.Sights = r.Sights[:3] }, []Promise{Tail}},
		"a tail that repeats":            {func(r *record.Record) { r.Sights = append(r.Sights, r.Sights[3]) }, []Promise{Tail}},
		"one that waited for a slow ack": {func(r *record.Record) { r.Acts[1].Ended, r.Sights[3].At, r.Sights[1].Asked = later, later, later }, []Promise{Tail}},
		"a tail that comes late":         {func(r *record.Record) { r.Sights[3].At = later }, []Promise{Tail}},
	} {
		r := moderated()
		test.harm(r)
		c := &checker{Record: r, report: newReport(r)}
		if c.checkModeration(); !slices.Equal(slices.Collect(maps.Keys(c.report.Broken)), test.want) {
			t.Errorf("%s: %v", name, c.report.Broken)
		}
	}
}
