// Package timing has the few durations that make up the 5 s in which a post reaches its readers. The other waits of
// delivery and failover derive from them, and load lengthens none of them (journal/one-deadline.md).
// sdk/js/src/connection/timing.ts has the same for TypeScript.
package timing

import "time"

const (
	// Promise is the time from a send to its last delivery.
	Promise = 5 * time.Second
	// Fault is the most of it that one fault may cost, over round trips of 70 ms.
	Fault = 4 * time.Second
	// Holds is the age up to which a message may be held so that it shares a write with others. It counts from the send.
	Holds = Promise - Fault

	// Beat is the usual time between two beats.
	Beat = 1600 * time.Millisecond
	// Slack is the most that a loaded bridge adds to that.
	Slack = 1200 * time.Millisecond
	// Grace is how late a word that is due may be, besides its round trip.
	Grace = 300 * time.Millisecond
	// Silence is the longest that a peer bears with a bridge that says nothing, whatever either of them knows of load.
	// The rest of Fault is for a dial and its first answer.
	Silence = Fault - 500*time.Millisecond

	// SeatSilence is the longest that two seats miss the third before they tell its peers.
	SeatSilence = 1200 * time.Millisecond
	// Election is the longest that seats may miss their leader before they elect another, however starved they are.
	// The rest of Fault is for the vote, the repeated send and the feed's move.
	Election = Fault - 1300*time.Millisecond
)
