package schedule

import "github.com/shardline/shardline/internal/proto/wire"

// Class says how pressing a job is. Links between bridges have none, since they never wait.
type Class uint8

// The classes, most pressing first.
const (
	// Immediate writes never wait: acks, goodbyes, and pages that have had their turn.
	Immediate Class = iota
	// Due writes are those that a relay's children wait for, or whose absence a peer would take for silence.
	Due
	// Answer is a write that a peer has asked for, as it does when it fails over.
	Answer
	// Failover is the handshake of a peer that has lost its bridge, or has something to send.
	Failover
	// Push is a write of live messages, which gains from waiting, because later ones join it.
	Push
	// History is a write of pages.
	History
	// Newcomer and Returning are the handshakes of a new peer, and of a member that has been away.
	Newcomer
	Returning
	// Upkeep is a handshake that no message waits for: a spare standby's or a call back.
	Upkeep
	// Deferred is a push to a link that has a queue of its own. It waits until it is due, whatever room there is.
	Deferred
	classes
)

// weights are the shares of the room that the classes get while all have jobs waiting. So none starves.
var weights = [classes]float64{Due: 128, Answer: 64, Failover: 32, Push: 16, History: 8, Newcomer: 8, Returning: 4, Upkeep: 1}

func classOf(frame *wire.Frame) Class {
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Run, *wire.Frame_Introduce, *wire.Frame_Banned:
		return Push
	case *wire.Frame_Page, *wire.Frame_Goodbye, *wire.Frame_Progress:
		return Immediate
	case *wire.Frame_Ack:
		// A refusal is answered with another attempt, so it takes its turn.
		if kind.Ack.Problem == nil {
			return Immediate
		}
	case *wire.Frame_Beat:
		if kind.Beat.Brisk {
			return Due
		}
		if kind.Beat.Echo == 0 && kind.Beat.Silent == 0 {
			return Push
		}
	}
	return Answer
}
