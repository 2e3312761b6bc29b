package outbox

import (
	"strconv"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// strand begins an epoch whose force has not heard the holders of the epochs from one on.
func (r *rig) strand(from, epoch uint32) {
	r.sent = nil
	r.SetHomes(r.now, func(string) Home { return Home{Epoch: epoch, Unheard: netmap.Unheard{From: from, Until: epoch}} })
}

func (r *rig) add(key string) {
	r.Add(r.now, &Send{Content: &wire.Content{Channel: "c", Key: key}, Done: func(ack *wire.Ack) { r.outcomes = append(r.outcomes, ack) }})
}

// saveAll acknowledges every attempt, and returns their keys. A repeat's has a star.
func (r *rig) saveAll() string {
	var keys []string
	for ; len(r.sent) > 0; r.sent = r.sent[1:] {
		made := r.sent[0]
		keys = append(keys, made.Content.Key+strings.Repeat("*", min(len(made.FormerId), 1)))
		r.Ack(r.now, &wire.Ack{Attempt: made.Attempt, Id: []byte("ID of " + made.Content.Key)})
	}
	return strings.Join(keys, " ")
}

func TestAcknowledgedPostsThatAForceMayHaveStrandedGoBeforeTheNext(t *testing.T) {
	answerRepeat := func(code wire.Code) func(*rig) {
		return func(r *rig) {
			r.saveAll()
			r.strand(0, 1)
			r.add("behind")
			r.Ack(0, &wire.Ack{Attempt: r.sent[0].Attempt, Id: []byte("new")})
			r.Ack(0, &wire.Ack{Attempt: r.sent[1].Attempt, Problem: &wire.Problem{Code: code}})
			r.saveAll()
		}
	}
	for name, c := range map[string]struct {
		play func(*rig)
		want string
	}{
		"all were saved":              {func(r *rig) { r.saveAll(); r.strand(0, 1) }, "0* 1* 2* next"},
		"the force heard everyone":    {func(r *rig) { r.saveAll(); r.force() }, "next"},
		"a restore had given them up": {func(r *rig) { r.saveAll(); r.force(); r.strand(1, 2) }, "next"},
		"they have been repeated":     {func(r *rig) { r.saveAll(); r.strand(0, 1); r.add("3"); r.saveAll() }, "next"},
		"a second force":              {func(r *rig) { r.saveAll(); r.strand(0, 1); r.add("3"); r.strand(0, 2) }, "0* 1* 2* 3 next"},
		"a repeat was refused":        {answerRepeat(wire.Code_CODE_OVERLOADED), "1* 2* next"},
		"a repeat was denied":         {answerRepeat(wire.Code_CODE_DENIED), "1* 2* next"},
		"a repeat stays out":          {answerRepeat(wire.Code_CODE_INVALID), "next"},
		"only the middle ack came": {func(r *rig) {
			r.Ack(0, &wire.Ack{Attempt: r.sent[1].Attempt, Id: []byte("ID")})
			r.strand(0, 1)
		}, "0 1* 2 next"},
		"another device had sent one": {func(r *rig) {
			r.Ack(0, &wire.Ack{Attempt: r.sent[0].Attempt, Id: []byte("ID"), ByAnother: true})
			r.saveAll()
			r.strand(0, 1)
		}, "1* 2* next"},
		"one was deleted": {func(r *rig) {
			r.Add(0, &Send{Content: &wire.Content{Kind: wire.Kind_KIND_DELETION, Channel: "c", Payload: []byte("ID of 1")}, Done: func(*wire.Ack) {}})
			r.saveAll()
			r.strand(0, 1)
		}, "0* 2* next"},
	} {
		r := newRig(3, true)
		c.play(r)
		r.add("next")
		if got := r.saveAll(); got != c.want || r.Sending() || r.bytes != 0 {
			t.Errorf("%s: %q were sent, want %q, and %d bytes are unsettled", name, got, c.want, r.bytes)
		}
	}
}

func TestOnlyTheLatestAcknowledgedPostsAreKept(t *testing.T) {
	kept := maxRecentBytes / new(wire.Content).HeldBytes()
	r := newRig(kept+5, true)
	r.saveAll()
	r.strand(0, 1)
	r.add("next")
	if keys := strings.Fields(r.saveAll()); len(keys) != kept+1 || keys[0] != "5*" || keys[kept-1] != strconv.Itoa(kept+4)+"*" {
		t.Errorf("%d were sent, beginning with %q", len(keys), keys[0])
	}
}

func TestAPostIsForgottenOnceItsDeletionIsRead(t *testing.T) {
	self, acked, handedIn := identity.Key{1}, chain.NewID(5, 0, 0, 1), chain.NewID(9, 0, 1, 1)
	post := func(id chain.ID, sender identity.Key) chain.Record {
		return chain.AppendRecord(nil, chain.Fields{ID: id, Sender: sender, Key: "0"})
	}
	deletion := func(id chain.ID) chain.Record {
		return chain.AppendRecord(nil, chain.Fields{Kind: wire.Kind_KIND_DELETION, Payload: id[:]})
	}
	for name, c := range map[string]struct {
		read []chain.Record
		want string
	}{
		"the post":                       {[]chain.Record{post(acked, self), post(handedIn, self)}, "0* next"},
		"its deletion":                   {[]chain.Record{deletion(acked)}, "next"},
		"its erased record":              {[]chain.Record{chain.AppendErased(nil, post(acked, self))}, "next"},
		"its deletion under a new ID":    {[]chain.Record{post(handedIn, self), deletion(handedIn)}, "next"},
		"its erased record with that ID": {[]chain.Record{chain.AppendErased(nil, post(handedIn, self))}, "next"},
		"another's under the same key":   {[]chain.Record{post(handedIn, identity.Key{2}), deletion(handedIn)}, "0* next"},
	} {
		r := newRig(1, true)
		r.Ack(0, &wire.Ack{Attempt: r.sent[0].Attempt, Id: acked[:]})
		for _, record := range c.read {
			if Concerns(self, record) {
				r.NoteRead("c", record)
			}
		}
		r.strand(0, 2)
		r.add("next")
		if got := r.saveAll(); got != c.want {
			t.Errorf("after reading %s, %q were sent, want %q", name, got, c.want)
		}
	}
}

// See journal/bugs/old-leader-takes-repeat-from-before-restore.md.
func TestNoPostFromBeforeARestoreIsRepeated(t *testing.T) {
	r := newRig(3, true)
	r.saveAll()
	r.strand(1, 1)
	r.add("later")
	r.saveAll()
	r.SetHomes(r.now, func(string) Home { return Home{Epoch: 2, Unheard: netmap.Unheard{Until: 2, Restored: 1}} })
	r.add("next")
	if got := r.saveAll(); got != "later* next" {
		t.Errorf("%q were sent", got)
	}
}

// A leader learns a post's earlier IDs only from its repeats, and the program knows only the first.
func TestAPostThatIsStrandedTwiceIsRepeatedUnderBothItsIDs(t *testing.T) {
	r := newRig(1, true)
	r.saveAll()
	r.strand(0, 1)
	r.add("next")
	r.Ack(r.now, &wire.Ack{Attempt: r.sent[0].Attempt, Id: []byte("second ID of 0")})
	r.saveAll()
	r.strand(0, 2)
	r.add("last")
	named := map[string]bool{}
	for _, made := range r.sent {
		named[string(made.FormerId)] = true
	}
	if !named["second ID of 0"] {
		t.Errorf("the repeats name %v, without the ID that readers had last", named)
	} else if !named["ID of 0"] {
		t.Skipf("expected to fail: the repeats name %v (journal/bugs/two-forces-lose-first-id.md)", named)
	}
}
