package operate

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// merge drafts the map that follows every side of a fork, and says what it decides. The first side
// is the one to keep. No retired key is trusted again, unless a shard rests on it.
func merge(sides []side, say func(string)) *netmap.Map {
	draft := cloneOf(sides[0].Map)
	var parents []*netmap.Map
	for _, s := range sides {
		parents = append(parents, s.Map)
		draft.Version = max(draft.Version, s.survey.versionAfter(s.Map))
		mergeBridges(draft, s.Map)
		if differing := settingsThatDiffer(sides[0].Map, s.Map); len(differing) > 0 {
			say(fmt.Sprintf("map %s differs in %s, which stay as in map %s", s.ID(), strings.Join(differing, ", "), sides[0].ID()))
		}
	}
	draft.Lineage = netmap.LineageOf(parents...)
	for _, s := range sides {
		if kept, theirs := draft.Limits.RetentionSeconds, s.Limits.RetentionSeconds; kept != 0 && (theirs == 0 || theirs > kept) {
			draft.Limits.RetentionSeconds = theirs
			say(fmt.Sprintf("retention is that of map %s, which keeps more", s.ID()))
		}
	}
	for shard := range uint32(len(draft.Shards)) {
		mergeShard(draft, shard, sides, say)
	}
	for _, bridge := range slices.Clone(draft.Bridges) {
		switch {
		case !slices.Contains(draft.Retired, bridge.Key):
		case len(draft.ShardsOf(bridge.Name)) == 0:
			draft.Bridges = slices.DeleteFunc(draft.Bridges, func(b netmap.Bridge) bool { return b == bridge })
		default:
			draft.Retired = slices.DeleteFunc(draft.Retired, func(key identity.Key) bool { return key == bridge.Key })
			say(fmt.Sprintf("one side has retired %s, which stays trusted since it has seats: replace it again", bridge.Name))
		}
	}
	return draft
}

// mergeBridges leaves out a bridge whose name or key the draft already gives to another.
func mergeBridges(draft, other *netmap.Map) {
	for _, bridge := range other.Bridges {
		if draft.Named(bridge.Name) == nil && draft.WithSigner(bridge.Key.Signer()) == nil {
			draft.Bridges = append(draft.Bridges, bridge)
		}
	}
	for _, key := range other.Retired {
		if !slices.Contains(draft.Retired, key) {
			draft.Retired = append(draft.Retired, key)
		}
	}
}

// mergeShard takes a shard from the side on which it runs, since that has all it saved. Without a
// force it can run on one side at most: each needs two of the seats from before the fork.
func mergeShard(draft *netmap.Map, number uint32, sides []side, say func(string)) {
	best := slices.MinFunc(sides, func(a, b side) int { return a.drawbacks(draft, number) - b.drawbacks(draft, number) })
	shard, clash := best.Shards[number], false
	for _, s := range sides {
		theirs := s.Shards[number]
		for seat := range netmap.Seats {
			// Its holder must call the roll again, among seats that have all left the fork behind.
			if theirs.Seats[seat] != shard.Seats[seat] || theirs.Since[seat] != best.Shards[number].Since[seat] {
				shard.Since[seat] = draft.Version
			}
		}
		if epochsClash(best.Shards[number], theirs) {
			shard.Epoch, clash = max(shard.Epoch, theirs.Epoch+1), true
		}
	}
	if slices.ContainsFunc(sides, func(s side) bool {
		return s.Shards[number].Seats != shard.Seats || s.Shards[number].Epoch != shard.Epoch
	}) {
		say(fmt.Sprintf("shard %d has the seats of map %s: %s", number, best.ID(), strings.Join(shard.Seats[:], ", ")))
	}
	if clash {
		shard.Survivor, shard.Forced, shard.Seen, shard.Empty = best.fullest(number), draft.Version, 0, false
		say(fmt.Sprintf("  It starts epoch %d from the disk of %s, once all three run.", shard.Epoch, shard.Survivor))
	}
	if clash || slices.ContainsFunc(sides, func(s side) bool { return s.Shards[number].Epoch < shard.Epoch }) {
		say("  A force has parted the sides. What it saved only on another side is lost, and subscribers that had it get a reset.")
	}
	draft.Shards[number] = shard
}

// drawbacks ranks a side's layout of a shard: the fewer, the better.
func (s side) drawbacks(draft *netmap.Map, shard uint32) (score int) {
	const retiredSeat, stalled, strangeSeat = 1, 1 << 2, 1 << 3
	if s.survey.Leader(s.Map, shard) == "" {
		score += stalled
	}
	for _, bridge := range s.Seated(shard) {
		if known := draft.Named(bridge.Name); known == nil || known.Key != bridge.Key {
			score += strangeSeat
		} else if slices.Contains(draft.Retired, bridge.Key) {
			score += retiredSeat
		}
	}
	return score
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

// epochsClash reports whether another map has used a shard's epoch, or a later one, for other messages.
func epochsClash(ours, theirs netmap.Shard) bool {
	return theirs.Epoch > ours.Epoch || theirs.Epoch == ours.Epoch && (theirs.Forced != ours.Forced || theirs.Survivor != ours.Survivor)
}

// settingsThatDiffer names the parts of two maps that differ, apart from their layouts and histories.
func settingsThatDiffer(a, b *netmap.Map) (names []string) {
	parts := func(m netmap.Map) (parts map[string]json.RawMessage) {
		m.Format, m.Version, m.Lineage, m.Bridges, m.Retired, m.Shards = 0, 0, nil, nil, nil, nil
		text, _ := json.Marshal(m) // It has been signed as JSON.
		_ = json.Unmarshal(text, &parts)
		return parts
	}
	ours, theirs := parts(*a), parts(*b)
	for _, name := range slices.Concat(slices.Collect(maps.Keys(ours)), slices.Collect(maps.Keys(theirs))) {
		if !bytes.Equal(ours[name], theirs[name]) {
			names = append(names, name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
