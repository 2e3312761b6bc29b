package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
)

// Transfer is a snapshot that the driver streams. Its envelope is the offer.
type Transfer struct {
	// ID tells this transfer's end from that of an earlier one to the same seat.
	ID uint64
	Message
}

// transfers are a leader's snapshots that are under way, at most one to each seat or learner.
type transfers struct {
	peers   *peers
	raft    *consensus
	members *membership
	reseat  *reseater
	sender  *sender
	out     *Output

	lastID  uint64
	running []Transfer
}

func (ts *transfers) runsTo(bridge identity.Key) bool {
	return slices.ContainsFunc(ts.running, func(t Transfer) bool { return t.To == bridge })
}

func (ts *transfers) begin(bridge identity.Key, boot uint64) {
	offer := &savepb.Envelope{Kind: &savepb.Envelope_Offer{Offer: ts.raft.node.BasicStatus().GetTerm()}}
	ts.lastID++
	t := Transfer{ts.lastID, ts.sender.address(bridge, boot, offer)}
	ts.running, ts.out.Transfers = append(ts.running, t), append(ts.out.Transfers, t)
}

// stale reports whether the leader, the seats or the receiving process have changed since the offer.
func (ts *transfers) stale(t Transfer) bool {
	sameTerm := ts.raft.leads() && ts.raft.node.BasicStatus().GetTerm() == t.Envelope.GetOffer()
	if !sameTerm || t.Envelope.Assignment != ts.members.assignment {
		return true
	}
	if seat := ts.members.record.SeatOf(t.To); seat != Nobody {
		return t.Envelope.ToBoot != ts.peers.of[seat].boot || ts.members.vacating(seat)
	}
	learner := ts.reseat.applicants[t.To]
	return learner == nil || t.Envelope.ToBoot != learner.last.Boot || !ts.members.wanted(t.To)
}

// cancelStale does not wait for a transfer's end, since one to a silent bridge would hold up that seat's next holder.
func (ts *transfers) cancelStale() {
	for _, t := range slices.Backward(ts.running) {
		if ts.stale(t) {
			ts.out.Cancelled = append(ts.out.Cancelled, t.ID)
			ts.end(t.ID)
		}
	}
}

// MayFinish reports whether the state that the driver has just read can end a transfer. If so, that state has
// no entry of a later term than the offer, and no later change of seats.
func (r *Replica) MayFinish(t Transfer) bool { return !r.transfers.stale(t) }

func (ts *transfers) end(id uint64) {
	i := slices.IndexFunc(ts.running, func(t Transfer) bool { return t.ID == id })
	if i < 0 {
		return
	}
	if seat := ts.members.record.SeatOf(ts.running[i].To); seat != Nobody && ts.raft.leads() {
		ts.raft.node.ReportSnapshot(raftID(seat), raft.SnapshotFailure)
		ts.reseat.noteSnapshotEnded(ts.running[i].To)
	}
	ts.running = slices.Delete(ts.running, i, i+1)
}

// TransferEnded reports that a transfer is over, whatever came of it. Raft then probes that seat's log,
// and asks for another if it must.
func (r *Replica) TransferEnded(id uint64) { r.transfers.end(id) }
