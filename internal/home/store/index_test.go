package store

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

var clubLog = wire.StateLog("club")

// stateSeat is a seat whose time the test moves.
type stateSeat struct {
	*seat
	passed time.Duration
	level  uint32
}

func (s *stateSeat) now() chain.Stamp { return stampOf(s.last + 1 + uint64(s.passed.Milliseconds())) }

func (s *stateSeat) send(user string, send *wire.Content) apply.Outcome {
	return s.commit(s.entryOf(user, send))
}

func (s *stateSeat) entryOf(user string, send *wire.Content) *raftpb.Entry {
	send.User, send.Sender, send.Salt, send.ExpiresMs = user, make([]byte, 32), make([]byte, 16), s.now().UnixMilli()
	batch := &savepb.Batch{Stamp: uint64(s.now()), Cutoff: uint64(s.cutoff), Level: s.level, Sends: [][]byte{savepb.Encode(send)}}
	return &raftpb.Entry{Term: new(uint64(1)), Index: new(s.last + 1), Data: savepb.Encode(batch)}
}

func (s *stateSeat) write(user string, w keyed.Write) apply.Outcome {
	return s.send(user, w.Content(clubLog, fmt.Sprint(s.last)))
}

func (s *stateSeat) deleteIn(channel string, id chain.ID) {
	s.send("operator", &wire.Content{Kind: wire.Kind_KIND_DELETION, Channel: channel, Key: fmt.Sprint(s.last), Payload: id[:], Moderates: true})
}

// catchUpWith takes a snapshot.
func (s *stateSeat) catchUpWith(leader *stateSeat) {
	own, view := must(s.View()), must(leader.View())
	defer own.Close()
	defer view.Close()
	stage := func(channel string, run chain.Run) error { return s.Stage(0, channel, run) }
	marks := must(must(leader.Refill(must(own.Marks()), stage)).Finish(view))
	ok(s.Advance(&replica.Manifest{Progress: view.Progress, Marks: replica.OnePage(marks)}, &savepb.Hard{BaseIndex: view.Progress.Index}))
}

// picture is what a reader knows: values by message, name and user, and counts under the user "#".
type picture map[entry]string

func (p picture) take(page *wire.StatePage) {
	for _, e := range page.Entries {
		key := entry{about: chain.IDFromBytes(e.About), name: e.Name, owner: e.User}
		if p[key] = string(e.Value); e.Cleared {
			delete(p, key)
		}
	}
	for _, c := range page.Counts {
		key := entry{about: chain.IDFromBytes(c.About), name: c.Name, owner: "#"}
		if p[key] = strings.Repeat("i", int(c.Count)); c.Count == 0 {
			delete(p, key)
		}
	}
}

func (p picture) withCounts() picture {
	counted := maps.Clone(p)
	for e := range p {
		counted[entry{about: e.about, name: e.name, owner: "#"}] += "i"
	}
	return counted
}

func (s *stateSeat) readAll(query *wire.StateQuery) (p picture, cursor []byte, pages int) {
	p, query.Channel = picture{}, "club"
	for more := true; more; pages++ {
		page := must(s.State(context.Background(), query))
		p.take(page)
		more, query.From, cursor = page.More, page.Next, page.Cursor
	}
	return p, cursor, pages
}

// stateWorld has a seat that applies the log and one that takes only snapshots, with a follower that asks either.
type stateWorld struct {
	*rand.Rand
	leader, refilled *stateSeat
	messages         []chain.ID
	model, followed  picture
	cursor           []byte
	resets, follows  int
	keepsAll         bool
}

func (w *stateWorld) forget(gone func(entry) bool) {
	for _, p := range []picture{w.model, w.followed} {
		maps.DeleteFunc(p, func(e entry, _ string) bool { return gone(e) })
	}
}

func (w *stateWorld) writeSomething(user string) {
	write := keyed.Write{Name: fmt.Sprint("n", w.IntN(3)), Shared: w.IntN(5) == 0, Clears: w.IntN(4) == 0}
	if w.IntN(2) == 0 {
		write.About = w.messages[len(w.messages)-1-w.IntN(min(len(w.messages), 4))]
	}
	e := entry{about: write.About, name: write.Name, owner: user}
	if !write.Clears {
		write.Value = fmt.Append(nil, w.Uint32())
	}
	if write.Shared {
		e.owner = ""
	}
	if w.leader.write(user, write).Problem != nil {
		return
	}
	if w.model[e] = string(write.Value); write.Clears || !e.about.IsZero() && w.hasGone(e.about) {
		delete(w.model, e)
	}
}

func (w *stateWorld) hasGone(message chain.ID) bool {
	return uint64(message.Stamp()) < uint64(w.leader.Cutoff().All) || must(w.leader.Find(apply.Name{Channel: "club", ID: message})).Erased()
}

func (w *stateWorld) trim(s *stateSeat) {
	for from, more := []byte(nil), true; more; more = from != nil {
		old, next, err := s.TrimState(from)
		from = must(next, err)
		for _, value := range old {
			slot, _ := keyed.SlotOfRecord(value.Record)
			if latest, known, err := s.LatestWrite(clubLog, slot); must(known, err) && s == w.leader && latest == value.Record.FirstID() {
				s.send(string(value.Record.User()), must(apply.Judge{Tombstones: s.Tombstones}.SendAgain(clubLog, value.Record)))
			}
		}
	}
}

func (w *stateWorld) step(t *testing.T) {
	user, either := fmt.Sprint("user", w.IntN(3)), [...]*stateSeat{w.leader, w.refilled}[w.IntN(2)]
	switch draw := w.IntN(100); {
	case draw < 5 || w.messages == nil:
		w.messages = append(w.messages, w.leader.send("author", &wire.Content{Channel: "club", Key: fmt.Sprint(w.leader.last)}).ID)
	case draw < 7:
		id := w.messages[len(w.messages)-1]
		w.leader.deleteIn("club", id)
		w.forget(func(e entry) bool { return e.about == id })
	case draw < 8:
		posts, _, err := w.leader.PostsBy(t.Context(), user, nil)
		for _, post := range must(posts, err) {
			if !post.Deleted {
				w.leader.deleteIn(post.Channel, post.ID)
			}
		}
		maps.DeleteFunc(w.model, func(e entry, _ string) bool { return e.owner == user })
	case draw < 11:
		if !w.keepsAll {
			w.leader.cutoff = w.leader.now() - chain.Stamp(w.IntN(30))<<16
		}
		w.leader.passed += keyed.KeyLife / 3
		w.leader.send("author", &wire.Content{Channel: "other", Key: fmt.Sprint(w.leader.last)})
		w.forget(func(e entry) bool {
			return !e.about.IsZero() && uint64(e.about.Stamp()) < uint64(w.leader.Cutoff().All)
		})
	case draw < 17:
		ok(either.TendIndex(t.Context()))
	case draw < 19:
		must(either.Expire(t.Context(), time.Minute))
	case draw < 23:
		w.trim(either)
	case draw < 25:
		w.refilled.catchUpWith(w.leader)
	case draw < 31:
		if either == w.refilled {
			either.catchUpWith(w.leader)
		}
		w.check(t, either)
	default:
		w.writeSomething(user)
	}
}

func (w *stateWorld) check(t *testing.T, s *stateSeat) {
	t.Helper()
	read, cursor, _ := s.readAll(&wire.StateQuery{Count: true, Expand: "n"})
	screen := &wire.StateQuery{Count: true, Expand: "n"}
	for _, id := range w.messages {
		screen.About = append(screen.About, id[:])
	}
	about, _, _ := s.readAll(screen)
	if maps.Copy(read, about); !maps.Equal(read, w.model.withCounts()) {
		t.Fatalf("a read gave\n%v, not\n%v", read, w.model.withCounts())
	}
	page := must(s.State(t.Context(), &wire.StateQuery{Channel: "club", After: w.cursor}))
	if page.Lost || w.cursor == nil {
		w.followed, w.cursor, w.resets = read, cursor, w.resets+1
		return
	}
	if w.followed.take(page); !maps.Equal(w.followed, read) {
		t.Fatalf("a follower has\n%v, not\n%v", w.followed, read)
	}
	w.cursor, w.follows = page.Cursor, w.follows+1
}

func (s *stateSeat) storedValues() (values, records int) {
	ok(s.eachRecord(context.Background(), func(name string, record chain.Record) error {
		if name == clubLog {
			records++
		}
		if record.Kind() == wire.Kind_KIND_STATE && !record.Erased() && !keyed.IsClearing(record) {
			values++
		}
		return nil
	}))
	return values, records
}

func TestEverySeatReadsTheLatestValuesAndKeepsNoOthers(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &stateWorld{Rand: rand.New(rand.NewPCG(seed, 0)), model: picture{}, followed: picture{}}
			w.leader, w.refilled = &stateSeat{seat: open(t, vfs.NewMem(), "/data")}, &stateSeat{seat: open(t, vfs.NewMem(), "/data")}
			for range 1000 {
				w.step(t)
			}
			w.leader.passed += 2 * keyed.KeyLife
			w.leader.cutoff = w.leader.now()
			w.leader.send("author", &wire.Content{Channel: "other", Key: "last"})
			w.forget(func(e entry) bool { return !e.about.IsZero() })
			for _, s := range []*stateSeat{w.leader, w.leader, w.refilled, w.refilled} {
				w.refilled.catchUpWith(w.leader)
				ok(s.TendIndex(t.Context()))
				w.trim(s)
			}
			for _, s := range []*stateSeat{w.leader, w.refilled} {
				w.check(t, s)
				ok(s.Audit(t.Context(), true))
				if values, records := s.storedValues(); values != len(w.model) || records != values {
					t.Errorf("%d entries take %d records, with %d values", len(w.model), records, values)
				}
			}
			if w.resets > w.follows/2 {
				t.Errorf("the follower went on %d times, and had to read again %d times", w.follows, w.resets)
			}
		})
	}
}

func TestPagesOfEntriesAndOfChangesJoin(t *testing.T) {
	t.Parallel()
	s, want := &stateSeat{seat: open(t, vfs.NewMem(), "/data")}, picture{}
	first, second := s.save("club", "a", nil), s.save("club", "b", nil)
	_, cursor, _ := s.readAll(&wire.StateQuery{})
	for i := range 300 {
		e := entry{about: [...]chain.ID{first, second}[i%2], name: fmt.Sprint("n", i%3), owner: fmt.Sprint("user", i)}
		want[e] = strings.Repeat(fmt.Sprint(i%10), keyed.MaxValueBytes)
		s.write(e.owner, keyed.Write{About: e.about, Name: e.name, Value: []byte(want[e])})
	}
	read, _, pages := s.readAll(&wire.StateQuery{About: [][]byte{second[:], first[:], second[:]}, Count: true, Expand: "n"})
	if !maps.Equal(read, want.withCounts()) || pages != 10 {
		t.Errorf("%d pages have %d entries and counts", pages, len(read))
	}
	followed := picture{}
	for more := true; more; {
		page := must(s.State(t.Context(), &wire.StateQuery{Channel: "club", After: cursor}))
		followed.take(page)
		more, cursor = page.More, page.Cursor
	}
	if !maps.Equal(followed, read) {
		t.Errorf("the changes have %d entries and counts", len(followed))
	}
	if own, _, _ := s.readAll(&wire.StateQuery{About: [][]byte{first[:]}, User: "user4", Prefix: "n1"}); len(own) != 1 {
		t.Errorf("one user has %d entries", len(own))
	}
}

func TestAFollowerBetweenTwoPagesIsResetIfARollbackLosesAWriteThatItMerged(t *testing.T) {
	t.Parallel()
	read, rolledBack := &stateSeat{seat: open(t, vfs.NewMem(), "/data")}, &stateSeat{seat: open(t, vfs.NewMem(), "/data")}
	read.level, rolledBack.level = feature.SpanningCursors, feature.SpanningCursors
	_, start, _ := read.readAll(&wire.StateQuery{})
	for _, s := range []*stateSeat{read, rolledBack} {
		for i := range 40 {
			s.write("ada", keyed.Write{Name: fmt.Sprint(i), Value: make([]byte, keyed.MaxValueBytes)})
		}
	}
	after := func(s *stateSeat, cursor []byte) *wire.StatePage {
		return must(s.State(t.Context(), &wire.StateQuery{Channel: "club", After: cursor}))
	}
	before := after(read, start)
	read.write("ada", keyed.Write{Name: "0", Value: []byte("lost")})
	merged := after(read, start)
	rolledBack.passed = time.Second
	for range 2 {
		if !before.More || after(rolledBack, before.Cursor).Lost || after(read, merged.Cursor).Lost {
			t.Error("a follower that has merged nothing lost is reset")
		}
		if !after(rolledBack, merged.Cursor).Lost {
			t.Error("a follower goes on without the value that it skipped")
		}
		rolledBack.write("ada", keyed.Write{Name: "later"})
	}
}

func TestAFormerSeatKeepsAValueUntilItsEntryIsCleared(t *testing.T) {
	t.Parallel()
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data")}
	before := chain.NewID(s.now()-1, s.number, 0, 1)
	id := s.write("ada", keyed.Write{Name: "topic", Value: []byte("kept")}).ID
	slot, _ := keyed.SlotOfRecord(must(s.Find(apply.Name{Channel: clubLog, ID: id})))
	for cleared, clearing := range []chain.ID{before, chain.NewID(s.now(), s.number, 0, 5)} {
		ok(Deletions{s.Shard}.Add(apply.NewClearing(clubLog, slot, clearing)))
		ok(s.store.EraseInFormerSeat(t.Context(), s.number, expiry.Cutoff{All: s.now()}, func(step func() error) error { return step() }))
		if values, _ := s.storedValues(); values != 1-cleared {
			t.Errorf("after clearing %d, the copy has %d values", cleared, values)
		}
	}
	tombstones := 0
	ok(s.EachTombstone(func(apply.Tombstone) error { tombstones++; return nil }))
	if tombstones != 1 {
		t.Errorf("two clearings of one entry take %d tombstones", tombstones)
	}
}
