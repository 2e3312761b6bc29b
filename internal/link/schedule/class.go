package schedule

// Class says how pressing a job is. Acks have none, since they never wait.
type Class uint8

// The classes, most pressing first.
const (
	// Trunk is a write to another bridge. It never waits for room, only a moment for more frames while the host is full.
	Trunk Class = iota
	// Due is a write that somebody waits for: a relay's children, a peer that has asked, or one that has long heard nothing.
	Due
	// Failover is the handshake of a peer that has lost its bridge, or has something to send.
	Failover
	// CatchUp is a write of a small read's pages. Its peer's live messages wait for it, so it goes before the next peer is let in.
	CatchUp
	// Web is the handshake of a browser or a phone. It may be a failover, but cannot say so.
	Web
	// Push is a write of live messages that is not due yet. It gains from waiting, because later ones join it.
	Push
	// History is a write of a large read's pages.
	History
	// Newcomer and Returning are the handshakes of a new peer, and of a member that has been away.
	Newcomer
	Returning
	// Upkeep is a handshake that no message waits for: a spare standby's or a call back.
	Upkeep
	// deferred is a push to a link that has a queue of its own. It waits until it is due, whatever room there is.
	deferred
	classes
)

// weights are the shares of the room that the classes get while all have jobs waiting. So none starves.
var weights = [classes]float64{Due: 256, Failover: 64, CatchUp: 64, Web: 32, Push: 16, History: 12, Newcomer: 8, Returning: 4, Upkeep: 1}
