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
// settles what nothing else does. No dropped issuer is trusted again, nor a retired key.
func merge(sides []side, say func(string)) *netmap.Map {
	tuned := sides[0]
	if !tuned.kept {
		tuned = slices.MaxFunc(sides, func(a, b side) int { return cmp.Compare(a.Tuned, b.Tuned) })
	}
	parents := mapsOf(sides)
	draft := cloneOf(tuned.Heeding(parents...))
	draft.Lineage = netmap.LineageOf(parents...)
	for _, s := range sides {
		draft.Version, draft.Tuned = max(draft.Version, s.survey.versionAfter(s.Map)), max(draft.Tuned, s.Tuned)
		for _, key := range s.Retired {
			if !slices.Contains(draft.Retired, key) {
				draft.Retired = append(draft.Retired, key)
			}
		}
		if differing := settingsThatDiffer(tuned.Map, s.Map); len(differing) > 0 {
			say(fmt.Sprintf("map %s differs in %s, which stay as in map %s", s.ID(), strings.Join(differing, ", "), tuned.ID()))
		}
	}
	if tuned.Limits.KeepsLess(draft.Limits) {
		say("retention is that of the map which keeps most")
	}
	mergeIssuers(draft, sides, say)
	layouts := make([]side, len(draft.Shards))
	for shard := range uint32(len(layouts)) {
		layouts[shard] = bestLayout(sides, shard, draft.Retired)
	}
	mergeBridges(draft, sides, layouts, say)
	for shard, best := range layouts {
		mergeShard(draft, uint32(shard), best, sides, say)
	}
	for _, key := range slices.Clone(draft.Retired) {
		if seated := draft.WithKey(key); seated != nil {
			unseatRetired(draft, *seated, sides, say)
		}
	}
	return draft
}

// unseatRetired gives each seat of a bridge that one side has retired to a bridge that has a seat there on some side.
// That loses nothing, since a shard changes its holders only through its log.
func unseatRetired(draft *netmap.Map, retired netmap.Bridge, sides []side, say func(string)) {
	for _, number := range draft.ShardsOf(retired.Name) {
		shard := &draft.Shards[number]
		if heir := heirIn(draft, number, sides); heir != "" {
			seat := slices.Index(shard.Seats[:], retired.Name)
			shard.Seats[seat], shard.Before[seat], shard.Since[seat] = heir, shard.Since[seat], draft.Version
			say(fmt.Sprintf("one side has retired %s, so its seat in shard %d goes to %s", retired.Name, number, heir))
		}
	}
	if len(draft.ShardsOf(retired.Name)) == 0 {
		draft.Bridges = slices.DeleteFunc(draft.Bridges, func(b netmap.Bridge) bool { return b == retired })
		return
	}
	draft.Named(retired.Name).Key = netmap.VoidKey(retired.Key)
	say(fmt.Sprintf("one side has retired %s, and no bridge can take its seats: it is listed as dead until you replace it", retired.Name))
}

func heirIn(draft *netmap.Map, shard uint32, sides []side) string {
	for _, s := range sides {
		for _, theirs := range s.Seated(shard) {
			if heir := draft.WithKey(theirs.Key); heir != nil && !draft.HasSeat(heir.Name, shard) && !slices.Contains(draft.Retired, heir.Key) {
				return heir.Name
			}
		}
	}
	return ""
}

func mapsOf(sides []side) (all []*netmap.Map) {
	for _, s := range sides {
		all = append(all, s.Map)
	}
	return all
}

// mergeIssuers keeps what any side has added, and none has dropped since.
func mergeIssuers(draft *netmap.Map, sides []side, say func(string)) {
	var listed []identity.Key
	draft.Issuers, draft.IssuerTurns, draft.IssuerTurned = nil, map[identity.Key]int{}, map[identity.Key]uint64{}
	for _, s := range sides {
		listed, draft.Issuers = append(listed, s.Issuers...), append(draft.Issuers, s.Heeding(mapsOf(sides)...).Issuers...)
		draft.NotedSince = max(draft.NotedSince, s.NotedFrom())
		for key, turns := range s.IssuerTurns {
			draft.IssuerTurns[key] = max(draft.IssuerTurns[key], turns)
			if turned := s.IssuerTurned[key]; turned > draft.IssuerTurned[key] {
				draft.IssuerTurned[key] = turned
			}
		}
	}
	// Where older tools have left out the record, only the operator can say whether a key was added or dropped.
	unrecorded := func(key identity.Key) bool {
		return draft.IssuerTurned[key] == 0 && !slices.ContainsFunc(sides, func(s side) bool { return s.IssuerTurns[key] > 0 && !slices.Contains(s.Issuers, key) })
	}
	for _, key := range sides[0].Issuers {
		if sides[0].kept && unrecorded(key) {
			draft.Issuers = append(draft.Issuers, key)
		}
	}
	if draft.Issuers = distinct(draft.Issuers); len(draft.Issuers) == 0 && sides[0].kept {
		draft.Issuers = sides[0].Issuers
	}
	for _, key := range distinct(listed) {
		if !slices.ContainsFunc(sides, func(s side) bool { return !slices.Contains(s.Issuers, key) }) {
			continue
		}
		switch {
		case slices.Contains(draft.Issuers, key):
			say(fmt.Sprintf("issuer %s is trusted, though not every side lists it", key))
		case unrecorded(key):
			say(fmt.Sprintf("issuer %s is not trusted, since a side may have dropped it: if it was added, --keep a side that lists it", key))
		default:
			say(fmt.Sprintf("issuer %s is not trusted, since a side has dropped it", key))
		}
		// This decision outranks every side's.
		draft.IssuerTurns[key]++
		draft.IssuerTurned[key] = draft.Version
	}
}

func distinct[T comparable](all []T) (once []T) {
	for _, one := range all {
		if !slices.Contains(once, one) {
			once = append(once, one)
		}
	}
	return once
}

// mergeBridges lists each key once. Where sides have given one name to two keys, a seated bridge keeps it.
func mergeBridges(draft *netmap.Map, sides, layouts []side, say func(string)) {
	var seated, all []netmap.Bridge
	for shard, s := range layouts {
		for _, bridge := range s.Seated(uint32(shard)) {
			seated = append(seated, *bridge)
		}
	}
	for _, s := range sides {
		all = append(all, s.Bridges...)
	}
	all, draft.Bridges = distinct(all), nil
	for _, bridge := range distinct(slices.Concat(seated, all)) {
		retired := slices.Contains(draft.Retired, bridge.Key)
		if draft.WithKey(bridge.Key) != nil || retired && !slices.Contains(seated, bridge) {
			continue
		}
		name := bridge.Name
		taken := draft.Named(name) != nil
		if draft.WithSigner(bridge.Key.Signer()) != nil || taken && !slices.Contains(seated, bridge) {
			say(fmt.Sprintf("%s at %s is left out, since another bridge has its name or the start of its key: add it again", name, bridge.Address))
			continue
		}
		if taken {
			name = fmt.Sprintf("%.100s-%.8s", name, bridge.Key)
			say(fmt.Sprintf("two seated bridges are named %s: the one at %s becomes %s, and stops until it is started again", bridge.Name, bridge.Address, name))
		}
		bridge = bestListing(bridge.Key, all, sides, say)
		bridge.Name = name
		draft.Bridges = append(draft.Bridges, bridge)
	}
	place := func(b netmap.Bridge) int {
		return slices.IndexFunc(all, func(listed netmap.Bridge) bool { return listed.Key == b.Key })
	}
	slices.SortFunc(draft.Bridges, func(a, b netmap.Bridge) int { return place(a) - place(b) })
}

// bestListing goes by the address at which the bridge answers, if the sides differ.
func bestListing(key identity.Key, all []netmap.Bridge, sides []side, say func(string)) netmap.Bridge {
	listings := slices.DeleteFunc(slices.Clone(all), func(b netmap.Bridge) bool { return b.Key != key })
	answers := func(b netmap.Bridge) bool {
		return slices.ContainsFunc(sides, func(s side) bool { return slices.ContainsFunc(s.survey, func(r Report) bool { return r.isOf(b) }) })
	}
	best := listings[max(slices.IndexFunc(listings, answers), 0)]
	for _, other := range listings {
		if other != best {
			say(fmt.Sprintf("%s is at %s, and not at %s: `shardline network add` changes that", best.Name, describeListing(best), describeListing(other)))
		}
	}
	return best
}

func describeListing(b netmap.Bridge) string {
	return strings.Join(strings.Fields(b.Address+" "+b.Zone+" "+b.Web), " ")
}

// settingsThatDiffer names the parts of two maps that differ, apart from their layouts, issuers and histories.
func settingsThatDiffer(a, b *netmap.Map) (names []string) {
	parts := func(m netmap.Map) (parts map[string]json.RawMessage) {
		m.Format, m.Version, m.Lineage, m.Bridges, m.Retired, m.Shards = 0, 0, nil, nil, nil, nil
		m.Issuers, m.IssuerTurns, m.IssuerTurned, m.NotedSince, m.Tuned = nil, nil, nil, 0, 0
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
