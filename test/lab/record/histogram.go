package record

import (
	"math"
	"math/bits"
)

// Significant bits that a histogram keeps of a value: an error of up to 3%, or 13% if it is coarse.
const (
	fineBits   = 6
	coarseBits = 4
)

// Histogram counts values that are not negative. Quantiles round up, and the maximum is exact.
type Histogram struct {
	// Counts holds every bucket from the First on. Bits is their precision.
	Counts      []int64 `json:",omitempty"`
	First, Bits int     `json:",omitempty"`
	Max         int64   `json:",omitempty"`
}

// Add counts a value a number of times.
func (h *Histogram) Add(value, count int64) { h.add(value, count, fineBits) }

func (h *Histogram) add(value, count int64, precision int) {
	value = max(value, 0)
	dropped := max(bits.Len64(uint64(value))-precision, 0)
	h.Bits, h.Max = precision, max(h.Max, value)
	*h.bucket(dropped<<(precision-1) + int(value>>dropped)) += count
}

func (h *Histogram) bucket(number int) *int64 {
	if len(h.Counts) == 0 {
		h.First = number
	}
	if number < h.First {
		h.Counts, h.First = append(make([]int64, h.First-number), h.Counts...), number
	}
	for number >= h.First+len(h.Counts) {
		h.Counts = append(h.Counts, 0)
	}
	return &h.Counts[number-h.First]
}

// largestIn returns the largest value of a bucket.
func (h Histogram) largestIn(number int) int64 {
	dropped := max(number>>(h.Bits-1)-1, 0)
	return int64(number-dropped<<(h.Bits-1)+1)<<dropped - 1
}

// Merge adds all that other counted, which must have been at the same precision.
func (h *Histogram) Merge(other Histogram) {
	for i, count := range other.Counts {
		*h.bucket(other.First + i) += count
	}
	h.Bits, h.Max = max(h.Bits, other.Bits), max(h.Max, other.Max)
}

// Count returns how many values were counted.
func (h Histogram) Count() (total int64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// Quantile returns a value that the given share of those counted does not exceed.
func (h Histogram) Quantile(share float64) int64 {
	rank := int64(math.Ceil(share * float64(h.Count())))
	for i, count := range h.Counts {
		if rank -= count; rank <= 0 {
			return min(h.largestIn(h.First+i), h.Max)
		}
	}
	return h.Max
}

// Histograms is a family of histograms, one for each key.
type Histograms map[int64]Histogram

func (family *Histograms) update(key int64, change func(*Histogram)) {
	if *family == nil {
		*family = Histograms{}
	}
	histogram := (*family)[key]
	change(&histogram)
	(*family)[key] = histogram
}

func (family *Histograms) merge(other Histograms) {
	for key, histogram := range other {
		family.update(key, func(h *Histogram) { h.Merge(histogram) })
	}
}

// Between merges the histograms whose keys lie from one bound up to another.
func (family *Histograms) Between(from, until int64) (all Histogram) {
	for key, histogram := range *family {
		if key >= from && key < until {
			all.Merge(histogram)
		}
	}
	return all
}
