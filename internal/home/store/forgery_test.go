package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store/rawfile"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

const asideLog = "/data/damaged-1/000009.log"

// chunkWith returns a chunk of asideLog with one write.
func chunkWith(number uint64, key, value []byte) []byte {
	var batch pebble.Batch
	ok(batch.Set(key, value, nil))
	binary.LittleEndian.PutUint64(batch.Repr(), number)
	summed := append([]byte{5, 9, 0, 0, 0}, batch.Repr()...)
	return append(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(nil, rawfile.Sum(summed)), uint16(batch.Len())), summed...)
}

func besideLog(t *testing.T, log []byte) *onlyCopy {
	c := newOnlyCopy(t)
	c.crash()
	c.restart()
	ok(c.files.MkdirAll(filepath.Dir(asideLog), 0o700))
	writeFile(c.files, asideLog, log)
	return c
}

func TestOnlyBytesThatNoUserCanHaveWrittenAddATombstone(t *testing.T) {
	t.Parallel()
	erasure := savepb.Encode(apply.EncodeTombstones(apply.NewErasure("ada", chain.NewID(stampOf(9), 7, 1, 0))))
	first, second := chunkWith(1, []byte("a"), nil), chunkWith(2, append(prefix(kindTombstone, 7, 0), make([]byte, nameHashBytes)...), erasure)
	endOfOlderLog := []byte{0, 0, 0, 0, 0, 0, 5, 5, 0, 0, 0}
	damagedPost := chunkWith(1, []byte("a"), second)
	clear(damagedPost[:8])
	for name, test := range map[string]struct {
		log  []byte
		want int
	}{
		"the store's own write":                {slices.Concat(first, second), 1},
		"in the rest of an older log":          {slices.Concat(first, []byte("some older text"), second, endOfOlderLog), 0},
		"just where that rest begins":          {slices.Concat(first, second, endOfOlderLog), 0},
		"in a chunk whose header has been hit": {damagedPost, 0},
	} {
		c := besideLog(t, test.log)
		// The first purge must not take away what the second goes by.
		for range 2 {
			ok(c.store.AsidePurge().Run(t.Context(), network, noCutoff))
		}
		if got := must(c.Tombstones(apply.Name{User: "ada"})); len(got) != test.want {
			t.Errorf("%s: the set has %d erasures", name, len(got))
		}
	}
}

func TestAPayloadThatLooksLikeALongRecordHidesNoDeletedText(t *testing.T) {
	t.Parallel()
	deleted := chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(stampOf(5), 7, 0, 2), User: "ada", Key: "k", Payload: fmt.Appendf(nil, "%200s", "secret")})
	for _, stamp := range []chain.Stamp{stampOf(1), stampOf(4)} {
		for _, reach := range []int{100, len(deleted)} {
			forged := chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(stamp, 7, 0, 1), User: "eve", Key: "k", Payload: deleted[:reach]})
			log := chunkWith(1, []byte("a"), append(forged, deleted[reach:]...))
			log[0]++
			c := besideLog(t, log)
			ok(Deletions{c.Shard}.Add(apply.NewTombstone("club", deleted, nil)))
			ok(c.store.AsidePurge().Run(t.Context(), network, func(uint32) expiry.Cutoff { return expiry.Cutoff{All: stampOf(2)} }))
			if bytes.Contains(readFile(c.files, asideLog), []byte("secret")) {
				t.Errorf("the text stays behind a payload of %v that claims %d of its bytes", stamp, reach)
			}
		}
	}
}

// After a crash, Pebble reads on behind a log's last write.
func TestNoLogIsWrittenOverAnOlderOnesPayloads(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := open(t, vfs.Default, dir)
	for round := range 5 {
		s.save("club", fmt.Sprint(round), bytes.Repeat([]byte("payload"), 100))
		ok(s.store.db.Flush())
		if newest := slices.Max(must(filepath.Glob(dir + "/db/*.log"))); bytes.Contains(must(os.ReadFile(newest)), []byte("payload")) {
			t.Fatalf("%s begins with payloads in it", filepath.Base(newest))
		}
	}
}
