package rawfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const keys = 4

var options = sstable.ReaderOptions{KeySchemas: sstable.MakeKeySchemas(&schema)}

// tableOf returns one with a block for each key.
func tableOf(t *testing.T, compression *block.CompressionProfile) []byte {
	file := new(objstorage.MemObj)
	table := sstable.NewWriter(file, sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev6, BlockSize: 1, IndexBlockSize: 1 << 20, Compression: compression, KeySchema: &schema})
	for i := range keys {
		if err := table.Set(fmt.Append(nil, i), []byte(strings.Repeat(fmt.Sprint(i), 100))); err != nil {
			t.Fatal(err)
		}
	}
	if err := table.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Data()
}

func countSound(t *testing.T, data []byte) (count int) {
	for w := range Table(data, options) {
		if w.Op != Set || string(w.Value) != strings.Repeat(string(w.Key), 100) {
			t.Fatalf("the table never had %+v", w)
		}
		count++
	}
	return count
}

func TestAnyBadByteCostsAtMostItsBlock(t *testing.T) {
	sound := tableOf(t, block.NoCompression)
	for at := range sound {
		data := slices.Clone(sound)
		data[at] ^= 0x55
		if count := countSound(t, data); count < keys-1 {
			t.Errorf("byte %d of %d has cost %d keys", at, len(data), keys-count)
		}
		countSound(t, sound[:at])
	}
}

func TestACompressedTableIsPassedOver(t *testing.T) {
	if count := countSound(t, tableOf(t, block.SnappyCompression)); count != 0 {
		t.Errorf("it gave %d keys", count)
	}
}
