package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

func under(prefix string, before chain.Stamp) expiry.Cutoff {
	return expiry.Cutoff{Own: expiry.Own("").With(expiry.Scope{Name: prefix, Prefix: true}, before)}
}

func (s *seat) logCutoff(cutoff expiry.Cutoff) {
	entries := []*raftpb.Entry{{Term: new(uint64(1)), Index: new(s.last + 1), Data: savepb.Encode(&savepb.Batch{OwnCutoffs: cutoff.Bytes()})}}
	ok(s.Write([]*replica.Write{{Entries: entries}}))
	must(s.Apply(replica.Apply{Epoch: s.epoch, Entries: entries}))
}

func (s *seat) countKeys(kind byte) (count int) {
	lower, upper := s.bounds(kind)
	ok(s.store.scan(s.store.db, lower, upper, func(_, _ []byte) (bool, error) { count++; return true, nil }))
	return count
}

func TestAPrefixsCutoffTakesExactlyItsMessagesBeforeAndAfterTheSweep(t *testing.T) {
	t.Parallel()
	random, names := rand.New(rand.NewPCG(1, 2)), []string{"dm", "dm/", "dm/a", "dm/ab", "dm/é", "dn/a", "club"}
	s, scope := open(t, vfs.NewMem(), "/data"), expiry.Scope{Name: "dm/", Prefix: true}
	for step := range uint64(12) {
		channels := make([]string, 1+random.IntN(900))
		for i := range channels {
			channels[i] = names[random.IntN(1+random.IntN(len(names)))]
		}
		s.applySends(stampOf(step*1_500_000), channels...)
	}
	stamps := map[string][]chain.Stamp{}
	for _, name := range names {
		for seq := range must(s.Head(name)).ID.Seq() {
			stamps[name] = append(stamps[name], must(s.Page(name, seq, seq+1)).Record(seq+1).ID().Stamp())
		}
	}
	kept, paused := s.countKeys(kindRecord), tailFrom(stampOf(0)+1)
	for _, cutoff := range []chain.Stamp{stampOf(6_000_000) + 100, stampOf(7_500_000) + 5, stampOf(99_000_000)} {
		view := must(s.View())
		kept -= int(must(view.CountExpiring(t.Context(), scope, cutoff)))
		view.Close()
		s.logCutoff(under(scope.Name, cutoff))
		for _, then := range []func(){s.expire, func() {}} {
			for _, name := range names {
				gone, _ := slices.BinarySearch(stamps[name], under(scope.Name, cutoff).In(name))
				view := must(s.View())
				if span := must(view.Spans([]*wire.Query{{Channel: name}}))[0]; span.ExpiredThrough != uint64(gone) {
					t.Errorf("%q has expired through #%d, not #%d", name, span.ExpiredThrough, gone)
				}
				view.Close()
			}
			if tail := tailFrom(0).catchUp(s); len(tail.ids) != kept || tail.expired > 0 {
				t.Errorf("a new tail has %d messages of %d, and %d notices", len(tail.ids), kept, tail.expired)
			}
			then()
		}
		if records, keys := s.countKeys(kindRecord), s.countKeys(kindName); records != kept || keys != kept {
			t.Errorf("%d records and %d send keys are left, not %d", records, keys, kept)
		}
		ok(s.Audit(t.Context(), true))
	}
	if paused.catchUp(s); paused.expired != 1 || paused.givenUp != 0 || len(paused.ids) < kept-1 {
		t.Errorf("a tail from before has %d messages of %d, %d notices, and %d of damage", len(paused.ids), kept, paused.expired, paused.givenUp)
	}
}

func TestAPrefixsCutoffFreesSendKeysAndEndsStateWhetherOrNotItIsSwept(t *testing.T) {
	for _, sweeps := range []bool{false, true} {
		s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2}
		first := s.send("ada", &wire.Content{Channel: "club", Key: "a"}).ID
		s.write("ada", keyed.Write{Name: "like", About: first, Value: []byte("yes")})
		s.write("ada", keyed.Write{Name: "mood", Value: []byte("glad")})
		ok(s.TendIndex(t.Context()))
		rows := s.countKeys(kindIndex)
		if s.logCutoff(under("cl", s.now())); sweeps {
			s.expire()
			ok(s.TendIndex(t.Context()))
		}
		again := s.send("ada", &wire.Content{Channel: "club", Key: "a"}).ID
		if state, _, _ := s.readAll(&wire.StateQuery{}); again.Seq() != 2 || len(state) != 1 || sweeps && s.countKeys(kindIndex) >= rows {
			t.Errorf("swept (%v), the key saves #%d, and the state is %v", sweeps, again.Seq(), state)
		}
	}
}

func TestAPrefixsExpiredTextLeavesAFormerSeatAndDoesNotPassForDeleted(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	for i := range 6 {
		s.save([]string{"club", "other"}[i%2], fmt.Sprint(i), []byte("text"))
	}
	for _, cutoff := range []chain.Stamp{stampOf(2), stampOf(4)} {
		ok(s.store.EraseInFormerSeat(t.Context(), s.number, under("cl", cutoff), func(step func() error) error { return step() }))
	}
	if club, other := must(s.Page("club", 0, 3)), must(s.Page("other", 0, 3)); !club.Record(2).Erased() || club.Record(3).Erased() || other.Record(1).Erased() {
		t.Error("the wrong messages are erased")
	}
	s.found(1)
	if cutoff := apply.CutoffOf(s.progress); cutoff != under("cl", stampOf(4)) {
		t.Errorf("a force from that copy has the cutoff %+v", cutoff)
	}
}

func TestAPrefixsExpiredTextLeavesADamagedFolder(t *testing.T) {
	t.Parallel()
	a := newAside(t)
	for _, cutoff := range []expiry.Cutoff{under("other", stampOf(99)), under("cl", stampOf(6)), under("cl", stampOf(26))} {
		ok(a.purge.Run(t.Context(), network, func(uint32) expiry.Cutoff { return cutoff }))
	}
	a.wantTexts(t, func(i int) bool { return i < 25 })
}

func TestAPrefixsExpiredTextLeavesASpare(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(6, "club")
	third := must(c.Page("club", 0, 6)).Record(3).ID().Stamp()
	must(c.WriteSpare(t.Context()))
	must(c.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: 1}, Rebuild: &replica.Rebuild{}}))
	for _, cutoff := range []expiry.Cutoff{under("other", third*2), under("cl", third)} {
		ok(c.store.PurgeSpare(t.Context(), c.number, cutoff))
	}
	if got := c.textsInSpare(); !slices.Equal(got, []int{3, 4, 5, 6}) {
		t.Errorf("the spare has the texts %v", got)
	}
}

func TestWhatAForceHasGivenUpHidesNoExpiryFromATail(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	v := must(s.tailView())
	defer v.Close()
	w := &walk{forfeits: []chain.Stamp{stampOf(1), stampOf(2)}, ownExpiry: stampOf(2)}
	first, second := must(v.answer(w, 0, false)), must(v.answer(w, 0, false))
	if !first.GivenUp || !second.Expired || second.GivenUp || !second.OwnRetention {
		t.Errorf("the answers are %v and %v", first, second)
	}
}

func TestOnlyATailThatBeganAfterAPrefixsExpiryIsNotToldOfIt(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.applySends(stampOf(1), "club", "club", "dm/a", "club", "dm/b", "club")
	paused := tailFrom(0)
	paused.ask(s, 1)
	forget := func() { s.tails.walks = nil }
	forget()
	s.logCutoff(under("dm/a", stampOf(2)))
	s.expire()
	// As after a restart, so that each tail looks through the channels.
	s.tails.restart(s.epoch, s.progress)
	fresh, overtaken := tailFrom(0), tailFrom(0)
	overtaken.ask(s, 1)
	forget()
	fresh.ask(s, 1)
	if paused.catchUp(s); paused.expired != 1 {
		t.Errorf("a tail at the place of a later one has %d notices", paused.expired)
	}
	forget()
	if fresh.catchUp(s); fresh.expired != 0 || len(fresh.ids) != 5 {
		t.Errorf("a tail whose walk was dropped has %d notices and %d messages", fresh.expired, len(fresh.ids))
	}
	s.logCutoff(under("dm/b", stampOf(2)))
	if s.expire(); overtaken.catchUp(s).expired != 1 {
		t.Errorf("a tail that a second prefix has overtaken has %d notices", overtaken.expired)
	}
}

func TestATailThatGoesOnFromTheLatestMessagesIsNotToldOfAnExpiryBeforeItsStart(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.applySends(stampOf(1), "club", "club", "club", "club", "dm/a", "club")
	s.logCutoff(under("dm/", stampOf(2)))
	s.expire()
	tail := tailFrom(0)
	tail.ask(s, 1)
	s.tails.walks = nil
	tail.ask(s, 1)
	if tail.catchUp(s); tail.expired != 0 || len(tail.ids) != 5 {
		t.Errorf("it has %d notices and %d messages", tail.expired, len(tail.ids))
	}
}

func TestARecoveryInventsNoDeletionsOfPostsThatAPrefixHasExpiredInTheFolder(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "chess", "club")
	c.setAside()
	ok(c.store.AsidePurge().Run(t.Context(), network, func(uint32) expiry.Cutoff { return under("clu", stampOf(3<<20)) }))
	c.force()
	c.wantOnlyExpired(2, 3)
	if span := c.span(&wire.Query{Channel: "chess"}); span.ExpiredThrough != 0 {
		t.Errorf("%d posts of another channel have expired", span.ExpiredThrough)
	}
}

func TestATombstoneThatAPrefixHasExpiredSparesAStrandedPostWithItsKeyAndText(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	deleted := s.strandedAt(0, "k")
	again := chain.AppendWithID(nil, deleted, chain.NewID(stampOf(9), s.number, 0, 10))
	ok(Deletions{s.Shard}.Add(apply.NewTombstone("club", deleted, nil)))
	for cutoff, spared := range map[expiry.Cutoff]bool{{}: false, under("cl", stampOf(5)): true} {
		judge := s.judge()
		judge.Cutoff = cutoff
		gone := must(Deletions{s.Shard}.IsGone(stranded.Post{Channel: "club", Record: again}, cutoff))
		if saved := must(judge.SendAgain("club", again)) != nil; gone == spared || saved != spared {
			t.Errorf("under %+v it is dropped: %v, and saved again: %v", cutoff, gone, saved)
		}
	}
}

func TestATailThatResumesGetsNothingThatAPrefixHasExpiredBeforeTheSweep(t *testing.T) {
	t.Parallel()
	for _, fromLatest := range []bool{true, false} {
		s := open(t, vfs.NewMem(), "/data")
		s.applySends(stampOf(1), "club")
		tail := tailFrom(0).catchUp(s)
		s.applySends(stampOf(2), "dm/a", "club")
		s.applySends(stampOf(4), "dm/a")
		if !fromLatest {
			s.tails.restart(s.epoch, s.progress)
		}
		s.logCutoff(under("dm/", stampOf(3)))
		if tail.catchUp(s); tail.expired != 1 || len(tail.ids) != 3 {
			t.Errorf("from the latest messages: %v: it has %d notices and %d messages", fromLatest, tail.expired, len(tail.ids))
		}
	}
}

func TestACopySaysWhatAPrefixHasExpiredInIt(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.applySends(stampOf(4), "dm/a")
	s.logCutoff(under("dm/", stampOf(3)))
	if got := must(s.store.CutoffOfCopy(s.number)); got != under("dm/", stampOf(3)) {
		t.Errorf("its cutoff is %#v", got)
	}
}
