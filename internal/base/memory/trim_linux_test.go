//go:build cgo && !race

package memory

import (
	"encoding/binary"
	"math"
	"runtime/debug"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestWhatACacheHasFreedGoesBackToTheSystemOnceMemoryIsShort(t *testing.T) {
	const blocks, blockBytes = 2000, 32 << 10
	// The blocks of the one lie between those of the other, so malloc cannot shrink its heaps by itself.
	freed, kept := filledStore(t, blocks, blockBytes), filledStore(t, blocks, 4<<10)
	defer kept.Close()
	for i := range uint32(blocks) {
		for _, db := range []*pebble.DB{freed, kept} {
			_, value, err := db.Get(binary.BigEndian.AppendUint32(nil, i))
			if err != nil {
				t.Fatal(err)
			}
			value.Close()
		}
	}
	freed.Close()
	debug.FreeOSMemory()
	trimIfOver(math.MaxUint64)
	before := residentBytes()
	if trimIfOver(before / 2); residentBytes() > before-blocks*blockBytes/2 {
		t.Errorf("it held %d MiB, and then %d", before>>20, residentBytes()>>20)
	}
}

func filledStore(t *testing.T, count uint32, bytes int) *pebble.DB {
	db, err := pebble.Open(t.TempDir(), &pebble.Options{CacheSize: 256 << 20, DisableWAL: true})
	for i := uint32(0); i < count && err == nil; i++ {
		err = db.Set(binary.BigEndian.AppendUint32(nil, i), make([]byte, bytes), pebble.NoSync)
	}
	if err == nil {
		err = db.Flush()
	}
	if err != nil {
		t.Fatal(err)
	}
	return db
}
