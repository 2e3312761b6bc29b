package roster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A denial is final, and the issuer of a pending ban may have been dropped. So a bridge whose map may be old
// sends the user away as unavailable, and leaves the denial to the others.

const unconfirmedWait = 200 * time.Millisecond

// Stranded reports whether no home could have passed a newer map on.
func (s *surroundings) Stranded(now time.Duration) bool {
	return len(s.Feeds.Stale(now)) == len(s.netmap.Shards)
}

// CannotJudge reports whether the holder of some rights must get Unconfirmed.
func (s *surroundings) CannotJudge(now time.Duration, rights access.Rights) bool {
	return rights.LosesToPending(s.Bans.Of(rights.User)) && s.Stranded(now)
}

// WarrantAs names the grant by which an agent may post as a user, or says why none does.
func (s *surroundings) WarrantAs(now time.Duration, agent access.Rights, user, channel string) (*wire.Warrant, *wire.Problem) {
	bans, networkMs := s.Bans.Of(user), s.Feeds.NetworkMs(now)
	warrant, denial := agent.WarrantAs(user, bans, channel, networkMs)
	if denial != nil && s.Stranded(now) {
		if allowed, _ := agent.WarrantAs(user, slices.DeleteFunc(slices.Clone(bans), access.Pending), channel, networkMs); allowed != nil {
			return nil, s.Unconfirmed()
		}
	}
	return warrant, denial
}

// Unconfirmed returns the goodbye that takes the place of a denial.
func (s *surroundings) Unconfirmed() *wire.Problem {
	return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has an unconfirmed revocation of the grant, but its map may be old", s.Name).WithRetry(unconfirmedWait)
}
