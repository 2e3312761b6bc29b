package wire

import "math"

// SoundingStamp is that of a ping by which a peer tests its own link. A late answer is no fault of the bridge's.
const SoundingStamp uint64 = math.MaxUint64
