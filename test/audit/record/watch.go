package record

// Watch is one connection of a watcher, which reads at once, with every head that it got.
type Watch struct {
	Call
	Channels []string `json:"channels"`
	// Moderated marks one of the moderated channels, and Forbidden one that no grant allows.
	Moderated bool      `json:"moderated,omitempty"`
	Forbidden bool      `json:"forbidden,omitempty"`
	Heads     []Watched `json:"heads,omitempty"`
	// Denied has when each channel was denied, if it was.
	Denied map[string]Time `json:"denied,omitempty"`
}

// Watched is a head that a watcher got.
type Watched struct {
	Channel string   `json:"channel"`
	At      Time     `json:"at"`
	Seq     uint64   `json:"seq"`
	ID      string   `json:"id,omitempty"`
	Posts   uint64   `json:"posts"`
	Preview *Preview `json:"preview,omitempty"`
}

// Preview has a Digest only if it had the whole payload.
type Preview struct {
	ID     string `json:"id"`
	User   string `json:"user"`
	Digest string `json:"digest,omitempty"`
}
