package replica

import (
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// moveTicks is how long a move outlasts the last word of a leader, which is enough for an election.
const moveTicks = 100

// Move is a seat that the shard is giving to another bridge by itself, in the same steps as one that the map asks for.
// It is only a wish, so it is not stored. The leader repeats it to the holders and the newcomer, and the next leader carries it on.
type Move struct {
	Seat int
	// From holds the seat or is away from it, or else is zero.
	From, To identity.Key
	// Asked is the map's last request when the move began.
	Asked uint64
}

// UnderWay is false for the zero Move.
func (m Move) UnderWay() bool { return m.To != identity.Key{} }

func (m Move) encode() *savepb.Move {
	return &savepb.Move{Seat: uint32(m.Seat), From: m.From[:], To: m.To[:], Asked: m.Asked}
}

func decodeMove(encoded *savepb.Move) (m Move) {
	if encoded == nil || encoded.Seat >= netmap.Seats {
		return Move{}
	}
	m.Seat, m.Asked = int(encoded.Seat), encoded.Asked
	copy(m.From[:], encoded.From)
	copy(m.To[:], encoded.To)
	return m
}

// BeginMove has a leader give one bridge's seat to another. A bridge that the record does not name stands for the vacant seat.
func (r *Replica) BeginMove(from, to identity.Key) {
	ms := &r.members
	seat := ms.record.SeatOf(from)
	if seat == Nobody {
		seat = ms.record.Vacancy()
	}
	if r.Leads() && seat != Nobody && !ms.move.UnderWay() {
		r.followMove(Move{Seat: seat, From: ms.record.Members()[seat], To: to, Asked: ms.layout.asked()})
	}
}

// EndMove has a leader give its move up.
func (r *Replica) EndMove() {
	if r.Leads() {
		r.followMove(Move{})
	}
}

func (r *Replica) followMove(move Move) {
	r.members.move, r.members.moveUntil = move, r.pace.ticks+moveTicks
	r.members.dropOutdatedMove()
}

func (r *Replica) tickMove() {
	if r.Leads() {
		r.followMove(r.members.move)
	} else if r.pace.ticks >= r.members.moveUntil {
		r.followMove(Move{})
	}
}

// dropOutdatedMove ends a move that is done, or that a request or another holder has overtaken.
func (ms *membership) dropOutdatedMove() {
	move := ms.move
	if !move.UnderWay() {
		return
	}
	stillOpen := ms.record.Holders[move.Seat] == move.From || ms.record.Vacancy() == move.Seat
	if !stillOpen || ms.record.Names(move.To) || move.Asked != ms.layout.asked() {
		ms.move = Move{}
	}
}
