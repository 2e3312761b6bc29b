package trace

import "sort"

// weights lays items end to end on a line, each as long as its weight. Element i is where item i starts.
type weights []float64

func newWeights(items int, weight func(item int) float64) weights {
	starts := make(weights, items+1)
	for item := range items {
		starts[item+1] = starts[item] + weight(item)
	}
	return starts
}

func (w weights) total() float64 { return w[len(w)-1] }

// find returns the item that covers a point of the line.
func (w weights) find(point float64) int { return sort.SearchFloat64s(w[1:len(w)-1], point) }
