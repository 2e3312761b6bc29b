// Package record is what clients sent and got back, and when. It knows nothing of the product.
package record

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"time"
)

// Time is wall time, in nanoseconds since 1970.
type Time int64

// Now returns the present.
func Now() Time { return TimeOf(time.Now()) }

// TimeOf converts a time.
func TimeOf(t time.Time) Time { return Time(t.UnixNano()) }

// Add returns a later time.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time since an earlier one.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Time converts back.
func (t Time) Time() time.Time { return time.Unix(0, int64(t)).UTC() }

func (t Time) String() string { return t.Time().Format("15:04:05.000") }

// Digest stands for a payload.
func Digest(payload []byte) string {
	sum := sha256.Sum256(payload)
	return hex.EncodeToString(sum[:8])
}

// Entry is one line of a record. Exactly one field is set.
type Entry struct {
	Post   *Post   `json:"post,omitempty"`
	Query  *Query  `json:"query,omitempty"`
	Heads  *Heads  `json:"heads,omitempty"`
	Stream *Stream `json:"stream,omitempty"`
	Event  *Event  `json:"event,omitempty"`
	Window *Window `json:"window,omitempty"`
	Notice *Notice `json:"notice,omitempty"`
	Act    *Act    `json:"act,omitempty"`
	Sight  *Sight  `json:"sight,omitempty"`
	Watch  *Watch  `json:"watch,omitempty"`

	StateWrite *StateWrite `json:"state_write,omitempty"`
	StateRead  *StateRead  `json:"state_read,omitempty"`
	Signal     *Signal     `json:"signal,omitempty"`
	Listening  *Listening  `json:"listening,omitempty"`
	Counting   *Counting   `json:"counting,omitempty"`
}

// Outcome is how a call ended.
type Outcome string

// The first six are the product's answers.
const (
	OK          Outcome = "ok"
	Refused     Outcome = "refused"
	Unknown     Outcome = "unknown"
	Unavailable Outcome = "unavailable"
	Denied      Outcome = "denied"
	KeyReused   Outcome = "key_reused"
	// Broken is a failed connection, an answer cut short, or an answer that the API does not have.
	Broken Outcome = "broken"
	// Dropped is a call whose answer the client threw away on purpose.
	Dropped Outcome = "dropped"
	// Hung is a call that got no answer.
	Hung Outcome = "hung"
	// Queued is a send that the TypeScript client had stored when its process died. Nobody repeats it.
	Queued Outcome = "queued"
	// Cancelled and MaybeSaved are the TypeScript client's answers to an app that takes a post back.
	Cancelled  Outcome = "cancelled"
	MaybeSaved Outcome = "maybe-saved"
)

// Call is one request to a peer.
type Call struct {
	Peer    string        `json:"peer"`
	Began   Time          `json:"began"`
	Ended   Time          `json:"ended"`
	Outcome Outcome       `json:"outcome"`
	Hint    time.Duration `json:"hint,omitempty"`
	Detail  string        `json:"detail,omitempty"`
}

// Attempt is one call to send.
type Attempt struct {
	Call
	ID      string   `json:"id,omitempty"`
	Seq     uint64   `json:"seq,omitempty"`
	SavedBy []string `json:"saved_by,omitempty"`
	// Patient marks the TypeScript client, which retries by itself instead of ending a send refused or unknown.
	Patient bool `json:"patient,omitempty"`
}

// MayHaveSaved reports whether the promises let this attempt have saved its post.
func (a Attempt) MayHaveSaved() bool {
	return a.Outcome != Refused && a.Outcome != Denied && a.Outcome != KeyReused && a.Outcome != Cancelled
}

// Post is a payload under a send key, with every attempt to send it.
type Post struct {
	User    string `json:"user"`
	Channel string `json:"channel"`
	Key     string `json:"key"`
	Digest  string `json:"digest"`
	// Lane is the sender, and N the post's place in that sender's order.
	Lane string `json:"lane"`
	N    int    `json:"n"`
	// Flood marks a sender that may fairly be refused.
	Flood bool `json:"flood,omitempty"`
	// Want is set for a post that must be turned away, and says how.
	Want     Outcome   `json:"want,omitempty"`
	Attempts []Attempt `json:"attempts"`
}

// Acked reports whether any attempt was acknowledged.
func (p *Post) Acked() bool {
	return slices.ContainsFunc(p.Attempts, func(a Attempt) bool { return a.Outcome == OK })
}

// Notice is the TypeScript client's word to its app that a post waits, since a bridge has refused it or one before it.
type Notice struct {
	Peer    string        `json:"peer"`
	Channel string        `json:"channel"`
	Key     string        `json:"key"`
	At      Time          `json:"at"`
	Hint    time.Duration `json:"hint,omitempty"`
}

// Message is one that a client read.
type Message struct {
	ID      string `json:"id"`
	Channel string `json:"channel"`
	Seq     uint64 `json:"seq"`
	Time    Time   `json:"time"`
	User    string `json:"user"`
	Key     string `json:"key"`
	Digest  string `json:"digest"`
	// FirstID is set if the message was marked as first saved under another ID.
	FirstID string `json:"first_id,omitempty"`
}

// Query is a call for history.
type Query struct {
	Call
	Channel    string `json:"channel"`
	After      string `json:"after,omitempty"`
	Before     string `json:"before,omitempty"`
	Since      Time   `json:"since,omitempty"`
	Until      Time   `json:"until,omitempty"`
	Limit      int    `json:"limit,omitempty"`
	Descending bool   `json:"descending,omitempty"`
	// Forbidden marks a query that no grant allows.
	Forbidden bool `json:"forbidden,omitempty"`

	Messages       []Message `json:"messages,omitempty"`
	More           bool      `json:"more,omitempty"`
	CompleteUntil  Time      `json:"complete_until,omitempty"`
	ExpiredThrough uint64    `json:"expired_through,omitempty"`
	// ResetTo is set if the answer said that After is lost.
	ResetTo *uint64 `json:"reset_to,omitempty"`
}

// Heads is a call for the newest message of each channel. Of each head only the channel, seq and ID are set.
type Heads struct {
	Call
	Channels []string  `json:"channels"`
	Heads    []Message `json:"heads,omitempty"`
}

// Stream is a subscriber. It may connect many times, each time from where it had got to.
type Stream struct {
	Name     string   `json:"name"`
	Channels []string `json:"channels"`
	// After is an ID or "start". Without it the stream begins Last messages before the head.
	After string `json:"after,omitempty"`
	Last  int    `json:"last,omitempty"`
	// Newest, if set, is all that it wants of each catch-up.
	Newest int `json:"newest,omitempty"`
	// Tail marks a tail of the network, whose events are recorded as a subscription would tell them. It has no status.
	Tail bool `json:"tail,omitempty"`
	// Peer is set for a subscriber that stays connected there, and reads at once.
	Peer string `json:"peer,omitempty"`
	// Dozes marks a subscriber that stops reading for long, so that an event may be much older than its time says.
	Dozes bool `json:"dozes,omitempty"`
	// Forbidden marks a subscriber that no grant allows.
	Forbidden bool `json:"forbidden,omitempty"`
}

// The kinds of Event that the checker looks at. The first ten are the product's.
const (
	EventReady    = "ready"
	EventMessage  = "message"
	EventReset    = "reset"
	EventExpired  = "expired"
	EventGap      = "gap"
	EventCaughtUp = "caught_up"
	EventStatus   = "status"
	EventDenied   = "denied"
	EventStalled  = "stalled"
	EventResumed  = "resumed"
	// EventStored says where the messages end that a restarted TypeScript client has stored. Its app goes on from there.
	EventStored = "stored"
	// EventClosed has the Call of one connection.
	EventClosed = "closed"
	// EventEnd says that the stream was given the time to get all that was acknowledged or read before Due.
	EventEnd = "end"
)

// Event is one step of a Stream.
type Event struct {
	Stream  string            `json:"stream"`
	At      Time              `json:"at"`
	Kind    string            `json:"kind"`
	Message *Message          `json:"message,omitempty"`
	Cursors map[string]uint64 `json:"cursors,omitempty"`
	// Unplaced are the channels to which a ready event gave no cursor.
	Unplaced []string `json:"unplaced,omitempty"`
	Channel  string   `json:"channel,omitempty"`
	Seq      uint64   `json:"seq,omitempty"`
	Skipped  uint64   `json:"skipped,omitempty"`
	State    string   `json:"state,omitempty"`
	Call     *Call    `json:"call,omitempty"`
	// Asked is when the connection that became ready was asked for, and Peer where.
	Asked Time   `json:"asked,omitempty"`
	Peer  string `json:"peer,omitempty"`
	Due   Time   `json:"due,omitempty"`
	// Link names the socket or pipe under a connection that was torn, as a kill would tear it.
	Link string `json:"link,omitempty"`
}

// WindowKind says what a Window changes in the promises.
type WindowKind string

// No window excuses a wrong answer.
const (
	// Fault only labels a stretch of time.
	Fault WindowKind = "fault"
	// Stall is a time in which Channels (or all, if none) had fewer than two working bridges.
	Stall WindowKind = "stall"
	// Away is a time in which Peers (or all, if none) were down, frozen or cut off.
	Away WindowKind = "away"
	// Killed is a time within an Away in which the processes of Peers were killed, with their Links still open.
	Killed WindowKind = "killed"
	// Lapse is a time in which Peers held no current grant.
	Lapse WindowKind = "lapse"
	// Overload is a time in which any send to Channels (or all, if none) may be refused.
	Overload WindowKind = "overload"
	// Doubt is a time in which a limit holds back the sends that were open at From, and those queued behind them.
	Doubt WindowKind = "doubt"
	// Unwritable is a time in which Bridge could not save anything.
	Unwritable WindowKind = "unwritable"
	// Forced is a new epoch for Channels. What was acknowledged before From must outlast it.
	Forced WindowKind = "forced"
	// Recovery is a run of `network recover`, which may save the posts that a force has stranded in Channels.
	Recovery WindowKind = "recovery"
	// Retention says that from From on, messages older than Keep may go.
	Retention WindowKind = "retention"
)

// Window is something that was done to the network.
type Window struct {
	Kind     WindowKind    `json:"kind"`
	Name     string        `json:"name,omitempty"`
	From     Time          `json:"from"`
	To       Time          `json:"to"`
	Channels []string      `json:"channels,omitempty"`
	Peers    []string      `json:"peers,omitempty"`
	Links    []string      `json:"links,omitempty"`
	Bridge   string        `json:"bridge,omitempty"`
	Keep     time.Duration `json:"keep,omitempty"`
	// Silent marks a window in which no news can reach a subscriber, whose status must say so.
	// Its process runs, and its subscription must outlast the window.
	Silent bool `json:"silent,omitempty"`
	// SameEpoch marks a Forced that nobody ordered: hosts went back to snapshots, and their shards went on.
	SameEpoch bool `json:"same_epoch,omitempty"`
	// Restarted marks a Forced from a copy whose bridge had not kept running, so that nothing need prove what a reader shares with it.
	Restarted bool `json:"restarted,omitempty"`
	// Repeat marks a force that follows one which was cut short, and so starts from whatever that one had begun.
	Repeat bool `json:"repeat,omitempty"`
	// Returned marks a force whose lost bridges came back for a Recovery, so that every acknowledged post must outlast it.
	Returned bool `json:"returned,omitempty"`
	// Back, if set, is how soon after an Away its peers must be connected again.
	Back time.Duration `json:"back,omitempty"`
}

// Cut is the window of peers that are cut off from everything, in a network with the given round trip.
func Cut(peers []string, roundTrip time.Duration) Window {
	return Window{Kind: Away, Peers: peers, Silent: true, Back: 3*time.Second + 3*roundTrip}
}

// Covers reports whether the window names a channel, a peer, or the load of a peer named LOAD/PEER.
func (w *Window) Covers(name string) bool {
	load, _, _ := strings.Cut(name, "/")
	return slices.Contains(w.Channels, name) || slices.Contains(w.Peers, name) || slices.Contains(w.Peers, load)
}

// StalledLead is how long before the stall a stream may start in a channel that was stalled at its request.
const StalledLead = 15 * time.Second
