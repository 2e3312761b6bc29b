package sim

import (
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/peer/mesh"
	"github.com/shardline/shardline/test/lab/record"
)

// Figures are what happened in some simulated time.
type Figures struct {
	// Live is the waits, in microseconds, of the posts sent in this time. Held is those whose sender
	// was cut off, from when it was back, and Missed those whose reader was.
	Live, Held, Missed record.Histogram
	// CatchUp is the time from a peer's start until it had all its channels.
	CatchUp record.Histogram

	// Payloads that reached peers live: all of them, those from bridges, and the new ones by source.
	Copies, Pushes, FromPeers, FromBridge uint64
	Repairs, FromHistory                  uint64
	// FeedIntake is the payloads that reached bridges.
	FeedIntake, FeedDuplicates uint64
	// Frames, Beats and WakeUps are the peers'.
	Frames, Beats, WakeUps, Dials uint64
	// Writes are those on peers' links, and BridgeWrites the bridges' share of them. TrunkWrites are between bridges.
	Writes, BridgeWrites, TrunkWrites uint64
	// Segments are those between peers and bridges, but for posts, pushes and beats. Handshakes are the bridges' with peers.
	Segments, Handshakes uint64
	// Failovers are peers' own moves to their standby, Handovers bridges' requests for one, and FeedMoves
	// bridges' moves to another seat.
	Failovers, Handovers, FeedMoves uint64
	ReadsTurnedAway                 uint64
	// Rejoins counts the meshes that peers have come back to after a rest, and the tries of its children to come back during it.
	Rejoins uint64
	// Displaced counts the peers that a full shard turned away although they held its pass.
	Displaced uint64
	// The queues are how far the fullest machine of each kind was behind.
	PeersQueue, BridgesQueue time.Duration
}

func (f *Figures) counters() []*uint64 {
	return []*uint64{
		&f.Copies, &f.Pushes, &f.FromPeers, &f.FromBridge, &f.Repairs, &f.FromHistory, &f.FeedIntake, &f.FeedDuplicates,
		&f.Frames, &f.Beats, &f.WakeUps, &f.Dials, &f.Failovers, &f.Handovers, &f.FeedMoves, &f.ReadsTurnedAway, &f.Displaced,
		&f.Writes, &f.BridgeWrites, &f.TrunkWrites, &f.Rejoins, &f.Segments, &f.Handshakes,
	}
}

func (f *Figures) add(other *Figures) {
	f.Live.Merge(other.Live)
	f.Held.Merge(other.Held)
	f.Missed.Merge(other.Missed)
	f.CatchUp.Merge(other.CatchUp)
	f.PeersQueue, f.BridgesQueue = max(f.PeersQueue, other.PeersQueue), max(f.BridgesQueue, other.BridgesQueue)
	sums := f.counters()
	for i, count := range other.counters() {
		*sums[i] += *count
	}
}

func (f *Figures) addCopies(before, after mesh.Counters, pushed bool) {
	if f.Copies += after.Received - before.Received; pushed {
		f.Pushes += after.Received - before.Received
	}
	f.FromPeers += after.FromPeers - before.FromPeers
	f.FromBridge += after.FromBridge - before.FromBridge
	f.Repairs += after.RepairsFromPeers + after.RepairsFromBridge - before.RepairsFromPeers - before.RepairsFromBridge
}

func (f *Figures) addWrite(from, to *host) {
	switch {
	case from.isBridge && to.isBridge:
		f.TrunkWrites++
	case from.isBridge:
		f.Writes, f.BridgeWrites = f.Writes+1, f.BridgeWrites+1
	default:
		f.Writes++
	}
}

// PerDelivery divides a count by the live deliveries.
func (f *Figures) PerDelivery(count uint64) float64 {
	return float64(count) / float64(max(f.FromPeers+f.FromBridge, 1))
}

// maxViolations keeps one broken promise from burying the report.
const maxViolations = 8

// tally is what one region has seen.
type tally struct {
	now                  *time.Duration
	seconds              []*Figures
	violations           []string
	slowest, slowestHeld delivery
}

// delivery is a message's arrival at a peer.
type delivery struct {
	message *saved
	reader  *peer
	wait    time.Duration
}

func (d *delivery) note(other delivery) {
	if other.wait > d.wait {
		*d = other
	}
}

func (d delivery) String() string {
	m := d.message
	if m == nil {
		return "none"
	}
	return fmt.Sprintf("%s posted key %d to %s at %v; saved as %d in shard %d after %v, and at %s after %v",
		m.sender.name, m.number, m.channel.name, m.from, m.ID().Seq(), m.channel.home.shard, m.savedAt-m.from, d.reader.name, d.wait.Round(step))
}

func (t *tally) second(at time.Duration) *Figures {
	for len(t.seconds) <= int(at/time.Second) {
		t.seconds = append(t.seconds, &Figures{})
	}
	return t.seconds[at/time.Second]
}

func (t *tally) count() *Figures { return t.second(*t.now) }

func (t *tally) violate(format string, args ...any) {
	if len(t.violations) < maxViolations {
		t.violations = append(t.violations, fmt.Sprintf("at %v: ", t.now.Round(step))+fmt.Sprintf(format, args...))
	}
}

func micros(us int64) time.Duration { return time.Duration(us) * time.Microsecond }
