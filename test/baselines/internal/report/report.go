// Package report holds the part of the lab's report that a comparison uses. The other players
// write the same shape.
package report

import (
	"slices"
	"time"
)

// Report is the outcome of playing a trace.
type Report struct {
	// StartedUnixMS is the wall time of the trace's zero.
	StartedUnixMS int64 `json:"started_unix_ms"`
	Deliveries    int   `json:"deliveries"`
	// Broken counts each kind of broken promise: lost, duplicated, misordered, late and so on.
	Broken map[string]int `json:"broken"`
	Sends  struct {
		Refusals int `json:"refusals"`
	} `json:"sends"`
	DeliveryMS Spread `json:"delivery_ms"`
	Cost       struct {
		CopiesPerDelivery float64 `json:"copies_per_delivery"`
		// ServerKBPerLink is how much the servers' private memory grew for each connection.
		ServerKBPerLink float64 `json:"bridge_kb_per_link"`
	} `json:"cost"`
	Timeline []struct {
		BridgeCores struct {
			Max float64 `json:"max"`
		} `json:"bridge_cores"`
	} `json:"timeline,omitempty"`
	// Rates are what the servers spent on a delivery.
	Rates struct {
		ServerCPUUS float64 `json:"bridge_cpu_us_per_delivery"`
		ServerBytes float64 `json:"bridge_bytes_per_delivery"`
	} `json:"rates"`
}

// Spread sums up waits, in milliseconds.
type Spread struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// SpreadOf sorts waits and sums them up.
func SpreadOf(waits []time.Duration) Spread {
	if len(waits) == 0 {
		return Spread{}
	}
	slices.Sort(waits)
	return Spread{P50: MS(waits[len(waits)/2]), P99: MS(waits[len(waits)*99/100]), Max: MS(waits[len(waits)-1])}
}

// MS converts to milliseconds.
func MS(wait time.Duration) float64 { return float64(wait) / float64(time.Millisecond) }
