package admit

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// turn is when a user whom a busy channel has refused was told to come back. New posts take each bit of room as it
// is freed, so without this a repeat gets in only by luck, and a large one never. In its turn it may overdraw a channel
// that is not in debt, and new posts wait until that is paid.
type turn struct{ from, until time.Duration }

// takeTurn reports whether a send that does not fit may go all the same. If not, its turn is after the wait.
func (r *rates) takeTurn(now time.Duration, send *wire.Content, wait time.Duration, solvent bool) bool {
	t := r.turns.open(userIn(send.User, send.Channel))
	if solvent && t.from <= now && now < t.until {
		*t = turn{}
		return true
	}
	// A hint has whole milliseconds.
	*t = turn{now + wait.Truncate(time.Millisecond), now + wait + maxHint}
	return false
}
