package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// reads batches Raft's ReadIndex. Requests are numbered, and an answer to one covers all before it.
type reads struct {
	requested, asked, answered, confirmed uint64
	// applying are answers whose index has not been applied yet.
	applying []read
}

type read struct{ request, index uint64 }

// forget drops answers, since a new epoch numbers its log afresh.
func (r *reads) forget() {
	r.asked, r.answered, r.applying = r.confirmed, r.confirmed, nil
}

// Confirm asks for proof that this seat has applied all that its group has committed by now.
// It has come once Confirmed reaches the number returned.
func (r *Replica) Confirm() uint64 {
	r.reads.requested++
	return r.reads.requested
}

// Confirmed returns the newest request that has been met.
func (r *Replica) Confirmed() uint64 {
	for len(r.reads.applying) > 0 && r.reads.applying[0].index <= r.progress.Index {
		r.reads.confirmed, r.reads.applying = r.reads.applying[0].request, r.reads.applying[1:]
	}
	return r.reads.confirmed
}

func (r *Replica) askToRead() {
	if r.reads.asked == r.reads.requested || !r.roll.cleared || r.leader() == Nobody {
		return
	}
	r.reads.asked = r.reads.requested
	// The boot keeps an answer to an earlier process from passing for this one's.
	r.node.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.roll.boot), r.reads.asked))
}

func (r *Replica) noteReads(states []raft.ReadState) {
	const maxApplying = 1024
	for _, state := range states {
		context := state.RequestCtx
		if len(context) != 16 || binary.BigEndian.Uint64(context) != r.roll.boot {
			continue
		}
		request := binary.BigEndian.Uint64(context[8:])
		if request <= r.reads.answered {
			continue
		}
		r.reads.answered = request
		r.reads.applying = append(r.reads.applying[:min(len(r.reads.applying), maxApplying)], read{request, state.Index})
	}
}
