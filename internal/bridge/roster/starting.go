package roster

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// StartingPoll is how often a starting bridge looks whether it can admit a peer that it holds.
const StartingPoll = 50 * time.Millisecond

// StartingHold returns for how long a bridge that cannot admit anyone yet holds a caller before it refuses.
// When a network starts, its leaders are ready a moment before the other seats. If those refused at once,
// all newcomers would pile on the leaders. A member is in a hurry, and tries another seat.
func StartingHold(hello *wire.Hello) time.Duration {
	if hello.Role != wire.Role_ROLE_PRIMARY || hello.Pass != nil || hello.Urgent {
		return 0
	}
	return 2 * time.Second
}
