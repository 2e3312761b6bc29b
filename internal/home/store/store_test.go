package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

var (
	// Of nine shards, the channel "club" is at home in the one that the tests use.
	network = &netmap.Map{Network: identity.Key{1}, Shards: make([]netmap.Shard, 9)}
	quiet   = slog.New(slog.DiscardHandler)
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func ok(err error) { must(0, err) }

// seat is a Shard with a log that the test writes, one entry a millisecond.
type seat struct {
	*Shard
	saved  replica.Saved
	cutoff chain.Stamp
}

func open(t testing.TB, files vfs.FS, dir string) *seat {
	folder := must(Lock(files, dir))
	s := must(folder.Open(network, quiet))
	t.Cleanup(func() { ok(errors.Join(s.Close(), folder.Close())) })
	shard, saved, err := s.Load(7)
	ok(err)
	return &seat{Shard: shard, saved: saved}
}

func stampOf(index uint64) chain.Stamp { return chain.Stamp(1_900_000_000_000+index) << 16 }

func (s *seat) entry(term, index uint64, channel, key string, payload []byte) *raftpb.Entry {
	send := &wire.Content{
		Channel: channel, User: "ada", Key: key, Payload: payload, Sender: make([]byte, 32), Salt: make([]byte, 16),
		ExpiresMs: stampOf(index).UnixMilli(),
	}
	batch := &savepb.Batch{Stamp: uint64(stampOf(index)), Cutoff: uint64(s.cutoff), Sends: [][]byte{savepb.Encode(send)}}
	return &raftpb.Entry{Term: &term, Index: &index, Data: savepb.Encode(batch)}
}

func (s *seat) commit(entry *raftpb.Entry) apply.Outcome {
	entries := []*raftpb.Entry{entry}
	ok(s.Write([]*replica.Write{{Entries: entries, Sync: true}}))
	return must(s.Apply(replica.Apply{Epoch: s.epoch, Entries: entries})).Outcomes[entry.GetIndex()][0]
}

func (s *seat) save(channel, key string, payload []byte) chain.ID {
	return s.commit(s.entry(1, s.last+1, channel, key, payload)).ID
}

func (s *seat) sweep() {
	for next := must(s.Sweep("")); next != ""; {
		next = must(s.Sweep(next))
	}
}

func (s *seat) found(epoch uint32) {
	hard := &savepb.Hard{Epoch: epoch, BaseTerm: 1, BaseIndex: s.last + 1}
	must(s.Rebuild(&replica.Write{Hard: hard, Rebuild: &replica.Rebuild{Found: true}}))
}

func TestAFolderInUseOrOfAnotherNetworkIsRefused(t *testing.T) {
	dir := t.TempDir()
	folder := must(Lock(vfs.Default, dir))
	defer folder.Close()
	if _, err := Lock(vfs.Default, dir); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second lock: %v", err)
	}
	ok(must(folder.Open(network, quiet)).Close())
	if _, err := folder.Open(&netmap.Map{Network: identity.Key{2}, Shards: network.Shards}, quiet); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "belongs to network") {
		t.Errorf("another network: %v", err)
	}
	if _, err := Lock(vfs.Default, filepath.Join(dir, "LOCK")); err == nil || strings.Contains(err.Error(), "in use") {
		t.Errorf("a file for a folder: %v", err)
	}
}

func TestTablesWithoutAManifestAreDamage(t *testing.T) {
	dir := t.TempDir()
	folder := must(Lock(vfs.Default, dir))
	defer folder.Close()
	ok(must(folder.Open(network, quiet)).Close())
	for _, marker := range must(filepath.Glob(filepath.Join(dir, "db", "marker.manifest.*"))) {
		ok(os.Remove(marker))
	}
	if _, err := folder.Open(network, quiet); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestTheLogKeepsOnlyItsLatestTail(t *testing.T) {
	files := vfs.NewCrashableMem()
	s := open(t, files, "/data")
	s.save("club", "a", nil)
	ok(s.Write([]*replica.Write{
		{Entries: []*raftpb.Entry{s.entry(1, 2, "club", "b", nil), s.entry(1, 3, "club", "c", nil)}},
		{Hard: &savepb.Hard{Term: 2, BaseIndex: 1, BaseTerm: 1}, Entries: []*raftpb.Entry{s.entry(2, 2, "club", "d", nil)}, Sync: true},
	}))
	saved := open(t, files.CrashClone(vfs.CrashCloneCfg{}), "/data").saved
	if len(saved.Entries) != 1 || saved.Entries[0].GetTerm() != 2 || saved.Hard.Term != 2 || saved.Progress.Index != 1 {
		t.Errorf("after power loss: %v", saved)
	}
}

func TestPagesAreCutAndChecked(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	for i := range 8 {
		s.save("club", fmt.Sprint(i), make([]byte, chain.RunBytes/4))
	}
	first, second := must(s.Page("club", 0, 8)), must(s.Page("club", 4, 7))
	if first.Through() != 4 || second.Through() != 7 || second.HashAt(4) != first.Hash() || must(s.Page("club", 4, 4)).Hash() != first.Hash() {
		t.Errorf("the pages end at %d and %d, or do not join", first.Through(), second.Through())
	}
	if _, err := s.Page("club", 7, 9); !errors.Is(err, errNotApplied) {
		t.Errorf("past the head: %v", err)
	}
	altered := must(s.store.get(s.store.db, s.recordKey(periodOf(stampOf(1)), "club", 2)))
	altered[len(altered)-1]++
	ok(s.store.db.Set(s.recordKey(periodOf(stampOf(1)), "club", 2), altered, pebble.NoSync))
	ok(s.store.db.Delete(s.recordKey(periodOf(stampOf(1)), "club", 6), pebble.NoSync))
	for _, bounds := range [][2]uint64{{0, 3}, {4, 8}, {4, 6}, {6, 8}, {6, 6}} {
		if _, err := s.Page("club", bounds[0], bounds[1]); !errors.Is(err, ErrDamaged) {
			t.Errorf("page %v: %v", bounds, err)
		}
	}
}

// A seat that has staged part of a snapshot, and then gets the log after all, must decide as the others did.
func TestStagedRecordsDoNotShow(t *testing.T) {
	leader, behind := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	var entries []*raftpb.Entry
	var outcomes []apply.Outcome
	for i, key := range []string{"a", "a", "b", "a", "a"} {
		if i == 3 {
			leader.cutoff = stampOf(3)
		}
		entries = append(entries, leader.entry(1, uint64(i+1), "club", key, []byte{byte(i / 3)}))
		outcomes = append(outcomes, leader.commit(entries[i]))
	}
	if outcomes[1].ID != outcomes[0].ID || outcomes[3].ID.Seq() != 3 {
		t.Fatalf("key a should repeat, expire and serve again: %v", outcomes)
	}
	leader.sweep()
	behind.commit(entries[0])
	view := must(leader.View())
	defer view.Close()
	must(must(leader.Refill(nil, func(channel string, run chain.Run) error { return behind.Stage(0, channel, run) })).Finish(view))
	if head := must(behind.Head("club")); head.ID.Seq() != 1 {
		t.Errorf("the head moved to %d", head.ID.Seq())
	}
	for i := 1; i < len(entries); i++ {
		if got := behind.commit(entries[i]); got.ID != outcomes[i].ID {
			t.Errorf("entry %d came to %v, not %v", i+1, got, outcomes[i])
		}
	}
}

func TestSweepDeletesRecordsAndTheirKeys(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	for i := range 2 * sweepSteps {
		s.save(fmt.Sprint(i%3), fmt.Sprint(i), nil)
	}
	s.cutoff = stampOf(s.last + 1)
	kept := s.save("0", "kept", nil)
	s.sweep()
	for _, kind := range []byte{kindRecord, kindName} {
		count := 0
		lower, upper := s.bounds(kind)
		ok(s.store.scan(s.store.db, lower, upper, func(_, _ []byte) (bool, error) { count++; return true, nil }))
		if count != 1 {
			t.Errorf("%d keys of kind %q are left", count, kind)
		}
	}
	if run := must(s.Page("0", kept.Seq()-1, kept.Seq())); run.Record(kept.Seq()).ID() != kept {
		t.Error("the kept message is gone")
	}
	if _, err := s.Page("0", kept.Seq()-2, kept.Seq()); !errors.Is(err, errExpired) {
		t.Errorf("an expired page: %v", err)
	}
}

func TestASaveSeesWhatASweepOrARebuildDidToItsChannel(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.save("club", "a", nil)
	s.cutoff = stampOf(s.last + 1)
	s.save("club", "b", nil)
	s.sweep()
	s.save("club", "c", nil)
	if c := must(s.channel(s.store.db, "club")); c.gone.ID.Seq() != 1 || c.head.ID.Seq() != 3 {
		t.Errorf("after a sweep the channel is %+v", c)
	}
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1}, Rebuild: &replica.Rebuild{}}))
	if id := s.save("club", "d", nil); id.Seq() != 1 {
		t.Errorf("an emptied channel began at %d", id.Seq())
	}
}

// matches is the model for Spans: it says whether a query's bounds admit a message.
func matches(query *wire.Query, after uint64, id chain.ID) bool {
	return id.Seq() > after && (query.AfterId == nil || bytes.Compare(id[:], query.AfterId) > 0) &&
		(query.BeforeId == nil || bytes.Compare(id[:], query.BeforeId) < 0) && (query.BeforeSeq == 0 || id.Seq() < query.BeforeSeq)
}

func randomQuery(random *rand.Rand, bounds []chain.ID) *wire.Query {
	query := &wire.Query{Channel: "club", Newest: random.IntN(2) == 0}
	maybe := func() bool { return random.IntN(3) == 0 }
	if maybe() {
		query.After = &wire.Cursor{Seq: random.Uint64N(35), Epoch: random.Uint32N(3)}
	}
	if maybe() {
		query.AfterId = bounds[random.IntN(len(bounds))][:]
	}
	if maybe() {
		query.BeforeId = bounds[random.IntN(len(bounds))][:]
	}
	if maybe() {
		query.BeforeSeq = random.Uint64N(35)
	}
	if maybe() {
		query.Limit = new(random.Uint64N(35))
	}
	return query
}

func TestSpansAgreeWithFilteringEveryMessage(t *testing.T) {
	s, random := open(t, vfs.NewMem(), "/data"), rand.New(rand.NewPCG(1, 2))
	var ids, bounds []chain.ID
	for i := range 30 {
		if i == 20 {
			s.found(2)
		}
		ids = append(ids, s.save("club", fmt.Sprint(i), nil))
		bounds = append(bounds, ids[i], chain.FirstIDAt(ids[i].Time()), s.save("other", fmt.Sprint(i), nil))
	}
	for _, gone := range []uint64{0, 5} {
		s.cutoff = ids[gone].Stamp()
		s.save("other", fmt.Sprint("cutoff", gone), nil)
		s.sweep()
		view := must(s.View())
		for range 5000 {
			query := randomQuery(random, bounds)
			if complaint := compare(query, must(view.Spans([]*wire.Query{query}))[0], ids, gone); complaint != "" {
				t.Fatalf("with %d gone, %v: %s", gone, query, complaint)
			}
		}
		for _, id := range ids {
			query := &wire.Query{Channel: "club", After: chain.CursorAt(id)}
			if span := must(view.Spans([]*wire.Query{query}))[0]; span.ResetTo != nil || span.After.Seq != max(id.Seq(), gone) {
				t.Errorf("with %d gone, a message's own cursor %v got %v", gone, query.After, span)
			}
		}
		view.Close()
	}
}

func compare(query *wire.Query, span *wire.Span, ids []chain.ID, gone uint64) string {
	after := uint64(0)
	for _, id := range ids {
		if id.Seq() <= query.After.GetSeq() && id.Epoch() <= query.After.GetEpoch() {
			after = id.Seq()
		}
	}
	if after > 0 && after >= gone && ids[after-1].Epoch() != query.After.Epoch {
		after = 0
	}
	if seq := query.After.GetSeq(); seq >= gone && seq != after {
		// A bare cursor that is off the chain proves nothing.
		after = 0
	}
	if seq := query.After.GetSeq(); seq >= gone {
		onChain := seq == 0 || seq == after && ids[seq-1].Epoch() == query.After.Epoch
		if onChain != (span.ResetTo == nil) || !onChain && span.ResetTo.Seq != after {
			return fmt.Sprintf("want the cursor at %d, on the chain: %v; got %v", after, onChain, span)
		}
	}
	for _, cursor := range []*wire.Cursor{span.After, span.ResetTo} {
		// A client that came back with another time would be reset.
		if seq := cursor.GetSeq(); seq >= max(gone, 1) && cursor.TimeMs != ids[seq-1].Stamp().UnixMilli() {
			return fmt.Sprintf("%v has not the time of %v", cursor, ids[seq-1])
		}
	}
	var want []uint64
	expired := false
	for _, id := range ids {
		if matches(query, after, id) {
			if expired = expired || id.Seq() <= gone; id.Seq() > gone {
				want = append(want, id.Seq())
			}
		}
	}
	more := query.Limit != nil && uint64(len(want)) > *query.Limit
	if query.Limit != nil && uint64(len(want)) >= *query.Limit && query.Newest {
		want, expired = want[len(want)-int(*query.Limit):], expired && !more && *query.Limit > 0
	} else if more {
		want = want[:*query.Limit]
	}
	if span.Through-span.After.Seq != uint64(len(want)) || len(want) > 0 && span.After.Seq+1 != want[0] || span.More != more ||
		expired && span.ExpiredThrough != gone || gone == 0 && span.ExpiredThrough != 0 ||
		span.After.Seq > 0 && span.After.Epoch != ids[span.After.Seq-1].Epoch() {
		return fmt.Sprintf("want %v, more %v, expired %v; got %v", want, more, expired, span)
	}
	return ""
}

func FuzzValues(f *testing.F) {
	f.Add(channel{staged: apply.Mark{ID: chain.NewID(1, 0, 0, 1)}}.encode())
	f.Add(append(channel{}.encode(), make([]byte, tallyBytes)...))
	f.Add(chain.AppendRecord(make([]byte, hashBytes), chain.Fields{User: "ada", Key: "a"}))
	f.Fuzz(func(t *testing.T, value []byte) {
		if c, err := decodeChannel(value); err == nil && value != nil && !bytes.Equal(c.encode(), value) {
			t.Error("a channel's state does not encode as it was read")
		}
		if gaps, err := decodeGaps(value); err == nil && !bytes.Equal(encodeGaps(gaps), value) {
			t.Error("gaps do not encode as they were read")
		}
		if record, mark, err := decodeRecord(value); err == nil && !bytes.HasPrefix(value, append(mark.Hash[:], record...)) {
			t.Error("a record is not what was stored")
		}
	})
}
