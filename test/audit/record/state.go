package record

import "strings"

// StateKey is an entry's name, and whose it is.
type StateKey struct {
	Name string `json:"name"`
	// About is a message's ID, or empty.
	About  string `json:"about,omitempty"`
	Shared bool   `json:"shared,omitempty"`
}

// Counted returns the name under which the entry is counted.
func (k StateKey) Counted() string {
	if k.About == "" {
		return k.Name
	}
	return k.Name + "@" + k.About
}

// StateWrite is one write to an entry of a channel's state, with every attempt up to the first that succeeded.
// Each entry has one writer, which begins its next write only then.
type StateWrite struct {
	Channel string `json:"channel"`
	User    string `json:"user"`
	StateKey
	// N rises with each of the writer's writes, and is the value unless the write Clears the entry.
	N      int  `json:"n"`
	Clears bool `json:"clears,omitempty"`
	// Repeat marks a later try at a write that had succeeded, under its send key.
	Repeat   bool   `json:"repeat,omitempty"`
	Attempts []Call `json:"attempts"`
}

// Entry names the entry that it writes.
func (w *StateWrite) Entry() string {
	if w.Shared {
		return EntryOf(w.Counted(), "")
	}
	return EntryOf(w.Counted(), w.User)
}

// StateRead is a read of all of a channel's entries and counts that are about one message, or about none.
type StateRead struct {
	Call
	Channel string `json:"channel"`
	About   string `json:"about,omitempty"`
	// Forbidden marks one that no grant allows.
	Forbidden bool `json:"forbidden,omitempty"`
	// Views has the read's answer, and then what a follower knew after each of its events.
	Views []StateView `json:"views,omitempty"`
	// Follow is the call that went on from the read's cursor, if one did. Reset says that it ended with a reset.
	Follow *Call `json:"follow,omitempty"`
	Reset  bool  `json:"reset,omitempty"`
}

// StateView is what a client knew at one time.
type StateView struct {
	At Time `json:"at"`
	// Values are by EntryOf, and Counts by StateKey.Counted.
	Values map[string]string `json:"values,omitempty"`
	Counts map[string]int    `json:"counts,omitempty"`
}

// EntryOf names a user's entry. No name in a record has a space.
func EntryOf(name, user string) string { return name + " " + user }

// LacksMessage reports whether a write was turned down because the channel lacks the message that it is about.
func LacksMessage(attempt Call) bool {
	return strings.Contains(attempt.Detail, "keeps no message with that ID")
}
