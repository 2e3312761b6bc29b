package record

// ActKind says what an Act tried.
type ActKind string

// The kinds of Act.
const (
	Said    ActKind = "said"
	Deleted ActKind = "deleted"
	// Repeated is a send under the key of the deleted message Target.
	Repeated ActKind = "repeated"
	Looked   ActKind = "looked"
	// Revoked voids User's grants in Channel, or everywhere.
	Revoked ActKind = "revoked"
	// Followed is all the time of a reader, which was then given long enough to have what was saved before Ended.
	Followed ActKind = "followed"
)

// Act is a call in or about the moderated channels, which have no Posts.
type Act struct {
	Call
	Kind    ActKind `json:"kind"`
	User    string  `json:"user,omitempty"`
	Channel string  `json:"channel,omitempty"`
	// ID is what an ack gave.
	ID     string `json:"id,omitempty"`
	Target string `json:"target,omitempty"`
	// Way is that of a reader, and Steady whether it stayed connected.
	Way    Way  `json:"way,omitempty"`
	Steady bool `json:"steady,omitempty"`
}

// Way is how a reader gets messages.
type Way string

// The ways.
const (
	ByHistory      Way = "history"
	BySubscription Way = "subscription"
	ByTail         Way = "tail"
)

// Sight is a record that a reader got in a moderated channel or, by a tail, in any.
type Sight struct {
	Message
	Reader string `json:"reader"`
	Way    Way    `json:"way"`
	// Asked is when the query or the connection began.
	Asked   Time   `json:"asked"`
	At      Time   `json:"at"`
	Erased  bool   `json:"erased,omitempty"`
	Deletes string `json:"deletes,omitempty"`
}
