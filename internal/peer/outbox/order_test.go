package outbox

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

func contentOfWrite(name, value string) *wire.Content {
	return keyed.Write{Name: name, Value: []byte(value)}.Content("c", value)
}

func newWritingRig() *rig {
	r := newRig(0, true)
	r.Salts = chain.NewSalts(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	return r
}

// write returns where the outcome will be.
func (r *rig) write(value string) **wire.Ack {
	outcome := new(*wire.Ack)
	r.Add(r.now, &Send{Content: contentOfWrite("mood", value), Done: func(ack *wire.Ack) { *outcome = ack }})
	return outcome
}

// entryHome is a home with one entry.
type entryHome struct {
	salts map[string][]byte
	value string
}

func (h *entryHome) answer(send *wire.Content, order *wire.WriteOrder) *wire.Ack {
	if salt, used := h.salts[send.Key]; used {
		return &wire.Ack{Ordered: true, Repeat: !bytes.Equal(salt, send.Salt)}
	}
	for _, later := range order.Later {
		if salt, used := h.salts[later.Key]; used && slices.ContainsFunc(later.Salts, func(s []byte) bool { return bytes.Equal(s, salt) }) {
			return &wire.Ack{Ordered: true, Overtaken: true}
		}
	}
	if order.More {
		return &wire.Ack{Problem: &wire.Problem{Code: wire.Code_CODE_OUT_OF_ORDER}}
	}
	write, _ := keyed.Parse(send.Key, send.Payload)
	h.salts[send.Key], h.value = send.Salt, string(write.Value)
	return &wire.Ack{Ordered: true}
}

// newRun returns an outbox that does not know its user yet.
func newRun(earlier []Note) *Outbox {
	o := new(Outbox)
	o.KeepOrder(earlier, func() {})
	return o
}

// The write "old" was saved by an earlier run. Its repeats must never count as later writes.
func TestEveryInterleavingOfWritesAndRepeatsKeepsTheLatest(t *testing.T) {
	type call struct {
		value   string
		arrives bool
		code    wire.Code
	}
	var calls []call
	for _, value := range []string{"a", "b", "c", "old"} {
		calls = append(calls, call{value, true, 0}, call{value, true, wire.Code_CODE_UNKNOWN}, call{value, false, wire.Code_CODE_UNKNOWN}, call{value, false, wire.Code_CODE_OVERLOADED})
	}
	play := func(sequence []call, restarts bool) {
		run, home := newRun(nil), &entryHome{map[string][]byte{contentOfWrite("mood", "old").Key: nil}, "old"}
		byFirstCall, latest := []string{"old"}, 0
		var notes []Note
		for i, c := range sequence {
			if restarts {
				taken, all := run.TakeNotes(i == 3)
				if notes = append(notes, taken...); all {
					notes = taken
				}
				run = newRun(notes)
			}
			order := &run.order
			if !slices.Contains(byFirstCall, c.value) {
				byFirstCall = append(byFirstCall, c.value)
			}
			send, ack := contentOfWrite("mood", c.value), &wire.Ack{Overtaken: true}
			send.Salt = []byte{byte(i)}
			made := order.begin(send)
			if order.setUser("ada"); !made.overtaken() {
				if made.noteSalt(send.Salt); c.arrives {
					ack = home.answer(send, made.order())
				}
				if c.code != 0 {
					ack = &wire.Ack{Problem: &wire.Problem{Code: c.code}}
				}
			}
			if order.end(made, ack); c.arrives || ack.Problem == nil {
				latest = max(latest, slices.Index(byFirstCall, c.value))
			}
			if want := byFirstCall[latest]; home.value != want || ack.Problem == nil && !c.arrives && want == c.value {
				t.Fatalf("after %v (restarts: %v) the entry has %q, and should have %q", sequence[:i+1], restarts, home.value, want)
			}
		}
	}
	var extend func(sequence []call, named int)
	extend = func(sequence []call, named int) {
		if len(sequence) == 4 {
			play(sequence, true)
		} else if len(sequence) == 5 {
			play(sequence, false)
			return
		}
		for _, c := range calls {
			// Sequences that differ only in their names are one.
			if place := int(c.value[0]-'a') + 1; c.value == "old" {
				extend(append(sequence, c), named)
			} else if place <= named+1 {
				extend(append(sequence, c), max(named, place))
			}
		}
	}
	extend(nil, 0)
}

func TestACrashLeavesTheWritesThatWereOpenInDoubt(t *testing.T) {
	run := newRun(nil)
	run.order.setUser("ada")
	first := run.order.begin(contentOfWrite("mood", "first"))
	run.order.begin(contentOfWrite("mood", "second"))
	run.order.end(run.order.begin(contentOfWrite("other", "quick")), new(wire.Ack))
	notes, _ := run.TakeNotes(false)
	if len(notes) != 2 {
		t.Errorf("the notes are %v", notes)
	}
	run = newRun(notes)
	run.order.setUser("ada")
	repeat := run.order.begin(contentOfWrite("mood", "first"))
	if later := repeat.order().Later; repeat.number != first.number || len(later) != 1 || later[0].Key != contentOfWrite("mood", "second").Key || len(later[0].Salts) > 0 {
		t.Errorf("the repeat has the number %d, and names %v", repeat.number, later)
	}
}

func TestOnlyAWriteThatOvertakesAnUnsavedOneWaitsForItsNote(t *testing.T) {
	r := newWritingRig()
	r.KeepOrder(nil, func() {})
	if r.write("first"); len(r.sent) != 1 {
		t.Fatal("the first write waits")
	}
	r.Ack(r.now, &wire.Ack{Attempt: 1, Problem: &wire.Problem{Code: wire.Code_CODE_OVERLOADED}})
	failed, _, _ := r.NoteCounts()
	r.write("second")
	r.NotesKept(r.now, failed)
	changes, urgent, _ := r.NoteCounts()
	if r.pass(time.Second); len(r.sent) != 1 || urgent != changes {
		t.Fatalf("there were %d attempts, and %d of %d changes are urgent", len(r.sent), urgent, changes)
	}
	r.NotesKept(r.now, changes)
	r.Ack(r.now, &wire.Ack{Attempt: 2, Ordered: true})
	if r.write("third"); len(r.sent) != 3 {
		t.Errorf("there were %d attempts in all", len(r.sent))
	}
}

func TestAWriteThatNamesThePeersOwnUserWaitsForAnEarlierOneThatDoesNot(t *testing.T) {
	r, named := newWritingRig(), contentOfWrite("mood", "second")
	r.write("first")
	named.ActFor(r.User())
	r.Add(r.now, &Send{Content: named, Done: func(*wire.Ack) {}})
	if r.pass(time.Second); len(r.sent) != 1 {
		t.Fatalf("%d attempts were made side by side", len(r.sent))
	}
	r.Ack(r.now, &wire.Ack{Attempt: 1})
	if r.pass(reviewEvery); len(r.sent) != 2 {
		t.Fatalf("%d attempts were made in all", len(r.sent))
	}
}

func TestAWriteThatNamesThePeersOwnUserGoesBehindAnUnknownOneThatDoesNot(t *testing.T) {
	r, named := newWritingRig(), contentOfWrite("mood", "second")
	for outcome := r.write("first"); *outcome == nil; {
		r.pass(time.Millisecond)
	}
	lost := r.sent[len(r.sent)-1].Content
	named.ActFor(r.User())
	r.Add(r.now, &Send{Content: named, Done: func(*wire.Ack) {}})
	if next := r.sent[len(r.sent)-1].Content; next.Key != named.Key || next.Behind.GetKey() != lost.Key || next.Behind.GetLapsesMs() < lost.ExpiresMs {
		t.Errorf("after %v came %v", lost, next)
	}
}

func TestAnAnswerThroughAnOldBridgeOvertakesOnlyThisRunsWrites(t *testing.T) {
	refused, run := &wire.Ack{Problem: &wire.Problem{Code: wire.Code_CODE_OVERLOADED}}, newRun(nil)
	begin := func(value string) *try { return run.order.begin(contentOfWrite("mood", value)) }
	run.order.setUser("ada")
	run.order.end(begin("earlier run's"), refused)
	notes, _ := run.TakeNotes(true)
	run = newRun(notes)
	run.order.setUser("ada")
	run.order.end(begin("this run's"), refused)
	run.order.end(begin("maybe saved long ago"), new(wire.Ack))
	if earlier, own := begin("earlier run's").overtaken(), begin("this run's").overtaken(); earlier || !own {
		t.Errorf("overtaken: the earlier run's write %v, and this run's %v", earlier, own)
	}
}

func TestOneOvertakenRepeatSettlesTheOthersBeforeTheSameWrite(t *testing.T) {
	order := &writeOrder{user: "ada"}
	begin := func(value string) *try { return order.begin(contentOfWrite("mood", value)) }
	for _, value := range []string{"a", "b", "in doubt", "after"} {
		made, code := begin(value), wire.Code_CODE_OVERLOADED
		if made.noteSalt([]byte(value)); value == "in doubt" {
			code = wire.Code_CODE_UNKNOWN
		}
		order.end(made, &wire.Ack{Problem: &wire.Problem{Code: code}})
	}
	order.end(begin("a"), &wire.Ack{Ordered: true, Overtaken: true})
	if got := []bool{begin("b").overtaken(), begin("in doubt").overtaken(), begin("after").overtaken()}; !slices.Equal(got, []bool{true, false, false}) {
		t.Errorf("overtaken: %v", got)
	}
}

func TestARepeatWaitsForALaterWriteWithinItsOwnTime(t *testing.T) {
	r := newWritingRig()
	r.write("first")
	r.Ack(r.now, &wire.Ack{Attempt: 1, Problem: &wire.Problem{Code: wire.Code_CODE_OVERLOADED}})
	r.write("second")
	repeat := r.write("first")
	if r.pass(time.Second); *repeat != nil || len(r.sent) != 2 {
		t.Fatalf("before the later write had its answer, there were %d attempts, and the repeat gave %v", len(r.sent), *repeat)
	}
	r.Ack(r.now, &wire.Ack{Attempt: 2})
	if r.pass(reviewEvery); !(*repeat).GetOvertaken() || len(r.sent) != 2 {
		t.Fatalf("once the later write was saved, there were %d attempts, and the repeat gave %v", len(r.sent), *repeat)
	}

	r = newWritingRig()
	r.write("first")
	r.Ack(r.now, &wire.Ack{Attempt: 1, Problem: &wire.Problem{Code: wire.Code_CODE_OVERLOADED}})
	r.write("second")
	repeat = r.write("first")
	for i := range 3 {
		r.write(fmt.Sprint(i))
		r.pass(Patience/3 + reviewEvery)
	}
	if *repeat == nil {
		t.Error("in an outage, later writes kept the repeat from its outcome")
	}
}

func TestAWriteAtTheLimitFailsOnlyOnceItsLostAttemptHasLapsed(t *testing.T) {
	r := newWritingRig()
	outcome := r.write("first")
	for answered := 0; *outcome == nil; r.pass(time.Millisecond) {
		for ; answered < len(r.sent); answered++ {
			if made := r.sent[answered]; made.link == standby {
				r.Ack(r.now, &wire.Ack{Attempt: made.Attempt, Term: 1, TimeMs: r.now.Milliseconds(), Problem: &wire.Problem{Code: wire.Code_CODE_INVALID}})
			}
		}
	}
	if code := (*outcome).Problem.GetCode(); code != wire.Code_CODE_INVALID {
		t.Errorf("the write ended with %v", code)
	}
	for _, made := range r.sent {
		if made.link == primary && made.Content.ExpiresMs >= r.now.Milliseconds() {
			t.Errorf("the write failed at %v, and attempt %d could be saved until %d ms", r.now, made.Attempt, made.Content.ExpiresMs)
		}
	}
}

func TestTheOrderOfWritesIsBounded(t *testing.T) {
	order, refused := &writeOrder{user: "ada"}, &wire.Ack{Problem: &wire.Problem{Code: wire.Code_CODE_OVERLOADED}}
	try := func(name, value string, ack *wire.Ack) {
		made := order.begin(contentOfWrite(name, value))
		made.noteSalt([]byte(value))
		order.end(made, ack)
	}
	try("mood", "first", refused)
	for i := range 3 * keyed.MaxLater {
		try("mood", fmt.Sprint(i), &wire.Ack{Problem: &wire.Problem{Code: wire.Code_CODE_UNKNOWN}})
	}
	repeat := order.begin(contentOfWrite("mood", "first"))
	if later := repeat.order().Later; len(later) != keyed.MaxLater || string(later[keyed.MaxLater-1].Salts[0]) != fmt.Sprint(3*keyed.MaxLater-1) {
		t.Errorf("the repeat names %d writes, the last as %v", len(later), later[len(later)-1])
	}
	order.end(repeat, refused)
	try("mood", "last", new(wire.Ack))
	for i := range 2 * maxKnownWrites {
		try(fmt.Sprint(i), "saved", new(wire.Ack))
	}
	repeat = order.begin(contentOfWrite("mood", "first"))
	if !repeat.overtaken() {
		t.Error("saved writes have pushed an unsaved one out")
	}
	order.end(repeat, refused)
	for i := range maxUnknownWrites {
		try(fmt.Sprint("other ", i), "refused", refused)
	}
	if len(order.entries) != maxKnownWrites+maxUnknownWrites {
		t.Errorf("%d entries are remembered", len(order.entries))
	}
}
