package check_test

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/audit/check"
	"github.com/shardline/shardline/test/audit/record"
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

// loseAfter12 has a force keep 12 messages and lose some more, and then resets the stream.
func (s *story) loseAfter12(lost, reset uint64) {
	for seq := uint64(5); seq <= 12+lost; seq++ {
		s.save(message(seq, 0, float64(seq), fmt.Sprint("k", seq)))
	}
	s.window(record.Forced, 12.5, 30)
	s.window(record.Stall, 25, 30)
	s.events = append(s.events, &record.Event{Kind: record.EventReset, At: at(30), Channel: "c", Seq: reset})
	s.save(message(13, 1, 31, "new"))
	last := s.events[len(s.events)-1]
	s.events = s.events[:len(s.events)-1]
	for i := reset; i < 12; i++ {
		s.events = append(s.events, &record.Event{Kind: record.EventMessage, At: at(30.1), Message: &s.messages[i]})
	}
	s.events = append(s.events, last)
}

// forceTwice has a force's epoch acknowledge seq 4 before it is cut short. Its repeat saves a seq, after any resets.
func (s *story) forceTwice(seq uint64, resets ...uint64) {
	s.fork(3)
	s.window(record.Stall, 6, 12)
	s.window(record.Forced, 3.5, 12)
	s.window(record.Forced, 3.5, 12.1).Repeat = true
	for _, to := range resets {
		s.events = append(s.events, &record.Event{Kind: record.EventReset, At: at(13), Channel: "c", Seq: to})
	}
	s.save(message(seq, 2, 14, "k6"))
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
	s.restorePostponed(outcome, 10, seconds)
}

// restorePostponed is restoreInDoubt, with the time that the restore gives the post.
func (s *story) restorePostponed(outcome record.Outcome, stamped, seconds float64) {
	s.save(message(5, 1, stamped, "k5"))
	attempt := &s.Posts[4].Attempts[0]
	attempt.Began, attempt.Ended = attempt.Began-at(stamped)+at(10), attempt.Ended-at(stamped)+at(10)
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

// kill has a peer away from second 10 to 11, and killed with the link "open" still open.
func (s *story) kill(peer string) {
	s.window(record.Away, 10, 11)
	killed := s.window(record.Killed, 10, 10.1)
	killed.Peers, killed.Links = []string{peer}, []string{"open"}
}

// tear breaks the subscriber's connection over a link, and has it connect again.
func (s *story) tear(began, noticed float64, link string) {
	broken := record.Call{Peer: "p", Began: at(began), Ended: at(noticed), Outcome: record.Broken}
	s.events = append(s.events, &record.Event{Kind: record.EventClosed, At: at(noticed), Call: &broken, Link: link},
		&record.Event{Kind: record.EventReady, Asked: at(noticed), At: at(noticed), Peer: "p"})
}

// owe has a fifth post sent before a kill, and delivered on the next connection.
func (s *story) owe(sent, delivered float64) {
	s.kill("p")
	s.tear(0, 10.1, "open")
	s.save(message(5, 0, sent, "k5"))
	s.Posts[4].Attempts[0].Peer, s.events[7].At = "q", at(delivered)
}

// loseSender has the sender of the fourth post away from second 5.5 to 30, and the post delivered at 34.
func (s *story) loseSender(kind record.WindowKind, acked float64) {
	s.window(kind, 5.5, 30).Peers = []string{"q"}
	attempt := &s.Posts[3].Attempts[0]
	attempt.Peer, attempt.Ended, s.events[4].At = "q", at(acked), at(34)
}

// retry has an attempt at the fourth post come before the one that is acknowledged at the given time.
func (s *story) retry(first record.Outcome, again float64) {
	post := s.Posts[3]
	failed := record.Attempt{Call: call(4, first)}
	failed.Hint, post.Flood, post.Attempts[0].Call = time.Second, true, call(again, record.OK)
	post.Attempts = slices.Insert(post.Attempts, 0, failed)
}

// hold has a phone begin a fifth post at second 10, in an overload. It is refused until shortly before its delivery.
func (s *story) hold(delivered float64) {
	s.save(message(5, 0, delivered-0.5, "k5"))
	attempt := &s.Posts[4].Attempts[0]
	attempt.Patient, attempt.Began, attempt.Ended, s.events[5].At = true, at(10), at(delivered), at(delivered)
	s.notify("k5", 11, 3*time.Second)
	s.window(record.Overload, 9, 40)
}

func (s *story) notify(key string, seconds float64, hint time.Duration) {
	s.Notices = append(s.Notices, &record.Notice{Peer: "p", Channel: "c", Key: key, At: at(seconds), Hint: hint})
}

// rollBack has hosts go back to second 3.5 in an outage at 6, and give seq 4 to another message, after any resets.
func (s *story) rollBack(resets ...uint64) {
	s.window(record.Forced, 3.5, 9).SameEpoch = true
	s.window(record.Stall, 6, 9)
	for _, seq := range resets {
		s.events = append(s.events, &record.Event{Kind: record.EventReset, At: at(9), Channel: "c", Seq: seq})
	}
	s.save(message(4, 0, 10, "k5"))
}

// askAfterAnotherChannel has a query after an ID of second 5, which a rollback has lost, be reset to a seq.
func (s *story) askAfterAnotherChannel(reset uint64, seqs ...int) {
	s.rollBack(3)
	s.ask(record.Query{After: message(9, 0, 5, "").ID, ResetTo: &reset}, seqs...)
}

// askAfterAForcedShard has a query after another channel's ID of second 3.05 be reset to a seq. Only that
// channel is forced, at each of two times, and the second force undoes the ID.
func (s *story) askAfterAForcedShard(undoneAt float64, reset uint64, seqs ...int) {
	other := []record.Message{message(1, 0, 0.5, "kept"), message(2, 1, 3.05, "undone"), message(2, 2, undoneAt+1, "new")}
	for backedUp, began := range map[float64]float64{1: 2, 2.5: undoneAt} {
		s.window(record.Forced, backedUp, began).Channels = []string{"other"}
		s.window(record.Stall, began-1, began).Channels = []string{"other"}
	}
	for i := range other {
		m := &other[i]
		m.Channel = "other"
		attempt := record.Attempt{Call: call(m.Time.Sub(zero).Seconds(), record.OK), ID: m.ID, Seq: m.Seq, SavedBy: []string{"a", "b"}}
		s.Posts = append(s.Posts, &record.Post{User: "u", Channel: m.Channel, Key: m.Key, Digest: "d", Attempts: []record.Attempt{attempt}})
	}
	s.Queries = append(s.Queries, &record.Query{Call: call(100, record.OK), Channel: "other", CompleteUntil: at(100), Messages: []record.Message{other[0], other[2]}})
	s.ask(record.Query{After: other[1].ID, ResetTo: &reset}, seqs...)
}

// restoreLater has a backup of second 3.5 restored in an outage from second 59 to 60. The new epoch's
// first post is sent at the given time.
func (s *story) restoreLater(sent float64) {
	s.window(record.Forced, 3.5, 60)
	s.window(record.Stall, 59, 60)
	s.events = append(s.events, &record.Event{Kind: record.EventReset, At: at(61), Channel: "c", Seq: 3})
	s.save(message(4, 1, sent, "k5"))
}

// cutShort makes the last query's answer end early, in a stall.
func (s *story) cutShort() {
	s.window(record.Stall, 45, 55)
	s.Queries[len(s.Queries)-1].Outcome = record.Broken
}

// skip has the subscriber told that its last two messages have expired, in place of getting them.
func (s *story) skip(seconds float64) {
	s.window(record.Retention, 0, 99).Keep = 8 * time.Second
	s.events = append(s.events[:3], &record.Event{Kind: record.EventExpired, At: at(seconds), Channel: "c", Seq: 4})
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

// strand has a force miss the last two posts, and save a later one. From second 20 to 21 a recovery runs.
func (s *story) strand() {
	s.events = append(s.events, &record.Event{Kind: record.EventReset, At: at(9), Channel: "c", Seq: 2})
	s.window(record.Forced, 2.5, 9).Returned = true
	s.window(record.Stall, 4, 9)
	s.save(message(3, 1, 10, "k5"))
	s.window(record.Recovery, 20, 21)
}

// bringBack adds the post that was message n to the new epoch, at some second. It has that message's ID as its first.
func (s *story) bringBack(n int, seconds float64, changes ...func(*record.Message)) {
	m := message(uint64(len(s.whole.Messages)+1), 1, seconds, s.messages[n-1].Key)
	m.FirstID = s.messages[n-1].ID
	for _, change := range changes {
		change(&m)
	}
	s.save(m)
	s.Posts = s.Posts[:len(s.Posts)-1]
}

// recoverBoth strands two posts and brings them back, with some changes to the second.
func (s *story) recoverBoth(changes ...func(*record.Message)) {
	s.strand()
	s.bringBack(3, 20.1)
	s.bringBack(4, 20.2, changes...)
}

func firstID(id string) func(*record.Message) { return func(m *record.Message) { m.FirstID = id } }

func (s *story) loseFourthAck() {
	s.Posts[3].Attempts[0] = record.Attempt{Call: call(4, record.Unknown)}
	s.Posts[3].Attempts[0].Hint = time.Second
}

// hideFourth has nobody see the fourth post before the force: its sender gave up, and the subscriber had yet to get it.
func (s *story) hideFourth() {
	s.loseFourthAck()
	s.events = slices.Delete(s.events, 4, 5)
}

// postponeFourth has a force save the last post of its survivor's log at its own time.
func (s *story) postponeFourth() {
	s.events = append(s.events, &record.Event{Kind: record.EventReset, At: at(8), Channel: "c", Seq: 3})
	s.window(record.Forced, 3.5, 9).Returned = true
	s.window(record.Stall, 7, 9)
	s.whole.Messages = s.whole.Messages[:3]
	s.bringBack(4, 8.5)
}

// mark gives a message a first ID, wherever it was read.
func (s *story) mark(key, first string) {
	s.whole.Messages[slices.IndexFunc(s.whole.Messages, func(m record.Message) bool { return m.Key == key })].FirstID = first
	for _, e := range s.events {
		if e.Message != nil && e.Message.Key == key {
			e.Message.FirstID = first
		}
	}
}

// alsoTry adds a device's attempt at a post.
func (s *story) alsoTry(post int, peer string, made record.Call) {
	attempt := s.Posts[post].Attempts[0]
	attempt.Call = made
	attempt.Peer, attempt.Hint = peer, time.Second
	s.Posts[post].Attempts = append(s.Posts[post].Attempts, attempt)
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
	for _, e := range append(s.events, &record.Event{Kind: record.EventEnd, Due: at(100)}) {
		e.Stream = cmp.Or(e.Stream, "s")
		s.Add(record.Entry{Event: e})
	}
	return check.Check(&s.Record, 0)
}

// placeLate has the stream become ready without a cursor, and then resume after a seq.
func (s *story) placeLate(seq uint64) {
	s.events[0].Unplaced = []string{"c"}
	s.events = slices.Replace(s.events, 1, 1+int(seq), &record.Event{Kind: record.EventResumed, At: at(1.1), Channel: "c", Seq: seq})
}

// askLateAfter has a roamer ask for "now" at second 50, in a stall and at the end of a window from second 10.
// It is placed before the fourth message.
func (s *story) askLateAfter(kind record.WindowKind) {
	s.window(kind, 10, 49)
	s.window(record.Stall, 49, 51)
	s.Streams = append(s.Streams, &record.Stream{Name: "roamer", Channels: []string{"c"}})
	for _, e := range []*record.Event{
		{Kind: record.EventReady, Asked: at(50), At: at(50.1), Peer: "q", Unplaced: []string{"c"}},
		{Kind: record.EventResumed, At: at(52), Channel: "c", Seq: 3},
		{Kind: record.EventMessage, At: at(52), Message: &s.messages[3]},
		{Kind: record.EventEnd, Due: at(100)},
	} {
		e.Stream = "roamer"
		s.Add(record.Entry{Event: e})
	}
}

// tellRoamerOfStall adds a stream that is not steady, and whose channel has a place and is said to be stalled.
func (s *story) tellRoamerOfStall() {
	stalled := &record.Event{Kind: record.EventStalled, At: at(0.2), Channel: "c"}
	s.addRoamer(false, slices.Insert(slices.Clone(s.events), 1, stalled))
}

// denyRoamerLate has a second subscriber read a denial at second 70.
func (s *story) denyRoamerLate(dozes bool) {
	events := slices.DeleteFunc(slices.Clone(s.events), func(e *record.Event) bool { return e.Kind == record.EventDenied })
	s.addRoamer(dozes, append(events, &record.Event{Kind: record.EventDenied, At: at(70), Channel: "c"}))
}

// denyRoamerAfterAPost has the reader that dozes get a post of second 68 before its denial.
func (s *story) denyRoamerAfterAPost() {
	s.save(message(5, 0, 68, "k5"))
	s.denyRoamerLate(true)
}

func (s *story) addRoamer(dozes bool, events []*record.Event) {
	s.Streams = append(s.Streams, &record.Stream{Name: "roamer", Channels: []string{"c"}, Dozes: dozes})
	for _, e := range append(events, &record.Event{Kind: record.EventEnd, Due: at(100)}) {
		own := *e
		own.Stream = "roamer"
		s.Add(record.Entry{Event: &own})
	}
}
