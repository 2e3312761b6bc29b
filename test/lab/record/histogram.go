package record

import (
	"maps"
	"math"
	"math/bits"
	"slices"
)

// Significant bits that a histogram keeps of a value: an error of up to 3%, or 25% if it is coarse.
const (
	fineBits   = 6
	coarseBits = 3
)

// Histogram counts values that are not negative. Quantiles round up, and the maximum is exact.
type Histogram struct {
	// Counts is keyed by a bucket's largest value.
	Counts map[int64]int64 `json:",omitempty"`
	Max    int64           `json:",omitempty"`
}

// Add counts a value a number of times.
func (h *Histogram) Add(value, count int64) { h.add(value, count, fineBits) }

func (h *Histogram) add(value, count int64, precision int) {
	value = max(value, 0)
	if h.Counts == nil {
		h.Counts = map[int64]int64{}
	}
	h.Counts[value|(1<<max(bits.Len64(uint64(value))-precision, 0)-1)] += count
	h.Max = max(h.Max, value)
}

// Merge adds all that other counted.
func (h *Histogram) Merge(other Histogram) {
	if h.Counts == nil {
		h.Counts = map[int64]int64{}
	}
	for bucket, count := range other.Counts {
		h.Counts[bucket] += count
	}
	h.Max = max(h.Max, other.Max)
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
	for _, bucket := range slices.Sorted(maps.Keys(h.Counts)) {
		if rank -= h.Counts[bucket]; rank <= 0 {
			return min(bucket, h.Max)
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
