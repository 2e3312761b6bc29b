package record

import "time"

// SignalLifetime is that of every signal in a record.
const SignalLifetime = 4 * time.Second

// Signal is one call. Each user signals from one device, and N, which is also the payload, rises with each call.
type Signal struct {
	Call
	Channel string `json:"channel"`
	User    string `json:"user"`
	N       int    `json:"n"`
	// Forbidden marks one that no grant allows.
	Forbidden bool `json:"forbidden,omitempty"`
}

// Listening is one listener's life.
type Listening struct {
	Call
	Channel   string  `json:"channel"`
	Forbidden bool    `json:"forbidden,omitempty"`
	Heard     []Heard `json:"heard,omitempty"`
}

// Heard is a signal as a listener got it.
type Heard struct {
	At   Time   `json:"at"`
	User string `json:"user"`
	Text string `json:"text"`
}

// Counting is one life of a watch that asks how many users are online in a channel, and so has its User count.
type Counting struct {
	Call
	Channel string `json:"channel"`
	User    string `json:"user"`
	// Forbidden marks one that no grant allows.
	Forbidden bool          `json:"forbidden,omitempty"`
	Counts    []OnlineCount `json:"counts,omitempty"`
}

// OnlineCount is a count as a watch got it.
type OnlineCount struct {
	At    Time `json:"at"`
	Users int  `json:"users"`
}
