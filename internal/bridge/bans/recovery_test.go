package bans

import (
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

var threeBridges = &netmap.Map{Version: 1, Shards: []netmap.Shard{{Seats: [...]string{"a", "b", "c"}, Seen: 1}}}

// heldBy is the one shard's seating after a change at an index. Each letter is a holder.
func heldBy(index uint64, holders string) access.Seatings {
	return access.Seatings{{Index: index, Holders: strings.Split(holders, "")}}
}

func TestOnlyPresentHoldersConfirmARevocation(t *testing.T) {
	for name, c := range map[string]struct {
		savers    map[string]access.Seatings
		confirmed bool
	}{
		"the two that are left":            {map[string]access.Seatings{"a": heldBy(5, "ab"), "b": heldBy(5, "ab")}, true},
		"a holder and a newcomer":          {map[string]access.Seatings{"a": heldBy(5, "ab"), "d": heldBy(6, "abd")}, true},
		"one that missed its own vacating": {map[string]access.Seatings{"a": heldBy(5, "ab"), "c": heldBy(1, "abc")}, false},
		"one that is being vacated":        {map[string]access.Seatings{"a": heldBy(1, "ab"), "c": heldBy(1, "abc")}, false},
	} {
		seatings, saved := access.SeatingsIn(threeBridges), access.Bridges{}
		for saver, its := range c.savers {
			// Each believes that it is in touch with a quorum.
			its[0].MapVersion = threeBridges.Version
			seatings, saved[saver] = seatings.With(its), true
		}
		if unreached := seatings.Unreached(threeBridges, saved); (len(unreached) == 0) != c.confirmed {
			t.Errorf("saved by %s, it has not reached %v", name, unreached)
		}
	}
}

func TestAStartingBridgeCountsOnlyPresentHolders(t *testing.T) {
	for name, c := range map[string]struct {
		recalled, cleared, inStep bool
		answers                   map[string]access.Seatings
	}{
		"beside a vacant seat":              {true, true, true, map[string]access.Seatings{"b": heldBy(5, "ab")}},
		"beside one, with a lost disk":      {false, true, true, map[string]access.Seatings{"b": heldBy(5, "ab")}},
		"with a lost disk, a holder silent": {false, true, false, map[string]access.Seatings{"b": heldBy(5, "abc")}},
		"not yet cleared":                   {true, false, false, map[string]access.Seatings{"b": heldBy(5, "ab")}},
		"hearing a vacated bridge":          {true, false, false, map[string]access.Seatings{"b": heldBy(5, "bd"), "c": heldBy(1, "abc")}},
		"vacated, hearing both holders":     {true, false, true, map[string]access.Seatings{"b": heldBy(5, "bc"), "c": heldBy(5, "bc")}},
	} {
		r, cleared := NewRecovery("a", c.recalled), []uint32(nil)
		if c.cleared {
			cleared = []uint32{0}
		}
		for other, seatings := range c.answers {
			answer := &wire.BanAnswer{Seatings: seatings}
			r.Fetched(other, answer, answer)
		}
		if got := r.Review(threeBridges, access.SeatingsIn(threeBridges), cleared); got != c.inStep {
			t.Errorf("%s, its being in step is %v", name, got)
		}
	}
}

func TestOnlyTheFirstGrantOfAnUnknownClockIsVoided(t *testing.T) {
	const revokedMs, second = 1_000_000, 1000
	for name, c := range map[string]struct {
		// Dates are in seconds after the revocation, and the grants are shown at once.
		leads, shown, void []int64
	}{
		"a clock that is right":    {[]int64{0}, []int64{1, 2}, nil},
		"an unknown clock":         {[]int64{0}, []int64{240, 240, 241, 1}, []int64{240, 240}},
		"an older grant after it":  {[]int64{0}, []int64{240, 200, 220, 241}, []int64{240, 200, 220}},
		"a clock that was known":   {[]int64{0, 240}, []int64{239, 241}, []int64{239}},
		"a faster one than that":   {[]int64{0, 60}, []int64{240, 241}, []int64{240}},
		"later than any clock was": {[]int64{0}, []int64{301}, nil},
	} {
		var set Set
		for _, lead := range c.leads {
			set.Add([]*wire.Ban{{User: "eve", ThroughMs: revokedMs + lead*second, TakenMs: revokedMs, AnyClock: true}}, revokedMs)
		}
		var void []int64
		for _, date := range c.shown {
			issuedMs := revokedMs + date*second
			set.Add(set.ForEarlyGrants("eve", []int64{issuedMs}, revokedMs), revokedMs)
			if access.Voids(set.Of("eve"), "club", issuedMs) {
				void = append(void, date)
			}
		}
		if !slices.Equal(void, c.void) {
			t.Errorf("with %s, %v are void", name, void)
		}
	}
}
