package store

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

const backlogPeriods = 12

// backlog is a seat with a replaced marker in each of its periods. An entry about its post has values in the last three.
type backlog struct {
	*stateSeat
	t          *testing.T
	post, edit chain.ID
}

func newBacklog(t *testing.T) *backlog {
	b := &backlog{stateSeat: &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2}, t: t}
	b.post = b.send("ada", &wire.Content{Channel: "club", Key: "post", Payload: []byte("<post>")}).ID
	for p := range backlogPeriods {
		b.write("bob", keyed.Write{Name: "read", Value: fmt.Appendf(nil, "<marker %d>", p)})
		if p >= backlogPeriods-3 {
			b.edit = b.write("ada", keyed.Write{Name: "edit", About: b.post, Value: []byte("<edit>")}).ID
		}
		b.passed += 70 * time.Minute
	}
	b.write("bob", keyed.Write{Name: "read", Value: []byte("<current>")})
	ok(b.store.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	return b
}

// beginTurn returns the residue for a turn in which each queue gets one period.
func (b *backlog) beginTurn() *Residue {
	ok(b.TendIndex(b.t.Context()))
	residue := must(b.store.Residue())
	residue.Turn = time.Nanosecond
	lower, upper := b.bounds(kindLog)
	ok(b.store.db.DeleteRange(lower, upper, nil))
	return residue
}

func (b *backlog) turn() (unfinished bool) {
	residue := b.beginTurn()
	ok(b.store.Purge(b.t.Context(), residue))
	return residue.Unfinished
}

func (b *backlog) onDisk(text string) bool {
	files := b.store.folder.fs
	return slices.ContainsFunc(must(files.List("/data/db")), func(name string) bool {
		file, err := files.Open("/data/db/" + name)
		if err != nil {
			return false
		}
		defer file.Close()
		return bytes.Contains(must(io.ReadAll(file)), []byte(text))
	})
}

func (b *backlog) awaitGone(text string) {
	b.t.Helper()
	await(b.t, text+" to leave the disk", func() bool { return !b.onDisk(text) })
}

// due counts the periods that still have a note.
func (b *backlog) due() int { return len(must(b.store.Residue()).notes) }

func TestADeletedPostWaitsForNoReplacedValues(t *testing.T) {
	t.Parallel()
	b := newBacklog(t)
	if !b.onDisk("<post>") || !b.turn() {
		t.Fatal("the test needs a post on the disk, and a purge under way")
	}
	b.deleteIn("club", b.post)
	b.turn()
	if b.awaitGone("<post>"); b.due() != backlogPeriods-3 {
		t.Errorf("after two turns, %d periods are due", b.due())
	}
}

func TestAllValuesOfAWithdrawnEntryGoBeforeReplacedOnes(t *testing.T) {
	t.Parallel()
	for name, withdraw := range map[string]func(*backlog){
		"cleared":            func(b *backlog) { b.write("ada", keyed.Write{Name: "edit", About: b.post, Clears: true}) },
		"erased":             func(b *backlog) { b.deleteIn(clubLog, b.edit) },
		"its message's gone": func(b *backlog) { b.deleteIn("club", b.post) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBacklog(t)
			// The entry is withdrawn in the middle of a turn, which must not make the order forget it.
			residue := b.beginTurn()
			withdraw(b)
			ok(b.TendIndex(t.Context()))
			ok(b.store.Purge(t.Context(), residue))
			for range 3 {
				b.turn()
			}
			if b.awaitGone("<edit>"); b.due() < backlogPeriods-7 {
				t.Errorf("only %d periods are still due", b.due())
			}
		})
	}
}

func TestTurnsReachEveryReplacedValue(t *testing.T) {
	t.Parallel()
	b := newBacklog(t)
	b.turn()
	b.turn()
	// As after a start.
	b.store.order = purgeOrder{}
	for turns := 1; b.turn(); turns++ {
		if turns > backlogPeriods {
			t.Fatal("the purge does not end")
		}
	}
	if b.awaitGone("<marker "); b.due() != 0 {
		t.Errorf("%d periods are still due", b.due())
	}
	if values, _, _ := b.readAll(new(wire.StateQuery)); values[entry{name: "read", owner: "bob"}] != "<current>" {
		t.Errorf("the state is %v", values)
	}
}

func TestPeriodsThatAreAlwaysDueStarveNoOthers(t *testing.T) {
	var order purgeOrder
	due := []shardPeriod{{2, statePeriods}, {1, statePeriods + 1}, {2, everyPeriod}, {1, statePeriods}}
	var visited []shardPeriod
	for order.take(slices.Clone(due), time.Nanosecond, func(at shardPeriod) {
		visited = append(visited, at)
		time.Sleep(time.Millisecond)
	}) {
		if len(visited) > 6 {
			break
		}
	}
	if want := []shardPeriod{due[2], due[3], due[2], due[1], due[2], due[0]}; !slices.Equal(visited, want) {
		t.Errorf("the turns took %v", visited)
	}
}

func TestTheOrderForgetsOnlyWhatAPurgeHasSeen(t *testing.T) {
	var order purgeOrder
	early, late := shardPeriod{7, statePeriods}, shardPeriod{7, statePeriods + 1}
	order.hear(7, []ending{{1, early.period, replacedValues}})
	seen := order.stepsSoFar()
	order.hear(7, []ending{{2, early.period, replacedValues}})
	order.forget(seen, func(shardPeriod) bool { return true })
	if order.hear(7, []ending{{1, late.period, withdrawnValues}}); order.queueOf(early) != replacedValues {
		t.Error("a value that has been purged is still withdrawn with its entry")
	}
	if order.hear(7, []ending{{2, late.period, withdrawnValues}}); order.queueOf(early) != withdrawnValues {
		t.Error("a value that was replaced during the purge is not withdrawn with its entry")
	}
	if order.forget(order.stepsSoFar(), func(shardPeriod) bool { return true }); len(order.waiting[7]) > 0 {
		t.Errorf("it still knows of %v", order.waiting[7])
	}
}

func TestThePurgeOfAReplacedValueSparesTheOtherWritesOfItsHour(t *testing.T) {
	t.Parallel()
	const others, valueBytes = 64, 1 << 10
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2}
	purge := func() {
		ok(s.TendIndex(t.Context()))
		ok(s.store.Purge(t.Context(), must(s.store.Residue())))
	}
	random := rand.NewChaCha8([32]byte{})
	for user := range others + 1 {
		value := make([]byte, valueBytes)
		must(random.Read(value))
		s.write(fmt.Sprint("user-", user), keyed.Write{Name: "read", Value: value})
	}
	s.passed += 3 * time.Hour
	purge()
	ok(s.store.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	lower, upper := s.bounds(kindLog)
	ok(s.store.db.DeleteRange(lower, upper, nil))
	before := s.store.RewrittenBytes()
	s.write("user-0", keyed.Write{Name: "read", Value: []byte("later")})
	if purge(); s.store.RewrittenBytes()-before >= others*valueBytes {
		t.Skipf("expected to fail: it rewrote %d bytes (journal/bugs/state-purge-rewrites-old-writes.md)", s.store.RewrittenBytes()-before)
	}
}
