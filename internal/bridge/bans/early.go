package bans

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

// leadSlackMs allows for dates in whole seconds, in the grant that showed a lead and in the revocation.
const leadSlackMs = 3000

// ForEarlyGrants returns the bans to add for a user's grants with those dates, which are being shown now.
//
// A revocation for any clock reaches as far ahead as bridges had seen an issuer's clock to be. A grant that is dated
// further ahead shows a faster clock, and may be older than the revocation. So the first such grant is void, and
// with it no other date, which a backend with the right time is going to need. A backend that goes on granting
// gives a later one in the next second.
func (s *Set) ForEarlyGrants(user string, datesMs []int64, networkMs int64) (added []*wire.Ban) {
	// What is added here is final, so it rests only on final bans.
	all := slices.DeleteFunc(slices.Clone(s.EverOf(user)), access.Pending)
	for _, ban := range all {
		if !ban.AnyClock {
			continue
		}
		expectedMs := networkMs + max(ban.ThroughMs-ban.TakenMs, 0) + leadSlackMs
		for _, issuedMs := range datesMs {
			mayBeOlder := issuedMs <= ban.TakenMs+access.IssuerSkew.Milliseconds()
			void := slices.ContainsFunc(all, func(other *wire.Ban) bool { return access.AsWide(other, ban) && access.Reaches(other, issuedMs) })
			if issuedMs > expectedMs && mayBeOlder && !void && !settled(all, ban, issuedMs) {
				added = append(added, &wire.Ban{User: user, Channel: ban.Channel, Prefix: ban.Prefix, ThroughMs: issuedMs, Exact: true, UntilMs: ban.UntilMs, TakenMs: networkMs})
			}
		}
	}
	return added
}

// settled reports whether a revocation has been replaced by one that reaches further, or a date is past all
// the early ones that have been voided for it.
func settled(all []*wire.Ban, ban *wire.Ban, issuedMs int64) bool {
	later := slices.DeleteFunc(slices.Clone(all), func(other *wire.Ban) bool {
		return !access.AsWide(other, ban) || other.ThroughMs <= ban.ThroughMs || !other.Exact && !other.AnyClock
	})
	replaced := slices.ContainsFunc(later, func(other *wire.Ban) bool { return other.AnyClock })
	return replaced || len(later) > 0 && !slices.ContainsFunc(later, func(other *wire.Ban) bool { return other.ThroughMs >= issuedMs })
}
