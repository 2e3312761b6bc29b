package seat

import "github.com/shardline/shardline/internal/home/apply"

// Force implements apply.Survivor. It has no time, so a deletion whose own is unknown follows the last message.
func (im Image) Force() apply.Force { return apply.Force{LogEpoch: im.Hard.Epoch} }
