package rawfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const forgedKey = "forged"

func keysOf(writes iter.Seq[Write]) (keys []string) {
	for w := range writes {
		keys = append(keys, string(w.Key))
	}
	return keys
}

// tableWith returns one with a block for each write.
func tableWith(t testing.TB, writes ...Write) []byte {
	file := new(objstorage.MemObj)
	table := sstable.NewWriter(file, sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev6, BlockSize: 1, IndexBlockSize: 1 << 20, Compression: block.NoCompression, KeySchema: &schema})
	for _, w := range writes {
		if err := table.Set(w.Key, w.Value); err != nil {
			t.Fatal(err)
		}
	}
	if err := table.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Data()
}

// tableWithForgedEnd has a payload with the second block, the index and the footer of another table, each at its own offset.
func tableWithForgedEnd(t testing.TB) (data []byte, forgedEnd int) {
	other := tableWith(t, Write{Key: []byte("a"), Value: make([]byte, 500)}, Write{Key: []byte(forgedKey)})
	payload := bytes.Repeat([]byte("x"), 2*len(other))
	writes := []Write{{Key: []byte("a"), Value: payload}, {Key: []byte("b")}}
	copy(payload, other[bytes.Index(tableWith(t, writes...), payload):])
	return tableWith(t, writes...), len(other)
}

func TestAPayloadAtTheEndOfACutTableIsNotItsFooter(t *testing.T) {
	data, _ := tableWithForgedEnd(t)
	for end := range data {
		if slices.Contains(keysOf(Table(data[:end], options)), forgedKey) {
			t.Fatalf("cut at %d, the table has a key from a payload", end)
		}
	}
}

func TestAChecksumInAPayloadDoesNotEndItsBlock(t *testing.T) {
	other := tableWith(t, Write{Key: []byte(forgedKey)})
	payload := bytes.Repeat([]byte("x"), 2*len(other))
	write := Write{Key: []byte("a"), Value: payload}
	before, _, _ := bytes.Cut(tableWith(t, write), payload)
	copy(payload, append(binary.LittleEndian.AppendUint32([]byte{0}, Sum(append(before, 0))), other...))
	data := tableWith(t, write)
	if got := keysOf(Table(data[:len(data)-1], options)); !slices.Equal(got, []string{"a"}) {
		t.Errorf("the table has the keys %q", got)
	}
}

func TestABlocksHeaderGivesItsSizeWhateverItsRows(t *testing.T) {
	for _, rows := range []int{1, 64, 65, 4097} {
		for _, obsolete := range []bool{false, true} {
			file := new(objstorage.MemObj)
			table := sstable.NewRawWriter(file, sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev6, BlockSize: 1 << 20, Compression: block.NoCompression, KeySchema: &schema})
			for row := range rows {
				if err := table.Add(pebble.MakeInternalKey(fmt.Appendf(nil, "%05d", row), 1, pebble.InternalKeyKindSet), nil, obsolete); err != nil {
					t.Fatal(err)
				}
			}
			if err := table.Close(); err != nil {
				t.Fatal(err)
			}
			if got := len(keysOf(Table(file.Data()[:len(file.Data())-1], options))); got != rows {
				t.Errorf("without its footer, a table of %d rows has %d (obsolete: %v)", rows, got, obsolete)
			}
		}
	}
}

func batchOf(number uint64, key string, value []byte) []byte {
	var batch pebble.Batch
	_ = batch.Set([]byte(key), value, nil)
	binary.LittleEndian.PutUint64(batch.Repr(), number)
	return batch.Repr()
}

// chunkOf returns one of log 9.
func chunkOf(batch []byte) []byte {
	const wholeWithNumber = 5
	summed := append(binary.LittleEndian.AppendUint32([]byte{wholeWithNumber}, 9), batch...)
	return append(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(nil, Sum(summed)), uint16(len(batch))), summed...)
}

// reusedLog returns log 9, which has ended just where a payload of log 4 begins.
func reusedLog(payload []byte) []byte {
	endOfLog4 := []byte{0, 0, 0, 0, 0, 0, 5, 5, 0, 0, 0}
	return slices.Concat(chunkOf(batchOf(100, "a", nil)), chunkOf(batchOf(101, "b", nil)), payload, endOfLog4)
}

func TestAnOlderLogsPayloadDoesNotContinueALog(t *testing.T) {
	for name, batch := range map[string][]byte{
		"an early write": batchOf(1, forgedKey, nil),
		"a late write":   batchOf(1<<40, forgedKey, nil),
		"half a write":   batchOf(102, forgedKey, nil)[:13],
	} {
		if got := keysOf(Log(reusedLog(chunkOf(batch)), 9)); !slices.Equal(got, []string{"a", "b"}) {
			t.Errorf("%s: the log has the keys %q", name, got)
		}
	}
}

// addDamage seeds a fuzz test with places to spoil and to cut.
func addDamage(f *testing.F, size int) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		f.Add(random.UintN(uint(size)), byte(1<<random.IntN(8)), uint8(random.IntN(2)*random.IntN(256)), random.UintN(uint(2*size)))
	}
}

func spoilt(data []byte, at uint, flip byte, zeros uint8, end uint) []byte {
	data = slices.Clone(data)
	rest := data[at%uint(len(data)):]
	clear(rest[:min(int(zeros), len(rest))])
	rest[0] ^= flip
	return data[:min(end, uint(len(data)))]
}

func FuzzNoDamageMakesALogsPayloadAWrite(f *testing.F) {
	var data []byte
	for i := range uint64(8) {
		data = append(data, chunkOf(batchOf(i, fmt.Sprint(i), bytes.Repeat(chunkOf(batchOf(i+1, forgedKey, nil)), 10)))...)
	}
	addDamage(f, len(data))
	f.Fuzz(func(t *testing.T, at uint, flip byte, zeros uint8, end uint) {
		if slices.Contains(keysOf(Log(spoilt(data, at, flip, zeros, end), 9)), forgedKey) {
			t.Error("the log has a key from a payload")
		}
	})
}

func FuzzNoDamageMakesATablesPayloadAWrite(f *testing.F) {
	data, forgedEnd := tableWithForgedEnd(f)
	addDamage(f, len(data))
	f.Fuzz(func(t *testing.T, at uint, flip byte, zeros uint8, end uint) {
		// With that very cut and no first header, the file is the other table with a damaged first block.
		same := end == uint(forgedEnd) && at%uint(len(data)) < 64
		if slices.Contains(keysOf(Table(spoilt(data, at, flip, zeros, end), options)), forgedKey) && !same {
			t.Error("the table has a key from a payload")
		}
	})
}

func FuzzAnyBatchLeavesThoseBeforeIt(f *testing.F) {
	whole := batchOf(102, "c", make([]byte, 200))
	for end := range whole {
		f.Add(whole[:end])
	}
	f.Fuzz(func(t *testing.T, batch []byte) {
		if got := keysOf(Log(reusedLog(chunkOf(batch)), 9)); len(got) < 2 || got[0] != "a" || got[1] != "b" {
			t.Errorf("the log has the keys %q", got)
		}
	})
}
