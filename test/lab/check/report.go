package check

import (
	"math"

	"github.com/shardline/shardline/test/lab/phases"
	"github.com/shardline/shardline/test/lab/record"
)

// Report is the verdict on a run, and its figures. test/lab/README.md defines each field.
type Report struct {
	Name          string `json:"name"`
	Seed          int64  `json:"seed"`
	Held          bool   `json:"held"`
	Conditions    string `json:"conditions,omitempty"`
	StartedUnixMS int64  `json:"started_unix_ms"`
	DurationMS    int64  `json:"duration_ms"`
	Machines      int    `json:"machines"`
	Peers         int    `json:"peers"`
	Phones        int    `json:"phones"`
	Shards        int    `json:"shards"`
	Processes     int    `json:"processes"`
	Deliveries    int64  `json:"deliveries"`
	Heads         int64  `json:"heads"`
	LargestShard  int    `json:"largest_shard"`
	JoinMS        int64  `json:"join_ms"`
	// JoinDialsPerPeer counts the dials of bridges until all had joined.
	JoinDialsPerPeer float64 `json:"join_dials_per_peer"`
	// ClockOffsetMS is the largest correction that a machine made to its clock.
	ClockOffsetMS float64 `json:"clock_offset_ms"`

	Broken   Broken   `json:"broken"`
	Starved  Starved  `json:"starved"`
	Findings []string `json:"findings,omitempty"`
	Notes    []string `json:"notes,omitempty"`
	Sends    Sends    `json:"sends"`

	DeliveryMS        Spread `json:"delivery_ms"`
	StayedMS          Spread `json:"stayed_ms"`
	WatchMS           Spread `json:"watch_ms"`
	AckMS             Spread `json:"ack_ms"`
	CatchUpMS         Spread `json:"catch_up_ms"`
	WhileCatchingUpMS Spread `json:"while_catching_up_ms"`
	// CutShort is what took over 5 s at peers that were taken away again before they had been let back in.
	CutShort    record.CutShort `json:"cut_short"`
	HistoryMS   Spread          `json:"history_ms"`
	ScreenfulMS Spread          `json:"screenful_ms"`
	MarkerMS    Spread          `json:"marker_ms"`
	SignalMS    Spread          `json:"signal_ms"`
	StartMS     Spread          `json:"start_ms"`
	JoinLiveMS  Spread          `json:"join_live_ms"`

	Calm  Calm  `json:"calm"`
	Idle  Rates `json:"idle,omitzero"`
	Rates Rates `json:"rates"`

	Cost    Cost         `json:"cost"`
	Peer    PeerCost     `json:"peer"`
	Bridges []BridgeCost `json:"bridges"`

	Returns  []Return      `json:"returns"`
	BySize   []SizeClass   `json:"delivery_ms_by_channel_size"`
	Faults   []FaultWindow `json:"faults"`
	StepMS   int64         `json:"step_ms"`
	Timeline []Step        `json:"timeline"`

	Slowest []record.Trace `json:"slowest,omitempty"`

	Table phases.Table `json:"table"`

	WorstHost      Host            `json:"worst_host"`
	Hosts          []Host          `json:"hosts"`
	PeerCounters   record.Counters `json:"peer_counters"`
	BridgeCounters record.Counters `json:"bridge_counters"`
}

// Calm is the part of a run before its first fault.
type Calm struct {
	UntilMS    int64       `json:"until_ms"`
	DeliveryMS Spread      `json:"delivery_ms"`
	AckMS      Spread      `json:"ack_ms"`
	BySize     []SizeClass `json:"delivery_ms_by_channel_size"`
	Rates      Rates       `json:"rates"`
}

// Broken counts the breaches of each promise.
type Broken struct {
	Lost            int64 `json:"lost"`
	Duplicated      int64 `json:"duplicated"`
	Misordered      int64 `json:"misordered"`
	Late            int64 `json:"late"`
	SlowReturns     int64 `json:"slow_returns"`
	BadHistory      int64 `json:"bad_history"`
	Unanswered      int64 `json:"unanswered"`
	RefusedButSaved int64 `json:"refused_but_saved"`
	Wrong           int64 `json:"wrong"`
	MissingRecords  int64 `json:"missing_records"`
	NodeFailures    int64 `json:"node_failures"`
}

// Sends counts the trace's posts, and the attempts that did not end as saved.
type Sends struct {
	Offered  int64 `json:"offered"`
	Saved    int64 `json:"saved"`
	Refusals int64 `json:"refusals"`
	Unknowns int64 `json:"unknowns"`
	// SavedPerS is over the run, or up to the last acknowledgment if that came later.
	SavedPerS float64 `json:"saved_per_s"`
	lastAck   int64
}

func (s *Sends) add(post *record.Post) {
	s.Offered++
	s.Refusals += int64(post.Refusals)
	s.Unknowns += int64(post.Unknowns)
	if post.Outcome == record.Saved {
		s.Saved++
		s.lastAck = max(s.lastAck, post.Acked)
	}
}

// Spread summarizes a distribution.
type Spread struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int64   `json:"count"`
}

// Cost is what the whole network spent.
type Cost struct {
	CPUUSPerDelivery     float64 `json:"cpu_us_per_delivery"`
	WireBytesPerDelivery float64 `json:"wire_bytes_per_delivery"`
	CopiesPerDelivery    float64 `json:"copies_per_delivery"`
	PeerShare            float64 `json:"peer_share"`
	CopiesPerBridge      float64 `json:"copies_per_bridge"`
	BridgeCores          float64 `json:"bridge_cores"`
	// GatewayCores is the part of BridgeCores that gateways used.
	GatewayCores    float64 `json:"gateway_cores,omitempty"`
	BridgeKBPerLink float64 `json:"bridge_kb_per_link"`
	PeerCores       float64 `json:"peer_cores"`
}

// PeerCost is the spread of costs over peers.
type PeerCost struct {
	CPUUSPerS     Spread `json:"cpu_us_per_s"`
	WireBytesPerS Spread `json:"wire_bytes_per_s"`
	ResidentMB    Spread `json:"resident_mb"`
	PrivateMB     Spread `json:"private_mb"`
	IdleCPUUSPerS Spread `json:"idle_cpu_us_per_s"`
	// The means are over all peers, and say how many fit a machine.
	MeanPrivateMB float64 `json:"mean_private_mb"`
	MeanOpenFiles float64 `json:"mean_open_files"`
	// MostOpenFiles is of a whole process.
	MostOpenFiles int64 `json:"most_open_files"`
}

// BridgeCost is one bridge's cost. The report lists the busiest first.
type BridgeCost struct {
	Bridge     int             `json:"bridge"`
	Gateway    bool            `json:"gateway,omitempty"`
	Cores      float64         `json:"cores"`
	WireMBPerS float64         `json:"wire_mb_per_s"`
	ResidentMB float64         `json:"resident_mb"`
	Copies     float64         `json:"copies"`
	Links      int64           `json:"links"`
	OpenFiles  int64           `json:"open_files"`
	Counters   record.Counters `json:"counters"`
}

// Return is a group of peers that came back together.
type Return struct {
	AtMS      int64   `json:"at_ms"`
	Peers     int64   `json:"peers"`
	Messages  int64   `json:"messages"`
	MB        float64 `json:"mb"`
	SlowestMS float64 `json:"slowest_ms"`
	MBPerS    float64 `json:"mb_per_s"`
}

// SizeClass is delivery time in channels of MinMembers up to ten times that.
type SizeClass struct {
	MinMembers int64 `json:"min_members"`
	Spread
}

// FaultWindow is delivery time for the posts from just before a fault until 10 s after, or the next fault.
type FaultWindow struct {
	record.Fault
	DeliveryMS Spread `json:"delivery_ms"`
	StayedMS   Spread `json:"stayed_ms"`
	// LaterMS is for the posts from then until the next fault.
	LaterMS Spread `json:"later_ms"`
}

// Step is delivery time for the posts whose clock started in one step of the run.
type Step struct {
	AtMS int64 `json:"at_ms"`
	Spread
	Stayed          Spread `json:"stayed"`
	BridgeHostsBusy Level  `json:"bridge_hosts_busy"`
	PeerHostsBusy   Level  `json:"peer_hosts_busy"`
	// BridgeCores is over each machine's busiest bridge.
	BridgeCores Level `json:"bridge_cores"`
	// Handshakes are those of all bridges in the step.
	Handshakes int64 `json:"handshakes"`
}

func newReport(run record.Run) *Report {
	return &Report{Name: run.Name, Seed: run.Seed, Conditions: run.Conditions,
		StartedUnixMS: run.StartUnixMS, DurationMS: run.DurationMS,
		Machines: run.Machines, Peers: run.Peers, Phones: run.Phones, Shards: run.Shards, Calm: Calm{UntilMS: run.CalmMS},
		Returns: []Return{}, BySize: []SizeClass{}, Faults: []FaultWindow{}, Timeline: []Step{}}
}

// spread summarizes a histogram in units of the given size.
func spread(h record.Histogram, unit int64) Spread {
	return Spread{ratio(h.Quantile(0.5), unit), ratio(h.Quantile(0.99), unit), ratio(h.Max, unit), h.Count()}
}

// ratio divides to three decimals, and gives 0 where there is nothing to divide by.
func ratio[N int64 | uint64](amount, per N) float64 {
	if per == 0 {
		return 0
	}
	return math.Round(1000*float64(amount)/float64(per)) / 1000
}
