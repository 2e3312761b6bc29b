// Package phases works out where a run's time went: for each phase, when the machines finished, what they
// did until then, what requests waited for, and why the last were last. test/lab/README.md defines each figure.
package phases

import (
	"math"

	"github.com/shardline/shardline/test/lab/record"
)

// Table is where a run's time went.
type Table struct {
	Phases []Phase `json:"phases"`
	// Requests and Waits are over the whole run.
	Requests []Requests `json:"requests"`
	Waits    []Wait     `json:"waits"`
}

// Phase is the cold start, the calm, or the time from one fault line to the next.
type Phase struct {
	Name   string `json:"name"`
	FromMS int64  `json:"from_ms"`
	// Entry is set if peers start or return in it. A machine has then finished once its last peer has caught up.
	// In other phases its figure is its slowest delivery.
	Entry bool `json:"entry"`
	// Peers describes the machines that carry peers, and Bridges those that carry bridges.
	Peers    Side       `json:"peer_hosts"`
	Bridges  Side       `json:"bridge_hosts"`
	Requests []Requests `json:"requests"`
	Waits    []Wait     `json:"waits"`
	Work     Work       `json:"work"`
}

// Side is one kind of machine in one phase.
type Side struct {
	Finish Finish `json:"finish,omitzero"`
	// Use is up to the 90% point of the peers' hosts, and Spent up to their last.
	Use   Use   `json:"use"`
	Spent Spent `json:"spent"`
	Tail  Tail  `json:"tail,omitzero"`
}

// Finish is when half of the machines had finished, when nine in ten had, and when all had.
type Finish struct {
	Machines int   `json:"machines"`
	HalfMS   int64 `json:"half_ms"`
	MostMS   int64 `json:"p90_ms"`
	LastMS   int64 `json:"last_ms"`
}

// Requests is the wait of single requests of one kind, in milliseconds.
type Requests struct {
	Name  string  `json:"name"`
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Work is what had to be done in a phase.
type Work struct {
	Posts      int64 `json:"posts"`
	Deliveries int64 `json:"deliveries"`
	// DeliveredMB is payload, by the mean size of the deliveries that were split.
	DeliveredMB float64 `json:"delivered_mb"`
	// Entries are the peers that started or returned, Dials their dials until the welcome, and MissedMB the payload that they fetched.
	Entries  int64   `json:"entries"`
	Dials    int64   `json:"dials"`
	MissedMB float64 `json:"missed_mb"`
}

// requestsOf leaves out the kinds of which there were none.
func requestsOf(list []Requests, name string, us record.Histogram) []Requests {
	if us.Count() == 0 {
		return list
	}
	return append(list, Requests{name, us.Count(), per(us.Quantile(0.5), 1000), per(us.Quantile(0.99), 1000), per(us.Max, 1000)})
}

// per divides to three decimals, and gives 0 where there is nothing to divide by.
func per[A, B int | int64 | float64](amount A, by B) float64 {
	if by == 0 {
		return 0
	}
	return math.Round(1000*float64(amount)/float64(by)) / 1000
}

// rank returns the place of the item that a share of a sorted list does not exceed.
func rank(length int, share float64) int { return max(int(math.Ceil(share*float64(length)))-1, 0) }
