package surge

import "time"

const (
	// tolerated is how far the network may run ahead of its budget, in seconds of that, with no pressure. It
	// covers the posts that waited for an election, or for their senders' return.
	tolerated = 0.8
	// fullRange further ahead, the pressure is 1.
	fullRange = 1.0
	// heededFall is how much of another gauge's pressure is forgotten in a second. That gauge can fall no faster.
	heededFall = 1 / fullRange
)

// Gauge adds up what the network has saved beyond its budget. The zero value is calm.
type Gauge struct{ ahead, heeded float64 }

// Add takes the load of all homes over a span.
func (g *Gauge) Add(span time.Duration, load, budget float64) {
	g.ahead = min(max(g.ahead+span.Seconds()*(load/budget-1), 0), tolerated+fullRange)
	g.heeded = max(g.heeded-span.Seconds()*heededFall, 0)
}

// Pressure is 0 in calm. At 1, a channel may do little more than it usually does.
func (g *Gauge) Pressure() float64 { return max(g.Own(), g.heeded) }

// Own leaves out what was heeded, so that gauges cannot keep each other pressed.
func (g *Gauge) Own() float64 { return max(g.ahead-tolerated, 0) / fullRange }

// Heed takes the pressure of a gauge that sees more of the network.
func (g *Gauge) Heed(pressure float64) { g.heeded = max(g.heeded, min(pressure, 1)) }
