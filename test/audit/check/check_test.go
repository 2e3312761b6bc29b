package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/test/audit/check"
	"github.com/shardline/shardline/test/audit/record"
)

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
	{"refused, and delivered before its retry", check.NeverSaved, func(s *story) { s.retry(record.Refused, 4.5) }},
	{"a send that gets no proper answer in a stall", check.Answered, func(s *story) { s.fail(record.Broken, 0); s.window(record.Stall, 45, 55) }},
	{"a send that breaks with its peer", "", func(s *story) { s.fail(record.Broken, 0); s.window(record.Away, 45, 55) }},
	{"a channel that is not read after the last outage", check.Survives, func(s *story) {
		s.whole.Call, s.whole.CompleteUntil = call(50, record.OK), at(50)
		s.window(record.Stall, 60, 70)
	}},
	{"a phone's post that is refused under overload, and is on time even so", "", func(s *story) { s.hold(14.9) }},
	{"one that is late, whatever its app was told", check.OnTime, func(s *story) { s.hold(15.1) }},
	{"a phone refused with no overload", check.Available, func(s *story) { s.notify("k4", 4, time.Second) }},
	{"a phone refused in a stall", "", func(s *story) { s.notify("k4", 50, time.Second); s.window(record.Stall, 45, 55) }},
	{"a phone refused without a hint", check.Answered, func(s *story) { s.notify("k4", 50, 0); s.window(record.Stall, 45, 55) }},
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

	{"cancelled, yet saved", check.NeverSaved, func(s *story) { s.Posts[1].Attempts[0].Outcome = record.Cancelled }},
	{"cancelled in doubt, and saved", "", func(s *story) { s.Posts[1].Attempts[0].Outcome = record.MaybeSaved }},
	{"a gap before the newest two", "", func(s *story) { s.skim(2, 2) }},
	{"a gap that nobody asked for", check.ExactlyOnce, func(s *story) { s.skim(0, 2) }},
	{"a gap that takes one of the newest", check.ExactlyOnce, func(s *story) { s.skim(3, 2) }},
	{"a catch-up that brings more than the newest", check.Position, func(s *story) {
		s.Streams[0].Newest, s.Streams[0].After, s.events[0].Asked = 2, "start", at(3.5)
	}},
	{"a gap that is miscounted", check.ExactlyOnce, func(s *story) { s.skim(2, 1) }},

	{"a delivery skipped", check.ExactlyOnce, func(s *story) { s.events = slices.Delete(s.events, 2, 3) }},
	{"the last delivery missing", check.ExactlyOnce, func(s *story) { s.events = s.events[:4] }},
	{"a delivery repeated", check.ExactlyOnce, func(s *story) { s.events = append(s.events, s.events[4]) }},
	{"deliveries swapped", check.ExactlyOnce, func(s *story) { s.events[2], s.events[3] = s.events[3], s.events[2] }},
	{"a start past a later post", check.Position, func(s *story) {
		s.events[0].Cursors, s.events = map[string]uint64{"c": 1}, slices.Delete(s.events, 1, 2)
	}},
	{"a stalled channel placed where it stood", "", func(s *story) { s.window(record.Stall, 0, 0.5); s.placeLate(0) }},
	{"a stalled channel placed past a later post", check.Position, func(s *story) { s.window(record.Stall, 0, 0.5); s.placeLate(1) }},
	{"a channel placed where it stood before a long stall", "", func(s *story) { s.askLateAfter(record.Stall) }},
	{"a channel placed where it stood before its peer's absence", check.Position, func(s *story) { s.askLateAfter(record.Away) }},
	{"a channel placed where it stood before its peer's lapse", check.Position, func(s *story) { s.askLateAfter(record.Lapse) }},
	{"no place in a sound channel", check.Available, func(s *story) { s.placeLate(0) }},
	{"a roamer told of a stall that there was", "", func(s *story) { s.window(record.Stall, 0, 0.5); s.tellRoamerOfStall() }},
	{"a roamer told of a stall in a sound channel", check.Available, (*story).tellRoamerOfStall},
	{"a message before its channel's place", check.Position, func(s *story) { s.window(record.Stall, 0, 0.5); s.events[0].Unplaced = []string{"c"} }},
	{"just on time", "", func(s *story) { s.events[4].At = at(8.99) }},
	{"just late", check.OnTime, func(s *story) { s.events[4].At = at(9.01) }},
	{"late under one fault", check.OnTime, func(s *story) { s.events[4].At = at(12); s.window(record.Fault, 3, 11) }},
	{"held up by a stall", "", func(s *story) { s.events[4].At = at(15); s.window(record.Stall, 7, 11) }},
	{"late even after a stall", check.OnTime, func(s *story) { s.events[4].At = at(17); s.window(record.Stall, 3, 11) }},
	{"a stream whose reader wakes after its peer was killed", "", func(s *story) { s.kill("p"); s.tear(0, 20, "open") }},
	{"a stream that breaks after its peer was only frozen", check.Available, func(s *story) { s.kill("q"); s.tear(0, 20, "open") }},
	{"a stream that began after the kill, and breaks", check.Available, func(s *story) { s.kill("p"); s.tear(10.5, 20, "open") }},
	{"a stream that its peer had closed before the kill", check.Available, func(s *story) { s.kill("p"); s.tear(0, 20, "closed") }},
	{"a tail that outlives the kill, and ends later", check.Available, func(s *story) { s.kill("p"); s.tear(0, 50, "") }},
	{"a tail that ends at the kill", check.Available, func(s *story) { s.kill("p"); s.tear(0, 10.1, "") }},
	{"a stream that breaks soon after its peer's restart", check.Available, func(s *story) { s.kill("p"); s.tear(10.5, 12, "new") }},
	{"a stream that breaks in a stall", check.Available, func(s *story) { s.window(record.Stall, 10, 11); s.tear(0, 10.5, "open") }},
	{"a stream that breaks in a cut", check.Available, func(s *story) { s.cut(33); s.tear(0, 34, "open") }},
	{"a message that was not yet due at the kill", "", func(s *story) { s.owe(5.1, 15.9) }},
	{"a message that was due before the kill", check.OnTime, func(s *story) { s.owe(4.9, 11) }},
	{"a message that the kill lost", check.ExactlyOnce, func(s *story) { s.owe(5.1, 11); s.events = s.events[:7] }},
	{"held up with its sender", "", func(s *story) { s.loseSender(record.Away, 30) }},
	{"late, and acknowledged before its sender left", check.OnTime, func(s *story) { s.loseSender(record.Away, 4.1) }},
	{"late, and acknowledged before its sender's grant lapsed", check.OnTime, func(s *story) { s.loseSender(record.Lapse, 4.1) }},
	{"late, and read by another while its sender was away", check.OnTime, func(s *story) {
		s.loseSender(record.Away, 30)
		s.ask(record.Query{}, 1, 2, 3, 4)
		s.Queries[1].Call = call(10, record.OK)
	}},
	{"late, and saved by an attempt that ended unknown", check.OnTime, func(s *story) {
		s.retry(record.Unknown, 12)
		s.window(record.Stall, 3, 4.1)
		s.events[4].At = at(16)
	}},
	{"late, and sent while its subscriber waited to be ready", check.OnTime, func(s *story) {
		for _, e := range s.events {
			e.At = at(9.5)
		}
		s.Streams[0].After = "start"
		s.save(message(5, 0, 20, "k5"))
	}},
	{"expired on a subscriber that should have had it", check.OnTime, func(s *story) { s.skip(13) }},
	{"expired on a subscriber that was away", "", func(s *story) { s.skip(13); s.window(record.Away, 7.5, 12) }},
	{"an expiry that takes a subscriber back", check.ExactlyOnce, func(s *story) {
		s.window(record.Retention, 0, 99).Keep = 8 * time.Second
		s.window(record.Away, 8.5, 20)
		s.events = append(s.events, &record.Event{Kind: record.EventExpired, At: at(20), Channel: "c", Seq: 3},
			&record.Event{Kind: record.EventMessage, At: at(20), Message: &s.messages[3]})
	}},
	{"the last message missing, which was read and never acknowledged", check.ExactlyOnce, func(s *story) {
		s.window(record.Away, 4, 5).Peers = []string{"q"}
		s.Posts[3].Attempts[0].Peer, s.Posts[3].Attempts[0].Outcome, s.events = "q", record.Queued, s.events[:4]
		s.ask(record.Query{}, 1, 2, 3, 4)
	}},
	{"events of a stream that the record does not name", check.Evidence, func(s *story) {
		s.events = append(s.events, &record.Event{Stream: "other", Kind: record.EventReady})
	}},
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
		s.tell(22, record.EventStatus, "stale")
		s.tell(31, record.EventStatus, "connected")
	}},
	{"an outage that is told, and then passes for quiet", check.Status, func(s *story) {
		s.window(record.Stall, 20, 40).Silent = true
		s.tell(22, record.EventStatus, "stale")
		s.tell(26, record.EventStatus, "connected")
	}},
	{"a subscriber that is told of an outage for ever", check.Status, func(s *story) { s.tell(10, record.EventStatus, "stale") }},
	{"an outage that only an earlier connection was told of", check.Status, func(s *story) {
		s.tell(9, record.EventStatus, "stale")
		s.kill("p")
		s.tear(0, 10.1, "open")
		s.window(record.Stall, 20, 30).Silent = true
		s.tell(31, record.EventStatus, "connected")
	}},

	{"back from a cut just in time", "", func(s *story) { s.cut(33.29) }},
	{"back from a cut too late", check.Back, func(s *story) { s.cut(33.31) }},
	{"a send that ends in time during a cut", "", func(s *story) { s.cut(33); s.giveUp(37) }},
	{"a send that ends late during a cut", check.Answered, func(s *story) { s.cut(33); s.giveUp(39) }},
	{"a send that ends late on a frozen peer", "", func(s *story) { s.window(record.Away, 20, 30); s.giveUp(39) }},
	{"a send that ends late after its peer has woken", check.Answered, func(s *story) { s.window(record.Away, 20, 30); s.giveUp(43.1) }},
	{"a send that was overdue before its peer froze", check.Answered, func(s *story) { s.window(record.Away, 38.5, 40); s.giveUp(41) }},
	{"a send that ends late during a cut whose end is not timed", check.Answered, func(s *story) {
		s.cut(33)
		s.Windows[0].Back = 0
		s.giveUp(39)
	}},
	{"a read that is answered after half a minute", check.Answered, func(s *story) { s.whole.Ended = at(130) }},
	{"heads that come after half a minute", check.Answered, func(s *story) {
		s.Heads = []*record.Heads{{Call: call(50, record.OK), Channels: []string{"c"}, Heads: s.messages[3:]}}
		s.Heads[0].Ended = at(80)
	}},
	{"a subscription that is ready after half a minute", check.Answered, func(s *story) { s.events[0].Asked = at(-30) }},

	{"denied in a lapse", "", func(s *story) { s.lapse("p"); s.fail(record.Denied, 0) }},
	{"denied in another peer's lapse", check.Available, func(s *story) { s.lapse("q"); s.fail(record.Denied, 0) }},
	{"a post in a lapse", check.Access, func(s *story) { s.lapse("q"); s.saveThrough("q") }},
	{"a delivery in a lapse", check.Access, func(s *story) { s.lapse("p"); s.saveThrough("q") }},
	{"a read in a lapse", check.Access, func(s *story) { s.lapse("p"); s.ask(record.Query{}, 1, 2, 3, 4) }},
	{"a lapse that is not told", check.Access, func(s *story) { s.window(record.Lapse, 40, 60) }},
	{"a denial that waited for a reader that dozes", "", func(s *story) { s.lapse("p"); s.denyRoamerLate(true) }},
	{"the same without a lapse", check.Available, func(s *story) { s.denyRoamerLate(true) }},
	{"the same for a reader that does not doze", check.Available, func(s *story) { s.lapse("p"); s.denyRoamerLate(false) }},
	{"the same on a connection that had outlasted the lapse", check.Available, func(s *story) { s.lapse("p"); s.denyRoamerAfterAPost() }},
	{"a channel denied without a lapse", check.Available, func(s *story) { s.tell(40, record.EventDenied, "") }},
	{"a subscription ended by a lapse that it must outlast", check.Available, func(s *story) {
		s.tell(39, record.EventStatus, "connecting")
		s.lapse("p")
		s.Windows[0].Silent = true
		s.tell(61, record.EventStatus, "connected")
	}},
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
	{"a complete_until in the future", check.History, func(s *story) { s.whole.CompleteUntil = at(102) }},
	{"another channel's message with the same ID", check.History, func(s *story) {
		s.ask(record.Query{}, 1, 2, 3, 4)
		s.Queries[1].Messages[3].Channel = "other"
	}},
	{"an answer cut short", "", func(s *story) { s.ask(record.Query{}, 1, 2); s.cutShort() }},
	{"an answer cut short, without its start", check.History, func(s *story) { s.ask(record.Query{}, 2, 3); s.cutShort() }},
	{"a screenful cut short, without the newest", check.History, func(s *story) { s.ask(record.Query{Descending: true}, 3, 2); s.cutShort() }},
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
	{"a loss of 7, and a reset to the fork", "", func(s *story) { s.loseAfter12(7, 12) }},
	{"a loss of 7, and a reset past the fork", check.Reset, func(s *story) { s.loseAfter12(7, 11) }},
	{"a loss of 8, and a reset twice as far", "", func(s *story) { s.loseAfter12(8, 4) }},
	{"a loss of 8, and a reset further still", check.Reset, func(s *story) { s.loseAfter12(8, 3) }},
	{"a connected reader's reset to the start", check.Reset, func(s *story) { s.loseAfter12(8, 0) }},
	{"a restore long after its backup", "", func(s *story) { s.restoreLater(62) }},
	{"a stale answer between a backup and its restore", check.History, func(s *story) {
		s.restoreLater(62)
		s.ask(record.Query{}, 1, 2, 3)
	}},
	{"a stale head between a backup and its restore", check.Heads, func(s *story) {
		s.restoreLater(62)
		s.Heads = []*record.Heads{{Call: call(50, record.OK), Channels: []string{"c"}, Heads: s.messages[2:3]}}
	}},
	{"a reset between a backup and its restore", check.Reset, func(s *story) { s.restoreLater(62); s.events[5].At = at(50) }},
	{"an epoch begun between a backup and its restore", check.Reset, func(s *story) {
		s.restoreLater(58)
		s.events[6].At = at(61)
	}},
	{"a second restore", "", func(s *story) { s.restoreTwice(3, 24) }},
	{"a reset to the start, from an abandoned epoch", "", func(s *story) { s.restoreTwice(0, 24) }},
	{"a tail's reset to the start, with no abandoned epoch", check.Reset, func(s *story) {
		s.Streams[0].Tail = true
		s.fork(0)
		s.window(record.Forced, 3.5, 9)
	}},
	{"a reset to neither the fork nor the start", check.Reset, func(s *story) { s.restoreTwice(1, 24) }},
	{"late after a second restore", check.OnTime, func(s *story) { s.restoreTwice(3, 26) }},
	{"an unknown post that a restore saves", "", func(s *story) { s.restoreInDoubt(record.Unknown, 34.9) }},
	{"late after the restore that saved it", check.OnTime, func(s *story) { s.restoreInDoubt(record.Unknown, 35.1) }},
	{"an acknowledged post that comes only with a restore", check.OnTime, func(s *story) { s.restoreInDoubt(record.OK, 31) }},
	{"a refused post that a restore saves", check.NeverSaved, func(s *story) { s.restoreInDoubt(record.Refused, 31) }},
	{"an unknown post that a restore postpones", "", func(s *story) { s.restorePostponed(record.Unknown, 29.5, 34.9) }},
	{"late after the restore that postponed it", check.OnTime, func(s *story) { s.restorePostponed(record.Unknown, 29.5, 35.1) }},
	{"a post postponed past the restore's outage", check.OnTime, func(s *story) { s.restorePostponed(record.Unknown, 30.5, 31) }},
	{"a refused post that a restore postpones", check.NeverSaved, func(s *story) { s.restorePostponed(record.Refused, 29.5, 31) }},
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
	{"recovered posts behind their sender's later one", "", func(s *story) { s.recoverBoth() }},
	{"a recovered post that its sender retries", "", func(s *story) {
		s.recoverBoth()
		s.alsoTry(3, "p", call(30, record.OK))
		s.Posts[3].Attempts[1].ID, s.Posts[3].Attempts[1].Seq = s.messages[6].ID, 5
	}},
	{"a recovered post that nobody had seen", "", func(s *story) { s.recoverBoth(); s.hideFourth() }},
	{"a post that a force postpones", "", func(s *story) { s.postponeFourth() }},
	{"a recovery that leaves a post out", check.Survives, func(s *story) { s.strand(); s.bringBack(3, 20.1) }},
	{"a recovery that leaves out a post which was read and not acknowledged", check.Survives, func(s *story) {
		s.strand()
		s.bringBack(3, 20.1)
		s.loseFourthAck()
	}},
	{"one that leaves out a post which nobody had seen", "", func(s *story) { s.strand(); s.bringBack(3, 20.1); s.hideFourth() }},
	{"a recovery that has nothing to save", check.Evidence, func(s *story) { s.window(record.Recovery, 20, 21).Channels = []string{"c"} }},
	{"a returned post without its mark, and with no later post", check.Displaced, func(s *story) {
		s.recoverBoth(firstID(""))
		s.Posts[4].Lane = "another"
	}},
	{"a post that returns unmarked because its sender had no ack", "", func(s *story) {
		s.recoverBoth(firstID(""))
		s.Posts[4].Lane = "another"
		s.loseFourthAck()
		s.alsoTry(3, "p", call(20.2, record.OK))
		s.Posts[3].Attempts[1].ID, s.Posts[3].Attempts[1].Seq, s.Posts[3].Attempts[1].SavedBy = s.messages[6].ID, 5, []string{"a", "b"}
	}},
	{"a first ID with the right time and another seq", check.Displaced, func(s *story) { s.recoverBoth(firstID(message(9, 0, 4, "").ID)) }},
	{"a returned post without its mark", check.SenderOrder, func(s *story) { s.recoverBoth(firstID("")) }},
	{"the same, behind another device's later one", check.SenderOrder, func(s *story) {
		s.recoverBoth(firstID(""))
		s.Posts[4].Attempts[0].Peer = "q"
	}},
	{"a post that was not stranded, behind a later one", check.SenderOrder, func(s *story) { s.recoverBoth(); s.Posts[0].N, s.Posts[1].N = 1, 0 }},
	{"one recovery's posts in the wrong order", check.SenderOrder, func(s *story) { s.strand(); s.bringBack(4, 20.1); s.bringBack(3, 20.2) }},
	{"a first ID that sorts after a later post", check.SenderOrder, func(s *story) {
		s.recoverBoth(firstID(message(4, 0, 10.5, "").ID))
		s.hideFourth()
	}},
	{"a postponed post behind a later one", check.SenderOrder, func(s *story) { s.postponeFourth(); s.Posts[2].N, s.Posts[3].N = 3, 2 }},
	{"a post that is recovered twice", check.OneMessage, func(s *story) { s.recoverBoth(); s.bringBack(4, 20.3) }},
	{"the same, the second time without its mark", check.OneMessage, func(s *story) { s.recoverBoth(); s.bringBack(4, 20.3, firstID("")) }},
	{"a recovery of a post that had survived", check.OneMessage, func(s *story) { s.recoverBoth(); s.bringBack(2, 20.3) }},
	{"two posts with one first ID", check.OneMessage, func(s *story) { s.recoverBoth(firstID(s.messages[2].ID)) }},
	{"a first ID that is a kept message's own", check.OneMessage, func(s *story) { s.recoverBoth(firstID(s.messages[1].ID)) }},
	{"a mark that only some readers get", check.OneMessage, func(s *story) { s.recoverBoth(); s.whole.Messages[4].FirstID = "" }},
	{"a first ID that the post never had", check.Displaced, func(s *story) { s.recoverBoth(firstID(message(4, 0, 4.5, "").ID)) }},
	{"a first ID that is no ID", check.Displaced, func(s *story) { s.recoverBoth(firstID("nonsense")) }},
	{"a mark without any force", check.Displaced, func(s *story) { s.mark("k4", message(4, 0, 3.9, "").ID) }},
	{"a mark on a post from after the force", check.Displaced, func(s *story) { s.recoverBoth(); s.mark("k5", message(5, 0, 9.9, "").ID) }},
	{"the same, while the recovery runs", check.Displaced, func(s *story) {
		s.recoverBoth()
		s.save(message(6, 1, 20.5, "k6"))
		s.mark("k6", message(6, 0, 20.4, "").ID)
	}},
	{"the same, while the force runs", check.Displaced, func(s *story) {
		s.postponeFourth()
		s.save(message(5, 1, 8.9, "k6"))
		s.mark("k6", message(5, 0, 8.85, "").ID)
	}},
	{"a marked post that returns without a recovery", check.Displaced, func(s *story) { s.strand(); s.bringBack(3, 15); s.bringBack(4, 20.1) }},
	{"a recovered post that is delivered late", check.OnTime, func(s *story) { s.recoverBoth(); s.events[len(s.events)-1].At = at(26.5) }},
	{"a rollback, and its reset", "", func(s *story) { s.rollBack(3) }},
	{"a rollback with no reset", check.Reset, func(s *story) { s.rollBack() }},
	{"a lost message again after its reset", check.Reset, func(s *story) {
		s.rollBack(3, 3)
		s.events = slices.Insert(s.events, 6, s.events[4])
	}},
	{"a lost message behind a new one, until the next reset", check.Reset, func(s *story) {
		lost := message(5, 0, 5, "lost")
		s.save(lost)
		s.events = s.events[:5]
		s.rollBack(3)
		s.events = append(s.events, &record.Event{Kind: record.EventMessage, At: at(10.3), Message: &lost},
			&record.Event{Kind: record.EventReset, At: at(11), Channel: "c", Seq: 4})
	}},
	{"a rollback whose reset goes too far", check.Reset, func(s *story) { s.rollBack(2) }},
	{"a rollback whose new message is skipped", check.ExactlyOnce, func(s *story) { s.rollBack(3); s.events = s.events[:6] }},
	{"a rollback whose new message is late", check.OnTime, func(s *story) { s.rollBack(3); s.events[6].At = at(15.1) }},
	{"a lost message read after a rollback", check.History, func(s *story) { s.rollBack(3); s.ask(record.Query{}, 1, 2, 3, 4) }},
	{"a query after a lost message, and its reset", "", func(s *story) {
		s.rollBack(3)
		s.ask(record.Query{After: s.messages[3].ID, ResetTo: new(uint64(3))}, 5)
	}},
	{"a query after a lost message, with no reset", check.Reset, func(s *story) { s.rollBack(3); s.ask(record.Query{After: s.messages[3].ID}, 5) }},
	{"a query that is reset after a kept message", check.Reset, func(s *story) {
		s.rollBack(3)
		s.ask(record.Query{After: s.messages[2].ID, ResetTo: new(uint64(3))}, 5)
	}},
	{"a query whose reset takes back a kept message", check.Reset, func(s *story) {
		s.rollBack(3)
		s.ask(record.Query{After: s.messages[3].ID, ResetTo: new(uint64(2))}, 3, 5)
	}},
	{"a query whose reset goes back to the start, since an ID proves nothing", "", func(s *story) {
		s.rollBack(3)
		s.ask(record.Query{After: s.messages[3].ID, ResetTo: new(uint64(0))}, 1, 2, 3, 5)
	}},
	{"a query that is cut short, after a reset that goes too far", check.Reset, func(s *story) {
		s.rollBack(3)
		s.ask(record.Query{After: s.messages[3].ID, ResetTo: new(uint64(2))}, 3)
		s.cutShort()
	}},
	{"a query whose reset skips a new message", check.Reset, func(s *story) {
		s.rollBack(3)
		s.ask(record.Query{After: s.messages[3].ID, ResetTo: new(uint64(4))})
	}},
	{"a query from an epoch that the backup never had, reset to the start", "", func(s *story) {
		s.restoreTwice(3, 22)
		s.ask(record.Query{After: s.messages[4].ID, ResetTo: new(uint64(0))}, 1, 2, 3, 4, 6)
	}},
	{"a query from an epoch that the backup never had, reset halfway", check.Reset, func(s *story) {
		s.restoreTwice(3, 22)
		s.ask(record.Query{After: s.messages[4].ID, ResetTo: new(uint64(1))}, 2, 3, 4, 6)
	}},
	{"a query after another channel's lost ID, and its reset", "", func(s *story) { s.askAfterAnotherChannel(3, 5) }},
	{"a query after another channel's ID, whose reset takes back a kept message", check.Reset, func(s *story) { s.askAfterAnotherChannel(2, 3, 5) }},
	{"a query after another channel's ID, whose reset skips a new message", check.Reset, func(s *story) { s.askAfterAnotherChannel(4) }},
	{"a query after a forced shard's lost ID, and a reset that drops nothing", "", func(s *story) { s.askAfterAForcedShard(9, 3, 4) }},
	{"the same, but the reset takes back the last message before the ID", check.Reset, func(s *story) { s.askAfterAForcedShard(9, 2, 3, 4) }},
	{"the same, but the reset skips a message", check.Reset, func(s *story) { s.askAfterAForcedShard(9, 4) }},
	{"the same, but only a later force loses the ID", check.Reset, func(s *story) { s.askAfterAForcedShard(80, 3, 4) }},
	{"a query that is reset on a sound network", check.Reset, func(s *story) { s.ask(record.Query{After: s.messages[2].ID, ResetTo: new(uint64(3))}, 4) }},
	{"a rollback that loses more than it must", check.Survives, func(s *story) { s.rollBack(3); s.Windows[0].From = at(5) }},
	{"a rollback that reaches nobody", check.Evidence, func(s *story) { s.window(record.Forced, 50, 60).SameEpoch = true }},
	{"a repeated force that keeps what the first had acknowledged", "", func(s *story) { s.forceTwice(5) }},
	{"a repeated force that loses what the first had acknowledged", check.Survives, func(s *story) { s.forceTwice(4, 3) }},
	{"a force that loses the last post", "", func(s *story) { s.fork(3); s.window(record.Forced, 3.5, 9) }},
	{"a stranded post that is never recovered", check.Survives, func(s *story) { s.fork(3); s.window(record.Forced, 3.5, 9).Returned = true }},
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

// skim has a gap take the place of the first two messages.
func (s *story) skim(newest int, skipped uint64) {
	s.Streams[0].Newest = newest
	s.events = slices.Replace(s.events, 1, 3, &record.Event{Kind: record.EventGap, At: at(3.1), Channel: "c", Seq: 2, Skipped: skipped})
}
