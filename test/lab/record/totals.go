package record

// The moments at which a machine takes its totals.
const (
	// IdleBegins is before the clock starts, when every peer has joined and none has posted.
	IdleBegins = iota
	ClockStarts
	// CalmEnds is just before the first fault, or at the end of a run that has none.
	CalmEnds
	ClockStops
	Moments
)

// Totals are what a machine's nodes had done by one moment.
type Totals struct {
	AtUS int64
	Ticks
	PeerCPUUS int64
	// Traffic leaves out what passed between bridges.
	Traffic
	Counts
	// BridgeBytes were sent by its bridges, to anyone.
	BridgeBytes int64
	BridgeCPUUS map[int]int64 `json:",omitempty"`
	// BridgeWrites are by their writer, on the links that this machine's bridges dialled.
	BridgeWrites map[int]int64 `json:",omitempty"`
	// BridgeTraffic is what each of its bridges sent, to anyone.
	BridgeTraffic  map[int]Traffic  `json:",omitempty"`
	BridgeCounters map[int]Counters `json:",omitempty"`
}

// Ticks are a whole machine's processor time, as its kernel counts it.
// Busy includes Stolen, which the hypervisor has withheld.
type Ticks struct{ Busy, Stolen, All int64 }

// Traffic is TCP segments sent, as the kernel counts them. Writes are those with new data.
type Traffic struct{ Writes, Segments, Resent int64 }

// Plus returns the sum with what a socket sent between two readings.
func (t Traffic) Plus(now, before Traffic) Traffic {
	return Traffic{t.Writes + now.Writes - before.Writes, t.Segments + now.Segments - before.Segments, t.Resent + now.Resent - before.Resent}
}

// Counts are what peers have done, as their processes count it.
type Counts struct{ Deliveries, SignatureChecks, BridgeDials, PeerDials int64 }

// Add adds other's counts.
func (c *Counts) Add(other Counts) {
	c.Deliveries += other.Deliveries
	c.SignatureChecks += other.SignatureChecks
	c.BridgeDials += other.BridgeDials
	c.PeerDials += other.PeerDials
}

// Load is a machine's load in each step of the run. Busy, Still and BridgeCores are in thousandths.
type Load struct {
	Busy []int64
	// Still is the time for which the lab's own process was not run.
	Still []int64 `json:",omitempty"`
	// BridgeCores is of its busiest bridge.
	BridgeCores []int64 `json:",omitempty"`
	// Handshakes are those of all its bridges.
	Handshakes []int64 `json:",omitempty"`
}

// Counters are the nodes' own, by their JSON names, summed over the whole run.
type Counters map[string]int64

// The names of a bridge's counters for its handshakes, and for each kind of write to peers.
const (
	Handshakes   = "handshakes"
	WritesPrefix = "writes."
)

// Add adds other's counters.
func (c *Counters) Add(other Counters) {
	for name, count := range other {
		if *c == nil {
			*c = Counters{}
		}
		(*c)[name] += count
	}
}
