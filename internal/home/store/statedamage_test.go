package store

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (s *stateSeat) setTopic(value string) {
	s.send("ada", keyed.Write{Name: "topic", Value: []byte(value)}.Content(clubLog, value))
}

// setOldTopics leaves them older than any message that is kept.
func (s *stateSeat) setOldTopics(values ...string) {
	for _, value := range values {
		s.setTopic(value)
	}
	s.cutoff = s.now()
	s.send("ada", &wire.Content{Channel: "club", Key: "later"})
}

func TestADamagedTableCostsNoValueAndLetsNoRetryOverwriteOne(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]byte{"records": kindRecord, "send keys": kindName, "tombstones": kindTombstone, "the index": kindIndex} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			for _, s := range []*stateSeat{{seat: p.seat}, {seat: p.helper}} {
				s.write("ada", keyed.Write{Name: "away", Clears: true})
				s.setOldTopics("first", "second")
				ok(s.TendIndex(t.Context()))
			}
			ok(p.store.db.Flush())
			var paths []string
			for _, table := range must(p.store.tablesIn(p.bounds(kind))) {
				paths = append(paths, "/data/db/"+fileOf(table))
			}
			p.restart(10, nil, paths...)
			if err := p.store.Scrub(t.Context()); err != nil || len(must(p.Rots())) == 0 {
				t.Fatalf("the damage is not one that can be mended: %v", err)
			}
			// A survivor has nobody to ask for send keys.
			for rots := must(p.Rots()); kind != kindRecord && len(rots) > 0; rots = must(p.Rots()) {
				ok(p.Rewrite(t.Context(), rots[0]))
			}
			p.mendAll()
			ok(p.Prove(t.Context()))
			s := &stateSeat{seat: p.seat}
			s.setTopic("first")
			if got, _, _ := s.readAll(&wire.StateQuery{}); len(got) != 1 || got[entry{name: "topic", owner: "ada"}] != "second" {
				t.Errorf("after a retry of the first write, the state is %v", got)
			}
		})
	}
}

func TestASpareWithAValueThatAForceHasLostIsRedundantOnceThatIsReplaced(t *testing.T) {
	t.Parallel()
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data")}
	ok(s.Write([]*replica.Write{{Hard: &savepb.Hard{Version: 1}}}))
	s.setOldTopics("only here")
	afterAll := s.now()
	must(s.WriteSpare(t.Context()))
	must(s.Rebuild(&replica.Write{Rebuild: &replica.Rebuild{}, Hard: &savepb.Hard{Epoch: 1, Version: 1}}))
	if err := s.CheckSpareRedundant(t.Context(), expiry.Cutoff{All: afterAll}); err == nil || !strings.Contains(err.Error(), `"club (state)"`) {
		t.Errorf("the check gave %v", err)
	}
	shard := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), passed: time.Hour}
	shard.setTopic("later")
	ok(s.Stage(1, clubLog, must(shard.Page(clubLog, 0, 1))))
	if err := s.CheckSpareRedundant(t.Context(), expiry.Cutoff{All: afterAll}); err != nil {
		t.Errorf("once the value has been replaced, the check gave %v", err)
	}
}

func TestAFolderOfTheUnreleasedBuildIsRefusedAsItIs(t *testing.T) {
	t.Parallel()
	files := vfs.NewMem()
	s := &stateSeat{seat: open(t, files, "/data"), level: feature.State}
	s.setTopic("chess")
	label := must(s.store.get(s.store.db, labelKey))
	label[0] = 9
	ok(s.store.db.Set(labelKey, label, pebble.Sync))
	for range 2 {
		if err := s.store.claim(network); err == nil || !strings.Contains(err.Error(), "unreleased") || errors.Is(err, ErrDamaged) {
			t.Errorf("claiming it gave %v", err)
		}
	}
	if now := must(s.store.get(s.store.db, labelKey)); !bytes.Equal(now, label) {
		t.Errorf("the label has become %x", now)
	}
}

func TestASpareWithAValueAndItsClearingIsRedundantThoughAForceHasLostBoth(t *testing.T) {
	t.Parallel()
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data")}
	ok(s.Write([]*replica.Write{{Hard: &savepb.Hard{Version: 1}}}))
	s.write("ada", keyed.Write{Name: "topic", Value: []byte("old")})
	s.write("ada", keyed.Write{Name: "topic", Clears: true})
	must(s.WriteSpare(t.Context()))
	must(s.Rebuild(&replica.Write{Rebuild: &replica.Rebuild{}, Hard: &savepb.Hard{Epoch: 1, Version: 1}}))
	if err := s.CheckSpareRedundant(t.Context(), expiry.Cutoff{}); err != nil {
		t.Error(err)
	}
}
