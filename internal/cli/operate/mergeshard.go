package operate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// bestLayout returns the side that has all that a shard has saved. That is the one on which it runs: without
// a force there is one at most, since each needs two of the seats from before the fork. If it runs on none,
// it is the side whose layout came last.
func bestLayout(sides []side, number uint32, retired []identity.Key) side {
	parted := netmap.LastInCommon(mapsOf(sides)...)
	merits := func(s side) []uint64 {
		shard := s.Shards[number]
		var runs, forced, settled, moved, trusted uint64
		if s.survey.Leader(s.Map, number) != "" {
			runs = 1
		}
		// An operator who keeps another side takes back a force that is not known to have begun.
		if runs == 0 && (shard.Begun() || !sides[0].kept) {
			forced = shard.Forced
		}
		for seat, bridge := range s.Seated(number) {
			if since := shard.Since[seat]; since > max(parted, shard.Forced) && (runs == 0 || !forkedByForce(sides, number)) {
				if moved = 1; since <= shard.Seen {
					settled = max(settled, since)
				}
			}
			if !slices.Contains(retired, bridge.Key) {
				trusted++
			}
		}
		return []uint64{runs, forced, settled, moved, trusted}
	}
	return slices.MaxFunc(sides, func(a, b side) int { return slices.Compare(merits(a), merits(b)) })
}

func forkedByForce(sides []side, number uint32) bool {
	first := sides[0].Shards[number]
	return slices.ContainsFunc(sides, func(s side) bool { return first.ClashesWith(s.Shards[number]) || s.Shards[number].ClashesWith(first) })
}

// bothForced reports whether each of two maps has a force of a shard that the other lacks.
func bothForced(a, b *netmap.Map, number uint32) bool {
	ours, theirs := a.Shards[number], b.Shards[number]
	return (ours.ClashesWith(theirs) || theirs.ClashesWith(ours)) && min(ours.Forced, theirs.Forced) > netmap.LastInCommon(a, b)
}

// mergeShard gives a shard the layout of one side, in the draft's names.
func mergeShard(draft *netmap.Map, number uint32, best side, sides []side, say func(string)) {
	named := func(name string) string {
		if bridge := best.Named(name); bridge != nil && draft.WithKey(bridge.Key) != nil {
			return draft.WithKey(bridge.Key).Name
		}
		return name
	}
	ours := best.Shards[number]
	shard, clash, differs := ours, false, false
	for _, s := range sides {
		theirs := s.Shards[number]
		for seat, holder := range best.Seated(number) {
			displaced := s.Seated(number)[seat].Key != holder.Key
			// Its holder must call the roll again, among seats that have all left the fork behind.
			if differs = differs || displaced; (displaced || theirs.Since[seat] != ours.Since[seat]) && !best.vouchesFor(number, seat) {
				shard.Since[seat] = draft.Version
			}
			shard.Seats[seat] = named(holder.Name)
		}
		differs, shard.Rivalled = differs || theirs.Epoch != ours.Epoch, max(shard.Rivalled, theirs.Rivalled)
		rivals := bothForced(best.Map, s.Map, number)
		if rivals {
			shard.Rivalled = max(shard.Rivalled, min(ours.Epoch, theirs.Epoch))
		}
		if rivals || ours.ClashesWith(theirs) {
			shard.Epoch, clash = max(shard.Epoch, ours.Epoch+1, theirs.Epoch+1), true
		}
	}
	if shard.Survivor = named(shard.Survivor); differs || clash {
		say(fmt.Sprintf("shard %d has the seats of map %s: %s", number, best.ID(), strings.Join(shard.Seats[:], ", ")))
	}
	if clash {
		shard.Survivor, shard.Forced, shard.Seen, shard.Empty = named(best.fullest(number)), draft.Version, 0, false
		// Every seat calls the roll in a new epoch, and nobody has displaced these from their own history.
		shard.Since, shard.Unbegun = ours.Since, 0
		say(fmt.Sprintf("  A force has parted the sides, and only one side's messages can stay. The shard is stopped until you choose, "+
			"as with `shardline network force %d --survivor %s`.", number, shard.Survivor))
	} else if slices.ContainsFunc(sides, func(s side) bool { return s.Shards[number].Epoch < shard.Epoch }) {
		say("  A force has parted the sides. What it saved only on another side is lost, and subscribers that had it get a reset.")
	}
	draft.Shards[number] = shard
}

// vouchesFor reports whether a seat's holder has been cleared by the side's own map, in a layout that
// runs or has settled. It needs no new roll call, which would wait for both of the others.
func (s side) vouchesFor(number uint32, seat int) bool {
	shard := s.Shards[number]
	return s.survey.Uncleared(s.Map, shard.Seats[seat], number) == "" && (shard.Settled() || s.survey.runs(s.Map, number))
}

// fullest names the seat that is likeliest to hold all of a shard.
func (s side) fullest(shard uint32) string {
	applied := func(name string) uint64 {
		if seat := s.survey.Of(name).Seat(shard); seat != nil {
			return seat.Applied
		}
		return 0
	}
	furthest := slices.MaxFunc(s.Shards[shard].Seats[:], func(a, b string) int { return cmp.Compare(applied(a), applied(b)) })
	return cmp.Or(s.survey.Leader(s.Map, shard), furthest)
}
