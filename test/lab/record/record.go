// Package record defines what one machine keeps of a run: enough to check every delivery, in a
// size that grows with its peers and their posts but not with what they received.
//
// Every time is in milliseconds on the trace's clock, unless its name or type says otherwise.
package record

import (
	"fmt"
	"math"
	"strings"
)

// PromiseMS is the longest that a delivery to a connected subscriber may take.
const PromiseMS = 5_000

// Never and Always stand for times after and before the whole run.
const (
	Never  = math.MaxInt32
	Always = math.MinInt32
)

// Record is one machine's share of a run.
type Record struct {
	Run              Run
	Machine          int
	Processes, Cores int
	Peers            Table[Peer]
	// Streams are those that have been moved out of Peers, as they are in a file.
	Streams Table[SharedStream] `json:",omitempty"`
	// Compact makes its file smaller, and harder for other programs to read. Only such a file has Reads.
	Compact bool               `json:",omitempty"`
	Reads   Table[compactRead] `json:",omitempty"`
	// Watched has the heads that its peers got.
	Watched Table[Heads] `json:",omitempty"`
	Figures Figures
	// Backlog is the number of backlog messages in each channel that this machine posted.
	Backlog map[string]uint64 `json:",omitempty"`
	// Audits are whole histories, read after the run.
	Audits    []Read
	Sightings []Sighting
	Faults    []Fault
	Bridges   []BridgeUsage
	// Seats has the bridges of each shard.
	Seats  [][]int `json:",omitempty"`
	Usage  PeerUsage
	Totals [Moments]Totals
	Load   Load
	Vitals Vitals `json:",omitzero"`
	// JoinMS is how long the machine's peers took to start and subscribe, and JoinBegan when the last of them were told to.
	JoinMS, JoinBegan int64
	// ClockOffsetUS is how far its clock was found to be behind that of bridge 0.
	ClockOffsetUS int64
	// Failures are events that fail the run by themselves, such as a node that crashed.
	Failures []string
	Notes    []string
}

// Run is the part that all the records of one run share.
type Run struct {
	Name                    string
	Seed                    int64
	StartUnixMS, DurationMS int64
	TraceDigest             uint64
	// CalmMS is how long the run is free of faults.
	CalmMS                           int64
	Peers, Shards, Bridges, Machines int
	Phones, StandIns, Sends          int
	// Gateways have the numbers after the bridges', and count among those in every figure.
	Gateways int
	// Conditions says in words what the lab added to the trace.
	Conditions string
}

// Peer is what one peer sent and got.
type Peer struct {
	Peer, Shard int
	Streams     []Stream `json:",omitempty"`
	// Posts are in the sender's order.
	Posts []Post `json:",omitempty"`
	Reads []Read `json:",omitempty"`
}

// Outcome is how a post ended.
type Outcome int

// The outcomes of a post.
const (
	// Saved posts were acknowledged.
	Saved Outcome = iota
	// Refused posts were turned away, and the trace made that final.
	Refused
	// Abandoned posts were unsettled when their sender went offline for good.
	Abandoned
	// Unanswered posts were still unsettled when the run ended.
	Unanswered
)

// Post is one send line of the trace.
type Post struct {
	Channel string
	Outcome Outcome `json:",omitempty"`
	Seq     uint64
	Mark    Mark
	// Clock is when the 5 s promise starts. Tried is the first attempt that can have saved the post,
	// Time the time in its ID, and Acked when the sender heard.
	Clock, Tried, Time, Acked int64
	Refusals                  int `json:",omitempty"`
	Unknowns                  int `json:",omitempty"`
	// BadAnswers counts attempts that took over 13 s, or were refused without a hint.
	BadAnswers int `json:",omitempty"`
	// Weak is set if the acknowledgment named fewer than two bridges.
	Weak bool `json:",omitempty"`
}

// Stream is what one subscription got in one channel, across reconnections.
type Stream struct {
	Channel string
	// After is the seq at which the subscription began.
	After uint64
	// From is the time after which posts are owed to it. Until is when it stopped being owed any,
	// or Never if it lasted to the end.
	From, Until int64
	// Joined is set if Subscribe returned only after From. It is that time, or Never.
	Joined int64 `json:",omitempty"`
	Tape
}

// Read is one history query and its answer.
type Read struct {
	Channel string
	// From and To bound the range, and are Always and Never if it is open.
	From, To int64
	// Newest, if set, asked for only that many of the newest messages.
	Newest int `json:",omitempty"`
	Asked  int64
	// CompleteUntil is the time up to which the answer claimed to be complete.
	CompleteUntil int64
	Answered      bool
	// CutShort is set if the answer admitted that it left part of the range out.
	CutShort bool `json:",omitempty"`
	Tape
}

// Sighting is a message found in history that none of its sender's acknowledgments accounts for.
type Sighting struct {
	Channel string
	Seq     uint64
	Mark    Mark
	Time    int64
	// Of is what the sender was told of the attempt that carried it.
	Of Outcome
}

// Fault is a fault line as it was carried out.
type Fault struct {
	At      int64  `json:"at_ms"`
	Op      string `json:"op"`
	Bridges []int  `json:"bridges,omitempty"`
	Peers   int    `json:"peers,omitempty"`
}

func (f Fault) String() string {
	var hit []string
	for _, bridge := range f.Bridges {
		hit = append(hit, fmt.Sprint("bridge ", bridge))
	}
	if f.Peers > 0 {
		hit = append(hit, fmt.Sprint(f.Peers, " peers"))
	}
	return strings.TrimSpace(f.Op + " " + strings.Join(hit, ", "))
}

// Usage is what a process used while the trace's clock ran.
type Usage struct {
	CPUUS int64
	// WireBytes counts what it read from sockets.
	WireBytes int64
	// ResidentBytes is its peak. PrivateBytes is at the end, without the program's file, which processes share.
	ResidentBytes, PrivateBytes int64
	// OpenFiles is at the end too. All but a few are sockets.
	OpenFiles int64
}

// BridgeUsage sums all the lives of one bridge.
type BridgeUsage struct {
	Bridge int
	Usage
	// Links are those of peers at the end, and EmptyBytes is PrivateBytes from before any peer came.
	Links, EmptyBytes            int64
	FeedReceived, FeedDuplicates uint64
	Counters                     Counters `json:",omitempty"`
}

// PeerUsage describes a machine's peer processes. The histograms hold one value for each peer: its
// process's figure, divided by the peers in that process.
type PeerUsage struct {
	CPUUS, WireBytes int64
	// PrivateTotal and OpenFiles are sums over the processes, and MostOpenFiles is one process's.
	PrivateTotal, OpenFiles, MostOpenFiles                               int64
	CPUUSPerS, WireBytesPerS, ResidentBytes, PrivateBytes, IdleCPUUSPerS Histogram
}
