// Package trace reads, writes and generates traces. A trace says what happens to a network, and
// nothing of how the network should cope. test/lab/README.md describes the format.
package trace

// Limits on a trace, so that a mistyped number is refused before it is allocated.
const (
	MaxPeers     = 10_000_000
	MaxBridges   = 4_096
	MaxLineBytes = 128 << 20
)

// Trace is a whole trace.
type Trace struct {
	Network Network
	// Peers is indexed by peer number.
	Peers   []Peer
	Backlog []Backlog
	// Audiences are set if the trace is cut from a larger network.
	Audiences []Audience
	// Events are in order of AtMS.
	Events []Event
}

// Phones returns how many of the peers are phones.
func (t *Trace) Phones() int { return t.count(func(p *Peer) bool { return p.Phone }) }

// StandIns returns how many of the peers are stand-ins.
func (t *Trace) StandIns() int { return t.count(func(p *Peer) bool { return p.StandIn }) }

func (t *Trace) count(is func(*Peer) bool) (count int) {
	for i := range t.Peers {
		if is(&t.Peers[i]) {
			count++
		}
	}
	return count
}

// Network gives the size of the network and the length of the run.
type Network struct {
	Name string
	// Seed fixes the payload bytes.
	Seed                   int64
	Peers, Shards, Bridges int
	DurationMS             int64
	Share                  Share
	// MarkersMS is the mean time between a peer's writes of read markers, or 0 for none.
	MarkersMS int64
	// Typing has peers signal before they post, and listen in one channel.
	Typing bool
}

// Peer is a peer's state before the clock starts.
type Peer struct {
	// Channels holds no name twice.
	Channels []string
	// Watch are the channels of which it follows only the heads. It holds no name twice.
	Watch []string
	// Reachable is false for a peer that accepts no inbound connection.
	Reachable bool
	// Offline peers subscribe before the backlog is posted, then are away until an OpOnline.
	Offline bool
	// Phone peers connect over wss://, as the TypeScript client does. None is reachable.
	Phone bool
	// StandIn peers post for those that were cut from the trace, and count in no figure of a peer.
	StandIn bool
}

// Audience is how many members a channel has in the network from which the trace was cut.
type Audience struct {
	Channel string
	Members int
}

// Backlog is a run of equal-sized messages that is posted before the clock starts.
type Backlog struct {
	Channel         string
	Messages, Bytes int
}

// Op is the kind of a line.
type Op string

const (
	opNetwork  Op = "network"
	opPeer     Op = "peer"
	opBacklog  Op = "backlog"
	opAudience Op = "audience"
)

// The kinds of event.
const (
	OpSend      Op = "send"
	OpJoin      Op = "join"
	OpLeave     Op = "leave"
	OpHistory   Op = "history"
	OpOffline   Op = "offline"
	OpOnline    Op = "online"
	OpPause     Op = "pause"
	OpResume    Op = "resume"
	OpKill      Op = "kill"
	OpSnapshot  Op = "snapshot"
	OpStart     Op = "start"
	OpPartition Op = "partition"
	OpHeal      Op = "heal"
)

// Disk says which data folder a bridge starts with.
type Disk string

// The disks of an OpStart. DiskOld is the bridge's latest snapshot.
const (
	DiskKept  Disk = "kept"
	DiskEmpty Disk = "empty"
	DiskOld   Disk = "old"
)

// Event is a timed line. Fields that its op does not take are zero.
type Event struct {
	AtMS int64
	Op   Op

	// Peer and Channel belong to send, join, leave and history.
	Peer    int
	Channel string
	// Bytes is a send's payload size. NoRetry makes its refusal final.
	Bytes   int
	NoRetry bool
	// FromMS and ToMS bound a history query on the trace's clock. Nil leaves that end open.
	FromMS, ToMS *int64
	// Newest, in their place, asks for that many of the newest messages.
	Newest int

	// Peers belongs to offline, online, pause, resume and partition.
	Peers []int
	// At most one of Bridges, BridgeOf and LastBridges is set. BridgeOf means the bridge that is most
	// in charge of that channel at that moment, and LastBridges those that the previous fault hit.
	Bridges     []int
	BridgeOf    string
	LastBridges bool
	// Zone is set if the line named its Bridges as a zone.
	Zone *int
	Disk Disk
}

// NamesBridges reports whether the event picks bridges in any of the three ways.
func (e *Event) NamesBridges() bool {
	return len(e.Bridges) > 0 || e.BridgeOf != "" || e.LastBridges
}
