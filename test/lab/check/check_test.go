package check_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shardline/shardline/test/lab/check"
	"github.com/shardline/shardline/test/lab/record"
)

const (
	channel = "club"
	backlog = 3
	posts   = 10
	head    = backlog + posts
)

// postedAt is when the post with a seq was sent: one a second, from 1 s on.
func postedAt(seq uint64) int64 { return int64(seq-backlog) * 1000 }

func markOf(seq uint64) record.Mark {
	if seq <= backlog {
		return 0
	}
	return record.MarkOf([16]byte{byte(seq)}, "peer-0", strconv.FormatUint(seq, 10))
}

func tapeOf(seqs ...uint64) (tape record.Tape) {
	for _, seq := range seqs {
		tape.Add(seq, markOf(seq))
	}
	return tape
}

func between(first, last uint64) (seqs []uint64) {
	for seq := first; seq <= last; seq++ {
		seqs = append(seqs, seq)
	}
	return seqs
}

// run is the records of a faultless run, with handles on the parts that tests spoil. Peer 0 posts
// on machine 0. Peer 1, on machine 1, subscribes and asks for the posts from 2 s to 8.5 s.
type run struct {
	records          []*record.Record
	sender, receiver *record.Record
	posts            []record.Post
	stream           *record.Stream
	read             *record.Read
}

func newRun() *run {
	shared := record.Run{Name: "test", DurationMS: 20_000, Peers: 2, Shards: 1, Bridges: 3, Machines: 2, Sends: posts + 1}
	r := &run{sender: &record.Record{Run: shared, Backlog: map[string]uint64{channel: backlog}}, receiver: &record.Record{Run: shared, Machine: 1}}
	for _, seq := range between(backlog+1, head) {
		at := postedAt(seq)
		r.posts = append(r.posts, record.Post{Channel: channel, Seq: seq, Mark: markOf(seq), Clock: at, Tried: at, Time: at + 2, Acked: at + 4})
	}
	r.posts = append(r.posts, record.Post{Channel: channel, Outcome: record.Refused, Refusals: 1, Clock: 11_000})
	r.sender.Peers = []record.Peer{{Peer: 0, Posts: r.posts}}
	r.sender.Audits = []record.Read{{Channel: channel, From: record.Always, To: record.Never, Asked: 21_000, Answered: true, Tape: tapeOf(between(1, head)...)}}
	r.receiver.Peers = []record.Peer{{Peer: 1,
		Streams: []record.Stream{{Channel: channel, After: backlog, From: record.Always, Until: record.Never, Tape: tapeOf(between(4, head)...)}},
		Reads:   []record.Read{{Channel: channel, From: 2000, To: 8500, Asked: 12_000, Answered: true, Tape: tapeOf(between(5, 11)...)}},
	}}
	r.receiver.Figures.StepMS = 1000
	r.stream, r.read = &r.receiver.Peers[0].Streams[0], &r.receiver.Peers[0].Reads[0]
	r.records = []*record.Record{r.sender, r.receiver}
	return r
}

func (r *run) arrives(seq uint64, at int64) {
	r.receiver.Figures.AddSlow(record.Slow{Channel: channel, Seq: seq, Kind: record.Kind{Members: 2, Clock: postedAt(seq)}, Arrived: at, Count: 1})
}

// watches gives a watcher one head beside the last, and has it hold one until a time.
func (r *run) watches(seq uint64, time int64, held uint64, until int64) {
	told := record.Sidebars{}
	told.Of(channel).AddHead(head, postedAt(head)+2)
	told.Of(channel).AddHead(seq, time)
	told.Of(channel).AddHeld(held, until)
	r.receiver.Watched = told.Pack()
}

// check passes the records through their files, as the report command does.
func (r *run) check(t *testing.T) *check.Report {
	t.Helper()
	folder := t.TempDir()
	for _, machine := range r.records {
		if err := machine.Write(folder); err != nil {
			t.Fatal(err)
		}
	}
	records, err := record.ReadFolder(folder)
	if err != nil {
		t.Fatal(err)
	}
	report, err := check.Records(records)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

var verdicts = []struct {
	name  string
	spoil func(*run)
	want  check.Broken
}{
	{"nothing wrong", func(*run) {}, check.Broken{}},

	{"a watcher that skips heads", func(r *run) { r.watches(5, postedAt(5)+2, 5, postedAt(6)+5000) }, check.Broken{}},
	{"a watcher that counts a post late", func(r *run) { r.watches(5, postedAt(5)+2, 5, postedAt(6)+5001) }, check.Broken{Late: 1}},
	{"a watcher that ends at the head", func(r *run) { r.watches(5, postedAt(5)+2, head, record.Never) }, check.Broken{}},
	{"a watcher that ends short of it", func(r *run) { r.watches(5, postedAt(5)+2, head-1, record.Never) }, check.Broken{Lost: 1}},
	{"a head with another's ID", func(r *run) { r.watches(5, postedAt(6)+2, 5, 0) }, check.Broken{Wrong: 1}},
	{"a head that nobody posted", func(r *run) { r.watches(head+1, 0, 5, 0) }, check.Broken{Wrong: 1}},

	{"a loss", func(r *run) { r.stream.Tape = tapeOf(4, 5, 6, 8, 9, 10, 11, 12, 13) }, check.Broken{Lost: 1}},
	{"the same loss in three subscriptions, beside a sound one", func(r *run) {
		lossy := *r.stream
		lossy.Tape = tapeOf(between(4, 12)...)
		r.receiver.Peers[0].Streams = append(r.receiver.Peers[0].Streams, lossy, lossy, lossy)
	}, check.Broken{Lost: 3}},
	{"the last message lost", func(r *run) { r.stream.Tape = tapeOf(between(4, 12)...) }, check.Broken{Lost: 1}},
	{"the first message lost", func(r *run) { r.stream.Tape = tapeOf(between(5, 13)...) }, check.Broken{Lost: 1}},
	{"nothing delivered", func(r *run) { r.stream.Tape = record.Tape{} }, check.Broken{Lost: posts}},
	{"a backlog not caught up", func(r *run) { r.stream.After = 0 }, check.Broken{Lost: backlog}},
	{"a duplicate", func(r *run) { r.stream.Tape = tapeOf(4, 5, 6, 6, 7, 8, 9, 10, 11, 12, 13) }, check.Broken{Duplicated: 1}},
	{"messages from before the cursor", func(r *run) { r.stream.Tape = tapeOf(between(2, 13)...) }, check.Broken{Duplicated: 2}},
	{"a swap", func(r *run) { r.stream.Tape = tapeOf(4, 5, 7, 6, 8, 9, 10, 11, 12, 13) }, check.Broken{Misordered: 1}},
	{"another message under the right seq", func(r *run) { r.stream.Spans[0].Digest++ }, check.Broken{Wrong: 1}},
	{"a garbled payload", func(r *run) { r.stream.Garbled = 1 }, check.Broken{Wrong: 1}},
	{"a message that nobody sent", func(r *run) { r.stream.Add(head+1, 7) }, check.Broken{Wrong: 1}},

	{"a join that skips what was posted after it", func(r *run) {
		r.stream.From, r.stream.After, r.stream.Tape = 2500, 7, tapeOf(between(8, 13)...)
	}, check.Broken{Lost: 2}},
	{"a join that begins in time", func(r *run) {
		r.stream.From, r.stream.After, r.stream.Tape = 4500, 7, tapeOf(between(8, 13)...)
	}, check.Broken{}},
	{"a join that skips a post that was tried before it and saved well after", func(r *run) {
		r.stream.From, r.stream.After, r.stream.Tape = 2100, 7, tapeOf(between(8, 13)...)
		r.posts[2].Tried, r.posts[3].Tried = 2000, 2000
	}, check.Broken{Lost: 1}},
	{"a slow join", func(r *run) {
		r.stream.From, r.stream.Joined, r.stream.After, r.stream.Tape = 2500, 4500, 7, tapeOf(between(8, 13)...)
	}, check.Broken{Late: 2}},
	{"a slow join that also skips what was posted after it returned", func(r *run) {
		r.stream.From, r.stream.Joined, r.stream.After, r.stream.Tape = 1500, 3500, 7, tapeOf(between(8, 13)...)
	}, check.Broken{Late: 2, Lost: 1}},
	{"a slow join that misses a message after its own start", func(r *run) {
		r.stream.From, r.stream.Joined, r.stream.After, r.stream.Tape = 2500, 9500, 7, tapeOf(between(9, 13)...)
	}, check.Broken{Late: 2, Lost: 1}},
	{"a slow join that passes over nothing", func(r *run) {
		r.stream.From, r.stream.Joined, r.stream.After, r.stream.Tape = 4500, 9500, 7, tapeOf(between(8, 13)...)
	}, check.Broken{}},
	{"a join that never returns", func(r *run) {
		r.stream.From, r.stream.Joined, r.stream.After, r.stream.Tape = 2500, record.Never, math.MaxUint32, record.Tape{}
	}, check.Broken{Late: 8}},
	{"a leave with a post under way", func(r *run) { r.stream.Until, r.stream.Tape = 7500, tapeOf(4, 5) }, check.Broken{}},
	{"a leave with a post overdue", func(r *run) { r.stream.Until, r.stream.Tape = 8500, tapeOf(4, 5) }, check.Broken{Lost: 1}},

	{"a late delivery", func(r *run) { r.arrives(5, postedAt(5)+5001) }, check.Broken{Late: 1}},
	{"a slow delivery of a post whose clock began later", func(r *run) {
		r.arrives(5, postedAt(5)+9000)
		r.posts[1].Clock, r.posts[1].Time = r.posts[1].Clock+8000, r.posts[1].Time+8000
	}, check.Broken{}},
	{"a late delivery of a post that was saved before its clock was moved", func(r *run) {
		r.arrives(6, postedAt(6)+9000)
		r.posts[2].Clock += 8000
	}, check.Broken{Late: 1}},
	{"more late deliveries than a record lists", func(r *run) {
		for i := range int64(700) {
			r.arrives(5, 8000+100*i)
		}
	}, check.Broken{Late: 700}},

	{"a short history", func(r *run) { r.read.Tape = tapeOf(between(5, 10)...) }, check.Broken{BadHistory: 1}},
	{"a history with a gap", func(r *run) { r.read.Tape = tapeOf(5, 6, 8, 9, 10, 11) }, check.Broken{BadHistory: 1}},
	{"a history out of order", func(r *run) { r.read.Tape = tapeOf(6, 5, 7, 8, 9, 10, 11) }, check.Broken{BadHistory: 1}},
	{"a history asked before the last post", func(r *run) { r.read.Asked, r.read.Tape = 7500, tapeOf(between(5, 10)...) }, check.Broken{}},
	{"a history that claims too much", func(r *run) {
		r.read.Asked, r.read.CompleteUntil, r.read.Tape = 7500, 8400, tapeOf(between(5, 10)...)
	}, check.Broken{BadHistory: 1}},
	{"a history without its backlog", func(r *run) { r.read.From, r.read.Tape = record.Always, tapeOf(between(4, 11)...) }, check.Broken{BadHistory: 1}},
	{"a screenful", func(r *run) { r.read.To, r.read.Newest, r.read.Tape = record.Never, 2, tapeOf(12, 13) }, check.Broken{}},
	{"a stale screenful", func(r *run) { r.read.To, r.read.Newest, r.read.Tape = record.Never, 2, tapeOf(11, 12) }, check.Broken{BadHistory: 1}},
	{"a screenful past its limit", func(r *run) { r.read.To, r.read.Newest, r.read.Tape = record.Never, 2, tapeOf(11, 12, 13) }, check.Broken{BadHistory: 1}},
	{"an unanswered query", func(r *run) { r.read.Answered = false }, check.Broken{Unanswered: 1}},
	{"a saved post gone after the run", func(r *run) { r.sender.Audits[0].Tape = tapeOf(between(1, 12)...) }, check.Broken{BadHistory: 1}},

	{"a missing peer", func(r *run) { r.receiver.Peers = nil }, check.Broken{MissingRecords: 1, Lost: 1}},
	{"a missing machine", func(r *run) { r.records = r.records[:1] }, check.Broken{MissingRecords: 2, Lost: 1}},
	{"no audit", func(r *run) { r.sender.Audits = nil }, check.Broken{MissingRecords: 1}},
	{"an audit before the last post", func(r *run) {
		r.sender.Audits[0].Asked, r.sender.Audits[0].Tape = 9500, tapeOf(between(1, 12)...)
	}, check.Broken{MissingRecords: 1}},
	{"a crashed node", func(r *run) { r.sender.Failures = []string{"bridge-1 ended by itself"} }, check.Broken{NodeFailures: 1}},

	{"a refused post that appears", func(r *run) {
		r.sender.Sightings = []record.Sighting{{Channel: channel, Seq: head + 1, Mark: markOf(head + 1), Time: 11_002, Of: record.Refused}}
		r.stream.Add(head+1, markOf(head+1))
	}, check.Broken{RefusedButSaved: 1}},
	{"a post that appears after its sender left", func(r *run) {
		r.posts[posts].Outcome = record.Abandoned
		r.sender.Sightings = []record.Sighting{{Channel: channel, Seq: head + 1, Mark: markOf(head + 1), Time: 11_002, Of: record.Abandoned}}
		r.stream.Add(head+1, markOf(head+1))
	}, check.Broken{}},
	{"a sender's posts swapped", func(r *run) { r.posts[2], r.posts[3] = r.posts[3], r.posts[2] }, check.Broken{Misordered: 1}},
	{"one seq for two posts", func(r *run) {
		r.posts[posts] = r.posts[posts-1]
		r.posts[posts].Mark += 2
	}, check.Broken{Lost: 1}},
	{"an acknowledgment by one bridge", func(r *run) { r.posts[0].Weak = true }, check.Broken{Wrong: 1}},
	{"a send never settled", func(r *run) { r.posts[posts].Outcome = record.Unanswered }, check.Broken{Unanswered: 1}},
	{"a refusal without a hint", func(r *run) { r.posts[posts].BadAnswers = 1 }, check.Broken{Unanswered: 1}},
}

func TestVerdicts(t *testing.T) {
	for _, test := range verdicts {
		t.Run(test.name, func(t *testing.T) {
			r := newRun()
			test.spoil(r)
			report := r.check(t)
			if report.Broken != test.want {
				t.Errorf("broken = %+v, want %+v\n%q", report.Broken, test.want, report.Findings)
			}
			if clean := test.want == (check.Broken{}); report.Held != clean || (len(report.Findings) == 0) != clean {
				t.Errorf("held = %v, with findings %q", report.Held, report.Findings)
			}
		})
	}
}

// Spans are a compression: they must give the same counts as looking at each arrival.
func TestSpansCountLikeSingleDeliveries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		arrivals := between(4, head)
		for range random.IntN(4) {
			moved := random.IntN(len(arrivals))
			if random.IntN(3) > 0 {
				arrivals = slices.Insert(arrivals, random.IntN(len(arrivals)+1), arrivals[moved])
			}
			if random.IntN(3) > 0 {
				arrivals = slices.Delete(arrivals, moved, moved+1)
			}
		}
		want := check.Broken{Lost: posts}
		for i, seq := range arrivals {
			if slices.Contains(arrivals[:i], seq) {
				want.Duplicated++
			} else if want.Lost--; seq < slices.Max(arrivals[:i+1]) {
				want.Misordered++
			}
		}
		r := newRun()
		r.stream.Tape = tapeOf(arrivals...)
		if report, err := check.Records(r.records); err != nil || report.Broken != want {
			t.Fatalf("arrivals %v: broken = %+v (%v), want %+v", arrivals, report.Broken, err, want)
		}
	}
}

func TestRecordsMustBeOfOneRun(t *testing.T) {
	r := newRun()
	if _, err := check.Records([]*record.Record{r.sender, r.sender}); err == nil {
		t.Error("one machine's record was accepted twice")
	}
	r.receiver.Run.StartUnixMS++
	if _, err := check.Records(r.records); err == nil {
		t.Error("records of two runs were merged")
	}
}

// A home's clock may lag the lab's, and so give a post an ID from before it was sent, or before the run.
func TestAnEarlyIDMovesNoClockBeforeTheSend(t *testing.T) {
	r := newRun()
	r.posts[0].Time = -4000
	r.arrives(backlog+1, postedAt(backlog+1)+5100)
	r.receiver.Load.Busy = []int64{500, 500}
	report := r.check(t)
	if report.DeliveryMS.Max != 5100 || report.Timeline[0].AtMS != postedAt(backlog+1) || report.Broken != (check.Broken{Late: 1}) {
		t.Errorf("the delivery took %v ms from %d ms, and broke %+v", report.DeliveryMS.Max, report.Timeline[0].AtMS, report.Broken)
	}
	if len(report.Notes) != 1 || !strings.Contains(report.Notes[0], "5000 ms") {
		t.Errorf("the notes do not tell of the ID: %q", report.Notes)
	}
}

func TestALateDeliveryNamesWhoWasStarvedMeanwhileAndStaysLate(t *testing.T) {
	fullAt := func(step int) []int64 { return append(make([]int64, step), 950) }
	for want, spoil := range map[check.Starved]func(*run){
		{Nobody: 1}: func(r *run) { r.sender.Load.Busy, r.receiver.Load.Still = fullAt(0), fullAt(7) },
		{Sender: 1}: func(r *run) { r.sender.Load.Busy = fullAt(1) },
		{Reader: 1}: func(r *run) { r.receiver.Load.Still = fullAt(6) },
		{Relay: 1}:  func(r *run) { r.receiver.Figures.Slow[0].RelayLagged = true },
		{Bridge: 1, Reader: 1}: func(r *run) {
			r.receiver.Load.Busy, r.receiver.Seats, r.receiver.Bridges = fullAt(3), [][]int{{0, 1, 2}}, []record.BridgeUsage{{Bridge: 2}}
		},
	} {
		r := newRun()
		r.sender.Figures.StepMS = 1000
		r.arrives(backlog+1, postedAt(backlog+1)+5100)
		spoil(r)
		if report := r.check(t); report.Starved != want || report.Broken != (check.Broken{Late: 1}) {
			t.Errorf("got %+v and %+v, want %+v and one late", report.Starved, report.Broken, want)
		}
	}
}

func TestStolenTimeIsReportedApartAndASlowReturnFailsTheRun(t *testing.T) {
	r := newRun()
	r.receiver.Totals[record.ClockStops].Ticks = record.Ticks{Busy: 70, Stolen: 30, All: 100}
	r.receiver.Figures.SlowReturns = 2
	report := r.check(t)
	if host := report.Hosts[1]; host.Stolen != 0.3 || host.Own != 0.4 || host.Busy != 0.7 {
		t.Errorf("the host is %+v", host)
	}
	if report.Held || report.Broken != (check.Broken{SlowReturns: 2}) {
		t.Errorf("held: %v, with %+v", report.Held, report.Broken)
	}
}
