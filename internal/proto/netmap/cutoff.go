package netmap

// uncountedKind has a shard's Uncounted. Its rank is the stamp, so no folder takes it back.
const uncountedKind = "uncounted"

// Cutoff is the stamp before which retention had taken a shard's messages in an epoch.
type Cutoff struct {
	Epoch uint32 `json:"epoch"`
	Stamp uint64 `json:"stamp"`
}
