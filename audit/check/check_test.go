package check_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/audit/check"
	"github.com/shardline/shardline/audit/record"
	"github.com/shardline/shardline/internal/chain"
)

var zero = record.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))

func at(seconds float64) record.Time { return zero.Add(time.Duration(seconds * float64(time.Second))) }

func call(began float64, outcome record.Outcome) record.Call {
	return record.Call{Peer: "p", Began: at(began), Ended: at(began + 0.1), Outcome: outcome}
}

func message(seq uint64, epoch uint32, seconds float64, key string) record.Message {
	id := chain.NewID(chain.StampAt(at(seconds).Time()), 0, epoch, seq)
	return record.Message{ID: id.String(), Channel: "c", Seq: seq, Time: record.TimeOf(id.Time()), User: "u", Key: key, Digest: "d"}
}

// story is a record in which message n is sent, acknowledged and delivered at second n.
type story struct {
	record.Record
	messages []record.Message
	events   []*record.Event
	whole    *record.Query
}

func newStory() *story {
	s := &story{events: []*record.Event{{Kind: record.EventReady, Asked: at(0), At: at(0.1), Peer: "p"}}}
	s.Streams = []*record.Stream{{Name: "s", Channels: []string{"c"}, Peer: "p"}}
	s.whole = &record.Query{Call: call(100, record.OK), Channel: "c", CompleteUntil: at(100)}
	s.Queries = []*record.Query{s.whole}
	for n := range uint64(4) {
		s.save(message(n+1, 0, float64(n+1), fmt.Sprint("k", n+1)))
	}
	return s
}

func (s *story) save(m record.Message) {
	sent := m.Time.Sub(zero).Seconds()
	s.Posts = append(s.Posts, &record.Post{
		User: "u", Channel: "c", Key: m.Key, Digest: "d", Lane: "l", N: len(s.Posts),
		Attempts: []record.Attempt{{Call: call(sent, record.OK), ID: m.ID, Seq: m.Seq, SavedBy: []string{"a", "b"}}},
	})
	s.messages, s.whole.Messages = append(s.messages, m), append(s.whole.Messages[:m.Seq-1], m)
	s.events = append(s.events, &record.Event{Kind: record.EventMessage, At: at(sent + 0.2), Message: &m})
}

func (s *story) ask(q record.Query, seqs ...int) {
	q.Call, q.Channel = call(50, record.OK), "c"
	for _, seq := range seqs {
		q.Messages = append(q.Messages, s.messages[seq-1])
	}
	s.Queries = append(s.Queries, &q)
}

func (s *story) fail(outcome record.Outcome, hint time.Duration) *record.Post {
	attempt := record.Attempt{Call: call(50, outcome)}
	attempt.Hint = hint
	s.Posts = append(s.Posts, &record.Post{User: "u", Channel: "c", Key: "failed", Digest: "d", Attempts: []record.Attempt{attempt}})
	return s.Posts[len(s.Posts)-1]
}

func (s *story) window(kind record.WindowKind, from, to float64) *record.Window {
	s.Windows = append(s.Windows, &record.Window{Kind: kind, From: at(from), To: at(to)})
	return s.Windows[len(s.Windows)-1]
}

// fork gives seq 4 to another message in a new epoch, after any resets.
func (s *story) fork(resets ...uint64) {
	for _, seq := range resets {
		s.events = append(s.events, &record.Event{Kind: record.EventReset, At: at(9), Channel: "c", Seq: seq})
	}
	s.save(message(4, 1, 10, "k5"))
}

// saveAgain repeats the last post when it is old enough to have expired.
func (s *story) saveAgain() {
	s.window(record.Retention, 0, 99).Keep = 8 * time.Second
	s.save(message(5, 0, 20, "k4"))
	s.Posts[3].Attempts, s.Posts = append(s.Posts[3].Attempts, s.Posts[4].Attempts...), s.Posts[:4]
}

func (s *story) expire(through uint64) {
	s.whole.ExpiredThrough, s.whole.Messages = through, s.whole.Messages[through:]
}

// restoreTwice undoes seq 4 with an older backup. A newer one then brings it back, and the reader
// gets all that follows a reset at one time.
func (s *story) restoreTwice(reset uint64, seconds float64) {
	s.fork(3)
	s.window(record.Forced, 3.5, 9)
	s.window(record.Forced, 5, 20)
	s.window(record.Stall, 19, 20)
	s.events = append(s.events, &record.Event{Kind: record.EventReset, At: at(21), Channel: "c", Seq: reset})
	for _, m := range s.messages[reset:4] {
		s.events = append(s.events, &record.Event{Kind: record.EventMessage, At: at(seconds), Message: &m})
	}
	s.whole.Messages[3] = s.messages[3]
	s.save(message(5, 2, 30, "k6"))
}

// restoreInDoubt has a restore at second 30 save a post of second 10, which the reader gets at one time.
func (s *story) restoreInDoubt(outcome record.Outcome, seconds float64) {
	s.save(message(5, 1, 10, "k5"))
	s.Posts[4].Attempts[0].Outcome, s.Posts[4].Attempts[0].Hint, s.events[5].At = outcome, time.Second, at(seconds)
	s.window(record.Stall, 9, 12)
	s.window(record.Forced, 9, 30)
	s.window(record.Stall, 29, 30)
	s.window(record.Stall, 50, 51)
}

// restoreRival has a post of second 3.6 fail, and its key go to the fourth. A restore at second 30 saves it as seq.
func (s *story) restoreRival(outcome record.Outcome, seq uint64) {
	s.window(record.Stall, 3.5, 3.9)
	s.window(record.Forced, 3.5, 30)
	s.window(record.Stall, 29, 30)
	s.events = append(s.events, &record.Event{Kind: record.EventReset, At: at(31), Channel: "c", Seq: seq - 1})
	m := message(seq, 1, 3.6, "k4")
	m.Digest = "other"
	s.save(m)
	s.events[6].At = at(32)
	rival := s.Posts[4]
	rival.Digest, rival.Want, rival.Lane = m.Digest, record.KeyReused, "other"
	rival.Attempts = []record.Attempt{{Call: record.Call{Peer: "q", Began: at(3.6), Ended: at(5), Outcome: outcome, Hint: time.Second}}}
}

// breakLate has a peer away from second 10 to 11, and a stream that began at the given time break at 20.
func (s *story) breakLate(began float64, killed string) {
	s.window(record.Away, 10, 11)
	s.window(record.Killed, 10, 10.1).Peers = []string{killed}
	broken := record.Call{Peer: "p", Began: at(began), Ended: at(20), Outcome: record.Broken}
	s.events = append(s.events, &record.Event{Kind: record.EventClosed, At: at(20), Call: &broken})
}

// doubt keeps the fourth send open until second 10, in a window that ends at 11.
func (s *story) doubt(from, delivered float64) {
	s.window(record.Doubt, from, 11)
	s.Posts[3].Attempts[0].Ended, s.events[4].At = at(10), at(delivered)
}

// stray saves the fourth post again in a new epoch, after its sender's next.
func (s *story) stray() {
	s.fork(3)
	s.window(record.Forced, 3.5, 9)
	s.save(message(5, 1, 11, "k4"))
	s.Posts = s.Posts[:5]
	s.window(record.Stall, 4, 9)
}

// leaveWith has a device try the fourth post first, and lose the answer.
func (s *story) leaveWith(peer string) {
	held := record.Attempt{Call: call(3.9, record.Dropped)}
	held.Peer = peer
	s.Posts[3].Attempts = slices.Insert(s.Posts[3].Attempts, 0, held)
}

func (s *story) tell(seconds float64, kind, state string) {
	s.events = append(s.events, &record.Event{Kind: kind, At: at(seconds), Channel: "c", State: state})
}

// cut has the subscriber's peer cut off from second 20 to 30.
func (s *story) cut(back float64) {
	w := record.Cut([]string{"p"}, 100*time.Millisecond)
	w.From, w.To = at(20), at(30)
	s.Windows = append(s.Windows, &w)
	s.tell(22, record.EventStatus, "connecting")
	s.tell(back, record.EventStatus, "connected")
}

// giveUp has a send begin at second 25, and end unknown at the given time.
func (s *story) giveUp(ended float64) {
	attempt := &s.fail(record.Unknown, time.Second).Attempts[0]
	attempt.Began, attempt.Ended = at(25), at(ended)
}

// lapse leaves a peer without a grant from second 40 to 60.
func (s *story) lapse(peer string) {
	s.window(record.Lapse, 40, 60).Peers = []string{peer}
	s.tell(40.5, record.EventDenied, "")
}

// saveThrough has another peer send a fifth post at second 50.
func (s *story) saveThrough(peer string) {
	s.save(message(5, 0, 50, "k5"))
	s.Posts[4].Attempts[0].Peer = peer
}

// restart has the subscriber's app go on from the client's storage, and get the messages after it again.
func (s *story) restart(stored uint64) {
	s.window(record.Away, 20, 21)
	s.events = append(s.events, &record.Event{Kind: record.EventStored, At: at(21), Channel: "c", Seq: stored})
	for _, m := range s.messages[stored:] {
		s.events = append(s.events, &record.Event{Kind: record.EventMessage, At: at(22), Message: &m})
	}
}

func (s *story) check() *check.Report {
	s.Events = map[string][]*record.Event{"s": append(s.events, &record.Event{Kind: record.EventEnd, Due: at(100)})}
	return check.Check(&s.Record, 0)
}

type tale struct {
	name string
	// broken is empty for a story that keeps every promise.
	broken check.Promise
	change func(*story)
}

var tales = []tale{
	{"a clean run", "", func(*story) {}},
	{"an empty record", check.Evidence, func(s *story) { *s = story{} }},

	{"one copy", check.TwoCopies, func(s *story) { s.Posts[0].Attempts[0].SavedBy = []string{"a"} }},
	{"one bridge named twice", check.TwoCopies, func(s *story) { s.Posts[0].Attempts[0].SavedBy = []string{"a", "a"} }},
	{"a dead bridge named", check.TwoCopies, func(s *story) { s.window(record.Unwritable, 0, 2).Bridge = "b" }},
	{"the last saved message lost", check.Survives, func(s *story) { s.whole.Messages = s.whole.Messages[:3] }},
	{"a seq given twice", check.OneMessage, func(s *story) { s.save(message(4, 0, 5, "k5")) }},
	{"a retry saved again", check.OneMessage, func(s *story) { s.save(message(5, 0, 5, "k4")) }},
	{"a retry saved again while it is kept", check.OneMessage, func(s *story) {
		s.save(message(5, 0, 9, "k4"))
		s.window(record.Retention, 0, 99).Keep = 8 * time.Second
	}},
	{"a retry saved again once the first has expired", "", func(s *story) { s.saveAgain(); s.expire(4) }},
	{"a key forgotten before its message", check.OneMessage, func(s *story) { s.saveAgain() }},
	{"a key that took two payloads", check.OneMessage, func(s *story) {
		m := message(5, 0, 5, "k4")
		m.Digest = "other"
		s.save(m)
		s.Posts[4].Digest, s.Posts[4].Want = m.Digest, record.KeyReused
	}},
	{"an altered payload", check.OneMessage, func(s *story) { s.events[2].Message.Digest = "x" }},
	{"a forged message", check.Genuine, func(s *story) { s.Posts = s.Posts[1:] }},
	{"IDs that go back", check.IDOrder, func(s *story) { s.save(message(5, 0, 3.5, "k5")) }},
	{"a time from a wrong clock", check.IDOrder, func(s *story) { s.Posts[3].Attempts[0].Call = call(30, record.OK) }},
	{"a sender's posts swapped", check.SenderOrder, func(s *story) { s.Posts[1].N, s.Posts[2].N = 2, 1 }},
	{"refused, yet saved", check.NeverSaved, func(s *story) { s.Posts[1].Attempts[0].Outcome = record.Refused }},
	{"a flooder refused", "", func(s *story) { s.fail(record.Refused, time.Second).Flood = true }},
	{"a refusal without a hint", check.Answered, func(s *story) { s.fail(record.Refused, 0).Flood = true }},
	{"a polite sender refused", check.Available, func(s *story) { s.fail(record.Refused, time.Second) }},
	{"unknown in a stall", "", func(s *story) { s.fail(record.Unknown, time.Second); s.window(record.Stall, 45, 55) }},
	{"unknown in another channel's stall", check.Available, func(s *story) {
		s.fail(record.Unknown, time.Second)
		s.window(record.Stall, 45, 55).Channels = []string{"other"}
	}},
	{"no answer in a stall", check.Answered, func(s *story) { s.fail(record.Hung, 0); s.window(record.Stall, 45, 55) }},
	{"a post without a grant", check.Access, func(s *story) { s.Posts[0].Want = record.Denied }},
	{"a read without a grant", check.Access, func(s *story) { s.ask(record.Query{Forbidden: true}) }},

	{"a delivery skipped", check.ExactlyOnce, func(s *story) { s.events = slices.Delete(s.events, 2, 3) }},
	{"the last delivery missing", check.ExactlyOnce, func(s *story) { s.events = s.events[:4] }},
	{"a delivery repeated", check.ExactlyOnce, func(s *story) { s.events = append(s.events, s.events[4]) }},
	{"deliveries swapped", check.ExactlyOnce, func(s *story) { s.events[2], s.events[3] = s.events[3], s.events[2] }},
	{"a start past a later post", check.Position, func(s *story) {
		s.events[0].Cursors, s.events = map[string]uint64{"c": 1}, slices.Delete(s.events, 1, 2)
	}},
	{"just on time", "", func(s *story) { s.events[4].At = at(8.99) }},
	{"just late", check.OnTime, func(s *story) { s.events[4].At = at(9.01) }},
	{"late under one fault", check.OnTime, func(s *story) { s.events[4].At = at(12); s.window(record.Fault, 3, 11) }},
	{"held up by a stall", "", func(s *story) { s.events[4].At = at(15); s.window(record.Stall, 7, 11) }},
	{"late even after a stall", check.OnTime, func(s *story) { s.events[4].At = at(17); s.window(record.Stall, 3, 11) }},
	{"a stream whose reader wakes after its peer was killed", "", func(s *story) { s.breakLate(0, "p") }},
	{"a stream that breaks after its peer was only frozen", check.Available, func(s *story) { s.breakLate(0, "q") }},
	{"a stream that began after the kill, and breaks", check.Available, func(s *story) { s.breakLate(10.5, "p") }},
	{"held up in doubt", "", func(s *story) { s.doubt(4.5, 15) }},
	{"late even after its doubt", check.OnTime, func(s *story) { s.doubt(4.5, 17) }},
	{"late, though acknowledged as the doubts began", check.OnTime, func(s *story) {
		s.window(record.Doubt, 4.05, 11)
		s.events[4].At = at(15)
	}},
	{"late, and sent after the doubts began", check.OnTime, func(s *story) { s.doubt(3.5, 15) }},
	{"unknown behind a send in doubt", "", func(s *story) {
		s.doubt(4.5, 15)
		s.fail(record.Unknown, time.Second).Attempts[0].Call = record.Call{Peer: "p", Began: at(9), Ended: at(10), Outcome: record.Unknown, Hint: 1}
	}},
	{"unknown beside another peer's send in doubt", check.Available, func(s *story) {
		s.doubt(4.5, 15)
		s.fail(record.Unknown, time.Second).Attempts[0].Call = record.Call{Peer: "q", Began: at(9), Ended: at(10), Outcome: record.Unknown, Hint: 1}
	}},
	{"unknown after the doubts have ended", check.Available, func(s *story) { s.doubt(4.5, 15); s.fail(record.Unknown, time.Second) }},
	{"caught up too soon", check.Position, func(s *story) {
		s.Streams[0].After, s.events[0].Asked = "start", at(3)
		s.events = slices.Insert(s.events, 2, &record.Event{Kind: record.EventCaughtUp, At: at(3), Channel: "c"})
	}},
	{"an outage that passes for quiet", check.Status, func(s *story) { s.window(record.Stall, 20, 30).Silent = true }},
	{"an outage that is told", "", func(s *story) {
		s.window(record.Stall, 20, 30).Silent = true
		s.events = append(s.events, &record.Event{Kind: record.EventStatus, At: at(22), State: "stale"})
	}},

	{"back from a cut just in time", "", func(s *story) { s.cut(33.29) }},
	{"back from a cut too late", check.Back, func(s *story) { s.cut(33.31) }},
	{"a send that ends in time during a cut", "", func(s *story) { s.cut(33); s.giveUp(37) }},
	{"a send that ends late during a cut", check.Answered, func(s *story) { s.cut(33); s.giveUp(39) }},
	{"a send that ends late on a frozen peer", "", func(s *story) { s.window(record.Away, 20, 30); s.giveUp(39) }},

	{"denied in a lapse", "", func(s *story) { s.lapse("p"); s.fail(record.Denied, 0) }},
	{"denied in another peer's lapse", check.Available, func(s *story) { s.lapse("q"); s.fail(record.Denied, 0) }},
	{"a post in a lapse", check.Access, func(s *story) { s.lapse("q"); s.saveThrough("q") }},
	{"a delivery in a lapse", check.Access, func(s *story) { s.lapse("p"); s.saveThrough("q") }},
	{"a read in a lapse", check.Access, func(s *story) { s.lapse("p"); s.ask(record.Query{}, 1, 2, 3, 4) }},
	{"a lapse that is not told", check.Access, func(s *story) { s.window(record.Lapse, 40, 60) }},
	{"a subscription without a grant", check.Access, func(s *story) { s.Streams[0].Forbidden = true }},

	{"a phone's stored post lost", check.Outbox, func(s *story) { s.fail(record.Queued, 0); s.window(record.Away, 50, 51) }},
	{"a phone that goes on from its storage", "", func(s *story) { s.restart(2) }},
	{"a phone's cursor stored ahead of its handler", check.ExactlyOnce, func(s *story) { s.events = s.events[:4]; s.restart(4) }},

	{"right ranges", "", func(s *story) {
		s.ask(record.Query{After: s.messages[0].ID, Before: s.messages[3].ID}, 2, 3)
		s.ask(record.Query{Since: s.messages[1].Time, Until: s.messages[3].Time, Descending: true}, 3, 2)
		s.ask(record.Query{Limit: 2, More: true}, 1, 2)
		s.ask(record.Query{Limit: 2, More: true, Descending: true}, 4, 3)
	}},
	{"a gap in history", check.History, func(s *story) { s.ask(record.Query{}, 1, 2, 4) }},
	{"a repeat in history", check.History, func(s *story) { s.ask(record.Query{}, 1, 2, 2, 3, 4) }},
	{"history without its start", check.History, func(s *story) { s.ask(record.Query{}, 2, 3, 4) }},
	{"a stale answer", check.History, func(s *story) { s.ask(record.Query{}, 1, 2, 3) }},
	{"an empty answer", check.History, func(s *story) { s.ask(record.Query{Descending: true}) }},
	{"a stale screenful", check.History, func(s *story) { s.ask(record.Query{Limit: 2, More: true, Descending: true}, 3, 2) }},
	{"a hidden cap", check.History, func(s *story) { s.ask(record.Query{Limit: 2, Descending: true}, 4, 3) }},
	{"a bound ignored", check.History, func(s *story) { s.ask(record.Query{After: s.messages[2].ID}, 3, 4) }},
	{"a false complete_until", check.History, func(s *story) {
		s.ask(record.Query{CompleteUntil: at(61)}, 1, 2, 3, 4)
		s.save(message(5, 0, 60, "k5"))
	}},
	{"a stale head", check.Heads, func(s *story) {
		s.Heads = []*record.Heads{{Call: call(50, record.OK), Channels: []string{"c"}, Heads: s.messages[2:3]}}
	}},
	{"expired without retention", check.Retention, func(s *story) { s.ask(record.Query{ExpiredThrough: 2}, 3, 4) }},
	{"expired too young", check.Retention, func(s *story) {
		s.ask(record.Query{ExpiredThrough: 2}, 3, 4)
		s.window(record.Retention, 0, 99).Keep = time.Minute
	}},

	{"a forced epoch", "", func(s *story) { s.fork(3); s.window(record.Forced, 3.5, 9) }},
	{"an epoch that nobody forced", check.Reset, func(s *story) { s.fork(3) }},
	{"a fork without a reset", check.Reset, func(s *story) { s.fork(); s.window(record.Forced, 3.5, 9) }},
	{"a reset too far", check.Reset, func(s *story) { s.fork(2); s.window(record.Forced, 3.5, 9) }},
	{"a second restore", "", func(s *story) { s.restoreTwice(3, 24) }},
	{"a reset to the start, from an abandoned epoch", "", func(s *story) { s.restoreTwice(0, 24) }},
	{"a reset to neither the fork nor the start", check.Reset, func(s *story) { s.restoreTwice(1, 24) }},
	{"late after a second restore", check.OnTime, func(s *story) { s.restoreTwice(3, 26) }},
	{"an unknown post that a restore saves", "", func(s *story) { s.restoreInDoubt(record.Unknown, 34.9) }},
	{"late after the restore that saved it", check.OnTime, func(s *story) { s.restoreInDoubt(record.Unknown, 35.1) }},
	{"an acknowledged post that comes only with a restore", check.OnTime, func(s *story) { s.restoreInDoubt(record.OK, 31) }},
	{"a refused post that a restore saves", check.NeverSaved, func(s *story) { s.restoreInDoubt(record.Refused, 31) }},
	{"a reused key's post in the place of the undone message", "", func(s *story) { s.restoreRival(record.KeyReused, 4) }},
	{"a refused post in that place", check.NeverSaved, func(s *story) { s.restoreRival(record.Refused, 4) }},
	{"a denied post in that place", check.NeverSaved, func(s *story) { s.restoreRival(record.Denied, 4) }},
	{"a reused key's post beside the message that survived", check.OneMessage, func(s *story) { s.restoreRival(record.KeyReused, 5) }},
	{"a reused key's post that had no rival", check.NeverSaved, func(s *story) { s.restoreInDoubt(record.KeyReused, 31) }},
	{"a reused key's post delivered before the restore", check.NeverSaved, func(s *story) {
		s.restoreRival(record.KeyReused, 4)
		s.events[5].At, s.events[6].At = at(27), at(28)
	}},
	{"a reused key's post read before the restore", check.NeverSaved, func(s *story) {
		s.restoreRival(record.KeyReused, 4)
		s.ask(record.Query{}, 1, 2, 3, 5)
		s.Queries[1].Call = call(28, record.OK)
	}},
	{"a reused key's post in an epoch that nobody forced", check.NeverSaved, func(s *story) {
		s.restoreRival(record.KeyReused, 4)
		s.Windows = slices.Delete(s.Windows, 1, 2)
	}},
	{"a reused key's post delivered ahead of its reset", check.Reset, func(s *story) {
		s.restoreRival(record.KeyReused, 4)
		s.events = slices.Insert(s.events, 5, s.events[6])
	}},
	{"a reused key's post late after the restore", check.OnTime, func(s *story) {
		s.restoreRival(record.KeyReused, 4)
		s.events[6].At = at(35.1)
	}},
	{"a stray attempt saved after a later post", check.SenderOrder, func(s *story) { s.stray() }},
	{"a post in a new epoch, after a later one in the old", check.SenderOrder, func(s *story) {
		s.fork(3)
		s.window(record.Forced, 3.5, 9)
		s.Posts[4].N = 0
	}},
	{"an undone post that another device still held", "", func(s *story) { s.stray(); s.leaveWith("q") }},
	{"an undone post that its own device had settled", check.SenderOrder, func(s *story) {
		s.stray()
		s.leaveWith("p")
		s.Posts[4].Attempts[0].Peer = "q"
	}},
	{"a held post overtaken on its own device, though another repeats the later one", check.SenderOrder, func(s *story) {
		s.stray()
		s.leaveWith("q")
		repeat := s.Posts[4].Attempts[0]
		repeat.Call, s.Posts[4].Attempts[0].Peer = call(12, record.OK), "q"
		s.Posts[4].Attempts = append(s.Posts[4].Attempts, repeat)
	}},
	{"a restore that lacks what the backup had", check.Survives, func(s *story) { s.fork(3); s.window(record.Forced, 6, 9) }},
}

func TestTheCheckerFailsWhatItShouldAndNothingElse(t *testing.T) {
	for _, tale := range tales {
		t.Run(tale.name, func(t *testing.T) {
			s := newStory()
			tale.change(s)
			report := s.check()
			if tale.broken == "" && !report.Kept() || tale.broken != "" && len(report.Broken[tale.broken]) == 0 {
				t.Errorf("want %q broken, and got:\n%v", tale.broken, report)
			}
		})
	}
}
