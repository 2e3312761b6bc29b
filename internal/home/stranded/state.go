package stranded

// State is what a bridge knows of its stranded posts of one shard.
type State struct {
	// Epoch is the shard's in the bridge's map, against which the rest has been judged.
	Epoch    uint32 `json:"epoch"`
	Due      int    `json:"due,omitempty"`
	Doubtful int    `json:"doubtful,omitempty"`
	// Vanished is set if it had due posts in files that its data folder no longer has.
	Vanished bool `json:"vanished,omitempty"`
	// Unsifted is set while the bridge has an idle copy that it has not sifted in that epoch, or cannot read its Files.
	// The counts may then be too low.
	Unsifted bool `json:"unsifted,omitempty"`
	// UnsiftedEnded is also set if that copy may be of an earlier epoch.
	UnsiftedEnded bool `json:"unsifted_ended,omitempty"`
}
