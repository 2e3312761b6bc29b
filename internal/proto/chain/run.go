package chain

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/proto/wire"
)

// RunBytes is the size at which a run is cut. One record more can follow, and still fits a frame.
const RunBytes = 256 << 10

// Run is consecutive records of one channel, with the chain hash after each. It is immutable.
// One without records marks a head.
type Run struct {
	after    uint64
	previous Hash
	records  []byte
	// Offsets in marks count from base, so that a slice can share its parent's marks.
	base  int
	marks []mark
}

type mark struct {
	end  int
	hash Hash
}

// NewRun hashes the records that follow the given place, and checks their form and numbering.
// It keeps records without copying.
func NewRun(after uint64, previous Hash, records []byte) (Run, error) {
	run := Run{after: after, previous: previous, records: records}
	if after > MaxSeq {
		return Run{}, fmt.Errorf("a run after seq %d is out of range", after)
	}
	run.marks = make([]mark, 0, len(records)/1024)
	for offset, hash := 0, previous; offset < len(records); {
		record, err := NextRecord(records[offset:])
		if err != nil {
			return Run{}, err
		}
		if seq := record.ID().Seq(); seq != run.Through()+1 {
			return Run{}, fmt.Errorf("record %d follows record %d", seq, run.Through())
		}
		offset, hash = offset+len(record), record.Extend(hash)
		run.marks = append(run.marks, mark{offset, hash})
	}
	return run, nil
}

// At returns the empty run that marks a head.
func At(seq uint64, hash Hash) Run { return Run{after: seq, previous: hash} }

// ParseRun is NewRun for a run from a frame. It does not look at the seal.
func ParseRun(frame *wire.Run) (Run, error) {
	if len(frame.GetPrevious()) != len(Hash{}) {
		return Run{}, errors.New("a run lacks its previous hash")
	}
	return NewRun(frame.After, Hash(frame.Previous), frame.Records)
}

// Concat copies runs into one. Each must begin where the one before it ends.
func Concat(runs []Run) Run {
	if len(runs) == 1 {
		return runs[0]
	}
	size := 0
	for _, run := range runs {
		size += run.Bytes()
	}
	whole := Run{after: runs[0].after, previous: runs[0].previous, records: make([]byte, 0, size)}
	whole.marks = make([]mark, 0, runs[len(runs)-1].Through()-whole.after)
	for _, run := range runs {
		for _, m := range run.marks {
			whole.marks = append(whole.marks, mark{m.end - run.base + len(whole.records), m.hash})
		}
		whole.records = append(whole.records, run.records...)
	}
	return whole
}

// After returns the seq before the first record.
func (r Run) After() uint64 { return r.after }

// Through returns the seq of the last record, or After if there is none.
func (r Run) Through() uint64 { return r.after + uint64(len(r.marks)) }

// Len returns the number of records.
func (r Run) Len() int { return len(r.marks) }

// Bytes returns the size of the records.
func (r Run) Bytes() int { return len(r.records) }

// Hash returns the chain hash at Through.
func (r Run) Hash() Hash { return r.HashAt(r.Through()) }

// HashAt returns the chain hash at a seq from After to Through.
func (r Run) HashAt(seq uint64) Hash {
	if seq == r.after {
		return r.previous
	}
	return r.marks[seq-r.after-1].hash
}

func (r Run) offsetAfter(seq uint64) int {
	if seq == r.after {
		return 0
	}
	return r.marks[seq-r.after-1].end - r.base
}

// Record returns the record with a seq from After+1 to Through.
func (r Run) Record(seq uint64) Record {
	end := r.offsetAfter(seq)
	return r.records[r.offsetAfter(seq-1):end:end]
}

// Slice returns the part from after+1 to through, as far as the run has it, without copying.
func (r Run) Slice(after, through uint64) Run {
	after = min(max(after, r.after), r.Through())
	through = min(max(through, after), r.Through())
	start := r.offsetAfter(after)
	return Run{
		after:    after,
		previous: r.HashAt(after),
		records:  r.records[start:r.offsetAfter(through)],
		base:     r.base + start,
		marks:    r.marks[after-r.after : through-r.after],
	}
}

// Clone returns a copy that holds on to no memory of a longer run.
func (r Run) Clone() Run {
	r.records, r.marks = slices.Clone(r.records), slices.Clone(r.marks)
	return r
}

// Since returns the part that follows seq.
func (r Run) Since(seq uint64) Run { return r.Slice(seq, r.Through()) }

// Cut returns the start of the run, up to the record that reaches RunBytes.
func (r Run) Cut() Run {
	count := sort.Search(len(r.marks), func(i int) bool { return r.marks[i].end-r.base >= RunBytes })
	return r.Slice(r.after, r.after+uint64(count)+1)
}

// Frame returns the run as it is sent.
func (r Run) Frame(channel string, seal *wire.Seal) *wire.Run {
	return &wire.Run{Channel: channel, After: r.after, Previous: r.previous[:], Records: r.records, Seal: seal}
}
