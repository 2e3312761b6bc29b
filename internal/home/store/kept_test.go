package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// followForce has a seat enter the survivor's epoch with what it can keep, and refills it. It returns how many records that took.
func (s *seat) followForce(t *testing.T, survivor *seat) (sent int) {
	view := must(survivor.View())
	defer view.Close()
	var shared replica.MarkPages
	if at := s.SharedThrough(view.Progress); at > 0 && s.CheckForKeeping(t.Context()) == nil {
		shared = replica.OnePage(must(view.HeadsAt(at, "")))
	}
	must(s.RebuildKeeping(&replica.Write{Hard: &savepb.Hard{Epoch: view.Epoch}, Rebuild: &replica.Rebuild{}}, shared))
	own := must(s.View())
	defer own.Close()
	theirs := must(own.Marks())
	for _, mark := range theirs {
		if c := must(parseMark(mark)); !c.head.ID.IsZero() {
			t.Fatalf("%v of channel %q counts before the refill", c.head.ID, mark.Channel)
		}
	}
	marks := replica.OnePage(must(must(survivor.Refill(theirs, func(name string, run chain.Run) error {
		sent += run.Len()
		return s.Stage(view.Epoch, name, run)
	})).Finish(view)))
	ok(s.CheckStaged(marks))
	must(s.Rebuild(&replica.Write{
		Hard:    &savepb.Hard{Epoch: view.Epoch, BaseIndex: view.Progress.Index, BaseTerm: view.Progress.Term},
		Rebuild: &replica.Rebuild{Manifest: &replica.Manifest{Progress: view.Progress, Marks: marks}},
	}))
	return sent
}

func (s *seat) wantSameRecords(t *testing.T, other *seat) {
	t.Helper()
	for _, kind := range []byte{kindChannel, kindStretch, kindRecord} {
		pairs := func(of *seat) map[string]string {
			all := map[string]string{}
			lower, upper := of.bounds(kind)
			ok(of.store.scan(of.store.db, lower, upper, func(key, value []byte) (bool, error) { all[string(key)] = string(value); return true, nil }))
			return all
		}
		if got, want := pairs(s), pairs(other); !maps.Equal(got, want) {
			t.Fatalf("the %d keys of kind %q differ from the survivor's %d", len(got), kind, len(want))
		}
	}
}

func TestASeatThatKeepsItsCopyThroughAForceEndsAsTheSurvivor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			whole, survivor, other := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
			ends := map[*seat]uint64{whole: 40, survivor: 30 + random.Uint64N(11), other: 30 + random.Uint64N(11)}
			var inClub []chain.ID
			deletes := seed%2 == 0
			for index := uint64(1); index <= ends[whole]; index++ {
				name := []string{"club", "club", "pub", fmt.Sprint("dm/", index)}[random.IntN(4)]
				var entry *raftpb.Entry
				if deletes && len(inClub) > 0 && random.IntN(6) == 0 {
					entry = deletion(index, "ada", false, inClub[random.IntN(len(inClub))])
				} else {
					entry = whole.entry(1, index, name, fmt.Sprint(index), []byte("text"))
				}
				if id := whole.commit(entry).ID; name == "club" && !id.IsZero() {
					inClub = append(inClub, id)
				}
				for _, s := range []*seat{survivor, other} {
					if index <= ends[s] {
						s.commit(entry)
					}
				}
			}
			survivor.force(1)
			sent := other.followForce(t, survivor)
			other.wantSameRecords(t, survivor)
			if lacked := int(ends[survivor] - min(ends[survivor], ends[other])); !deletes && sent != lacked {
				t.Errorf("it was sent %d records, and lacked %d", sent, lacked)
			}
		})
	}
}

func TestASeatKeepsAnAgedCopyWhateverEitherHasSwept(t *testing.T) {
	t.Parallel()
	for sweeps := range 4 {
		survivor, other := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
		for i, s := range []*seat{survivor, other} {
			s.chat(rand.New(rand.NewPCG(1, 1)), 12, 8)
			if s.retain(5); sweeps&(1<<i) != 0 {
				s.expire()
			}
		}
		other.chat(rand.New(rand.NewPCG(1, 2)), 1, 8)
		survivor.force(1)
		if sent := other.followForce(t, survivor); sent > 0 && sweeps != 2 {
			t.Errorf("with sweeps %02b it was sent %d records", sweeps, sent)
		}
		survivor.expire()
		other.expire()
		other.wantSameRecords(t, survivor)
	}
}

func TestASeatKeepsNothingOfACopyThatIsNotTheSurvivors(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(s *seat){
		"another history": func(s *seat) { s.save("club", "c", []byte("other")) },
		"a text that no deletion has taken": func(s *seat) {
			id := s.save("club", "c", []byte("text"))
			ok(s.repair(func(batch *pebble.Batch) error { return s.eraseStored(batch, "club", id) }))
		},
	} {
		survivor, other := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
		for _, s := range []*seat{survivor, other} {
			s.save("bar", "a", []byte("text"))
			s.save("club", "b", []byte("text"))
		}
		survivor.save("club", "c", []byte("text"))
		spoil(other)
		survivor.force(1)
		if sent := other.followForce(t, survivor); sent != 3 {
			t.Errorf("with %s it was sent %d records of 3", name, sent)
		}
		other.wantSameRecords(t, survivor)
	}
}

// A spare with an old note can have lost a table of heads.
func TestASeatKeepsNoRecordOfAChannelWhoseHeadItHasLost(t *testing.T) {
	t.Parallel()
	survivor, other := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	for _, s := range []*seat{survivor, other} {
		s.save("bar", "a", []byte("text"))
		s.save("club", "b", []byte("text"))
	}
	other.save("club", "c", []byte("lost by the force"))
	ok(other.repair(func(batch *pebble.Batch) error { return batch.Delete(other.channelKey("club"), nil) }))
	survivor.force(1)
	other.followForce(t, survivor)
	other.wantSameRecords(t, survivor)
}

func TestASeatKeepsNoValueThroughAForce(t *testing.T) {
	t.Parallel()
	var survivor, other *stateSeat
	for _, s := range []**stateSeat{&survivor, &other} {
		*s = &stateSeat{seat: open(t, vfs.NewMem(), "/data")}
		(*s).save("club", "a", []byte("text"))
		(*s).setTopic("first")
	}
	other.setTopic("lost")
	other.readAll(&wire.StateQuery{Channel: "club"})
	survivor.force(1)
	if sent := other.followForce(t, survivor.seat); sent != 1 {
		t.Errorf("it was sent %d records, for one value", sent)
	}
	other.wantSameRecords(t, survivor.seat)
	got, _, _ := other.readAll(&wire.StateQuery{Channel: "club"})
	if want, _, _ := survivor.readAll(&wire.StateQuery{Channel: "club"}); len(want) == 0 || !maps.Equal(got, want) {
		t.Errorf("it shows %v, and the survivor %v", got, want)
	}
}
