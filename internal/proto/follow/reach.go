package follow

import "time"

// CommitReach is how long before a moment a message can have been stamped, if it is committed after
// that moment and its shard had a leader then. A leader without a quorum steps down far sooner.
const CommitReach = 15 * time.Second
