package access

import (
	"cmp"
	"fmt"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// CheckPresence returns nil if the holder may ask, at the given time, who is online.
func (r Rights) CheckPresence(nowMs int64) *wire.Problem {
	if r.until(func(g *Grant) bool { return g.Presence }) > nowMs {
		return nil
	}
	return r.Denial("", nowMs, "no current grant allows asking who is online")
}

// CheckUsers reports a list that one request for presence cannot name.
func CheckUsers(users []string) (err error) {
	if len(users) > wire.MaxPresenceUsers {
		return fmt.Errorf("%d users are over the limit of %d", len(users), wire.MaxPresenceUsers)
	}
	for _, user := range users {
		err = cmp.Or(err, chain.CheckName("user name", user))
	}
	return err
}
