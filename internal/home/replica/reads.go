package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// reads batches Raft's ReadIndex. Requests are numbered, and an answer to one covers all before it.
type reads struct {
	disk   *disk
	peers  *peers
	raft   *consensus
	roll   *rollCall
	sender *sender

	requested, asked, answered, confirmed uint64
	// applying are answers whose index has not been applied yet.
	applying []read
	// ledTerms are those that this seat has led since its roll call, without applying any entry of theirs.
	ledTerms []uint64
}

// readContextBytes are a boot and a request. Raft's own heartbeats carry 8.
const readContextBytes = 16

type read struct{ request, index uint64 }

// forget drops answers, since a new epoch numbers its log afresh.
func (rs *reads) forget() {
	rs.asked, rs.answered, rs.applying, rs.ledTerms = rs.confirmed, rs.confirmed, nil, nil
}

// Confirm asks for proof that this seat has applied all that its group has committed by now.
// It has come once Confirmed reaches the number returned.
func (r *Replica) Confirm() uint64 { return r.reads.confirm() }

func (rs *reads) confirm() uint64 {
	rs.requested++
	return rs.requested
}

// Confirmed returns the newest request that has been met.
func (r *Replica) Confirmed() uint64 { return r.reads.newestConfirmed() }

func (rs *reads) newestConfirmed() uint64 {
	for len(rs.applying) > 0 && rs.applying[0].index <= rs.disk.progress.Index {
		rs.confirmed, rs.applying = rs.applying[0].request, rs.applying[1:]
	}
	return rs.confirmed
}

func (rs *reads) ask() {
	if rs.asked == rs.requested || !rs.roll.cleared || rs.raft.leader() == Nobody {
		return
	}
	rs.asked = rs.requested
	// The boot keeps an answer to an earlier process from passing for this one's.
	context := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, rs.roll.boot), rs.asked)
	rs.raft.node.ReadIndex(context)
	rs.askFullSeats(context)
}

func (rs *reads) note(states []raft.ReadState) {
	for _, state := range states {
		rs.noteAnswer(state.RequestCtx, state.Index)
	}
}

func (rs *reads) noteAnswer(context []byte, index uint64) {
	const maxApplying = 1024
	if len(context) != readContextBytes || binary.BigEndian.Uint64(context) != rs.roll.boot {
		return
	}
	if request := binary.BigEndian.Uint64(context[8:]); request > rs.answered {
		rs.answered = request
		rs.applying = append(rs.applying[:min(len(rs.applying), maxApplying)], read{request, index})
	}
}
