package store

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (p *pair) rewriteAll() {
	for rots := must(p.Rots()); len(rots) > 0; rots = must(p.Rots()) {
		ok(p.Rewrite(p.t.Context(), rots[0]))
	}
	ok(p.Prove(p.t.Context()))
}

func TestASalvageTakesOnlyRecordsOfItsOwnHistory(t *testing.T) {
	t.Parallel()
	for place, at := range map[string]int{"data": 60, "footer": -20} {
		t.Run(place, func(t *testing.T) {
			p, rival := newPair(t), open(t, vfs.NewMem(), "/data")
			channels := []string{"ants", "bees", "ants", "bees"}
			for i, name := range channels {
				rival.save(name, fmt.Sprint(name, "/", i), []byte("another text"))
			}
			bad := p.table(kindRecord, channels...)
			p.table(kindRecord, "bees")
			p.restart(at, nil, bad)
			// A bad footer alone leaves no hole.
			p.restart(61, nil, bad)
			holes := must(p.Holes(t.Context(), must(p.CheckTables(t.Context()))))
			if left := must(p.Fill(holes, (&pair{helper: rival}).fetch)); len(holes) != 2 || !slices.Equal(left, holes) {
				t.Fatalf("of %v, another history left %v", holes, left)
			}
			if left := must(p.Fill(holes, p.fetch)); len(left) > 0 {
				t.Fatalf("a sound copy left %v", left)
			}
			p.rewriteAll()
			p.wantWhole()
		})
	}
}

func TestASalvageFromAnOlderCopyBringsNoDeletedTextBack(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.table(kindRecord, "club", "club")
	p.commit(deletion(3, "ada", false, p.ids["club/0"]))
	p.helper.commit(deletion(3, "ada", false, p.ids["club/0"]))
	text := must(p.Page("club", 1, 2)).Record(2)
	p.commit(deletion(4, "ada", false, text.ID()))
	ok(p.store.db.Flush())
	ok(p.fillAsIfLost("club", 1, 2))
	if ok(p.Prove(t.Context())); !p.erased(1) || !p.erased(2) {
		t.Error("a deleted message has its text")
	}
}

func (p *pair) fillAsIfLost(name string, first, through uint64) error {
	left, err := p.Fill([]Hole{{leg{name, periodOf(stampOf(1)), first, through}}}, p.fetch)
	if len(left) > 0 {
		return errors.New("the hole was not filled")
	}
	return err
}

// Format 5 has such channels, and so has a recovered copy that has lost a channel's head and its first records.
func TestReadersAreToldOfAChannelsStartThatIsGivenUpAndMissNothingElse(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	var ids []chain.ID
	for i, name := range []string{"ants", "bees", "cats", "ants", "bees", "ants", "bees", "cats", "ants"} {
		ids = append(ids, s.save(name, fmt.Sprint(i), nil))
	}
	ok(s.repair(func(batch *pebble.Batch) error {
		for _, name := range []string{"bees", "cats"} {
			c := must(s.channel(s.store.db, name))
			c.raiseGone(must(s.markAt(name, 2)))
			s.putChannel(batch, name, c)
			ok(batch.DeleteRange(s.recordKey(periodOf(stampOf(1)), name, 1), s.recordKey(periodOf(stampOf(1)), name, 3), nil))
		}
		return nil
	}))
	ok(s.Prove(t.Context()))
	s.found(1)
	for after, want := range map[chain.Stamp]tailer{
		0:              {ids: []chain.ID{ids[0], ids[3], ids[5], ids[6], ids[8]}, expired: 2},
		ids[4].Stamp(): {ids: []chain.ID{ids[5], ids[6], ids[8]}, expired: 1},
		ids[7].Stamp(): {ids: ids[8:]},
	} {
		if got := tailFrom(after).catchUp(s); !slices.Equal(got.ids, want.ids) || got.expired != want.expired || got.givenUp != want.expired {
			t.Errorf("a tail after %d has %d messages, and was told of %d gaps", after, len(got.ids), got.expired)
		}
	}
	view := must(s.View())
	defer view.Close()
	for name, want := range map[string]uint64{"ants": 0, "bees": 2, "cats": 2} {
		if span := must(view.Spans([]*wire.Query{{Channel: name}}))[0]; span.ExpiredThrough != want || span.After.Seq != want {
			t.Errorf("%s: %v", name, span)
		}
	}
	if record := must(s.Find(apply.Name{Channel: "cats", User: "ada", Key: "2"})); record != nil {
		t.Error("a send key names a message that no other seat will have")
	}
}

func TestADamagedTableWhoseKeysAreAllDeletedNeedsNoOtherSeat(t *testing.T) {
	t.Parallel()
	for _, kind := range []byte{kindRecord, kindName} {
		p := newPair(t)
		bad := p.table(kind, "club", "chess")
		p.restart(60, nil, bad)
		p.store.events.compactions.allowed.Store(false)
		p.store.scrubNow(filepath.Base(bad))
		rot := must(p.Rots())[0]
		if err := p.Renew(t.Context(), rot); !errors.Is(err, ErrRotten) {
			t.Fatalf("a table that is needed was renewed: %v", err)
		}
		must(p.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1}, Rebuild: &replica.Rebuild{}}))
		if ok(p.Renew(t.Context(), rot)); len(must(p.Rots())) > 0 {
			t.Error("the table is still there")
		}
	}
}

func TestADeletedMessageThatIsGivenUpKeepsItsSendKey(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	secret := s.save("club", "secret", []byte("text"))
	for _, key := range []string{"lost", "damaged", "next"} {
		s.save("club", key, []byte("text"))
	}
	s.commit(deletion(5, "ada", false, secret))
	ok(s.GiveUp(context.Background(), []Hole{{leg{"club", periodOf(secret.Stamp()), 1, 4}}}, nil))
	ok(s.Prove(t.Context()))
	retry := s.entry(1, 6, "club", "secret", []byte("text"))
	must(s.Rebuild(&replica.Write{
		Hard: &savepb.Hard{Epoch: 1, BaseTerm: 2, BaseIndex: 7}, Rebuild: &replica.Rebuild{Found: true, Tail: []*raftpb.Entry{retry}},
	}))
	if run := must(s.Page("club", 4, must(s.Head("club")).ID.Seq())); !slices.Equal(run.Deleted(), []chain.ID{secret}) || run.Len() != 1 {
		t.Errorf("%d records are left, which delete %v", run.Len(), run.Deleted())
	}
	s.wantKeyHeld(t, "secret", secret)
	s.wantKeyHeld(t, "lost", chain.ID{})
}

// forceWithout gives up the channel through a bad record, and begins the next epoch.
func (s *seat) forceWithout(bad chain.ID, tail ...*raftpb.Entry) {
	ok(s.Write([]*replica.Write{{Entries: tail, Sync: true}}))
	var holes []Hole
	for _, l := range must(s.legsIn(Rot{Upper: append(s.keyOf("club", bad), 0)})) {
		holes = append(holes, Hole{l})
	}
	ok(s.GiveUp(context.Background(), holes, nil))
	ok(s.Prove(context.Background()))
	must(s.Rebuild(&replica.Write{
		Hard: &savepb.Hard{Epoch: s.epoch + 1, BaseTerm: 1, BaseIndex: s.last + 1}, Rebuild: &replica.Rebuild{Found: true, Tail: tail},
	}))
}

func (s *seat) wantKeyHeld(t *testing.T, key string, deleted chain.ID) {
	t.Helper()
	outcome := must(apply.Judge{Tombstones: s.Tombstones, Epoch: s.epoch}.HeldKey(apply.Name{Channel: "club", User: "ada", Key: key}))
	if chain.IDFromBytes(outcome.Problem.GetDeleted()) != deleted {
		t.Fatalf("in epoch %d a retry under the key %q gets %v", s.epoch, key, outcome)
	}
}

// wantAnnounced checks that the channel ends with one deletion of a message, for the readers that have its text.
func (s *seat) wantAnnounced(t *testing.T, deleted chain.ID) {
	t.Helper()
	c := must(s.channel(s.store.db, "club"))
	if all := must(s.Page("club", c.gone.ID.Seq(), c.head.ID.Seq())).Deleted(); len(all) == 0 || slices.Index(all, deleted) != len(all)-1 {
		t.Fatalf("in epoch %d the channel deletes %v", s.epoch, all)
	}
}

func TestADeletedMessageKeepsItsSendKeyHoweverOftenItIsGivenUp(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	secret := s.commit(slowEntry(1, "club", 0)).ID
	s.commit(deletion(2, "ada", false, secret))
	for range 3 {
		bad := s.commit(slowEntry(s.last+1, "club", 0)).ID
		s.commit(slowEntry(s.last+1, "club", 0))
		s.forceWithout(bad)
		s.wantKeyHeld(t, "1", secret)
		s.wantAnnounced(t, secret)
	}
}

func TestADeletionInTheRestOfTheLogCountsThoughItsMessageIsGivenUp(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	secret, bad := s.save("club", "secret", []byte("text")), s.save("club", "bad", nil)
	s.save("club", "next", nil)
	s.forceWithout(bad, deletion(4, "ada", false, secret))
	s.wantKeyHeld(t, "secret", secret)
	s.wantAnnounced(t, secret)
}

func TestADeletedMessageKeepsItsSendKeyBetweenBadBlocksOrByAnotherSeatsWord(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	told, bad, between := s.save("club", "told", nil), s.save("club", "bad", nil), s.save("club", "between", nil)
	worse, word := s.save("club", "worse", nil), apply.NewTombstone("club", must(s.Page("club", 0, 1)).Record(1), nil)
	s.commit(deletion(5, "ada", false, between))
	ok(s.GiveUp(context.Background(), []Hole{{leg{"club", periodOf(bad.Stamp()), bad.Seq(), worse.Seq() + 1}}}, nil))
	ok(Deletions{s.Shard}.Add(word))
	s.found(1)
	s.wantKeyHeld(t, "told", told)
	s.wantKeyHeld(t, "between", between)
	s.wantAnnounced(t, between)
}

func TestASalvageTakesTheStartOfAHoleFromACopyThatEndsWithinIt(t *testing.T) {
	t.Parallel()
	c, older := newOnlyCopy(t), newOnlyCopy(t)
	for entry := range 6 {
		if c.post(1, "club"); entry < 4 {
			older.post(1, "club")
		}
	}
	var holes []Hole
	for _, l := range must(c.legsIn(Rot{Lower: c.keyOf("club", c.ids["club"][1]), Upper: c.keyOf("club", c.ids["club"][5])})) {
		holes = append(holes, Hole{l})
		for seq := l.first; seq <= l.through; seq++ {
			ok(c.store.db.Set(c.recordKey(l.period, l.name, seq), gap, nil))
		}
	}
	// Its fifth is of another history.
	older.post(1, "chess")
	older.post(1, "club")
	ok(c.GiveUp(t.Context(), must(c.Fill(holes, (&pair{helper: older.seat}).fetch)), nil))
	ok(c.Prove(t.Context()))
	if c.found(1); !slices.Equal(c.lostOf(), []string{label("club", 5)}) {
		t.Errorf("another seat had all but the fifth, and %v are lost", c.lostOf())
	}
}
