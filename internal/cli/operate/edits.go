package operate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/home/placement"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func checkNamed(m *netmap.Map, names ...string) error {
	for _, name := range names {
		if m.Named(name) == nil {
			return fmt.Errorf("the map has no bridge named %q", name)
		}
	}
	return nil
}

func checkShard(m *netmap.Map, shard uint32) error {
	if int(shard) >= len(m.Shards) {
		return fmt.Errorf("there is no shard %d: the shards are 0 to %d", shard, len(m.Shards)-1)
	}
	return nil
}

// Add puts new bridges in the map, without seats, and updates where known ones are.
func Add(bridges []netmap.Bridge) Edit {
	return func(m *netmap.Map) error {
		for _, bridge := range bridges {
			switch known := m.Named(bridge.Name); {
			case slices.Contains(m.Retired, bridge.Key):
				return fmt.Errorf("nothing was changed: the key of %q has been retired for good: take it off the list, or give the host a new key", bridge.Name)
			case known == nil:
				m.Bridges = append(m.Bridges, bridge)
			case known.Key == bridge.Key:
				*known = bridge
			default:
				return fmt.Errorf("%q is in the map with another key: add the new bridge under a new name, then replace the old one", bridge.Name)
			}
		}
		return CheckAddresses(bridges, m.Bridges)
	}
}

// Remove takes a bridge that has no seats out of the map, and retires its key.
func Remove(name string) Edit {
	return func(m *netmap.Map) error {
		if shards := m.ShardsOf(name); len(shards) > 0 {
			return fmt.Errorf("%q still has seats in shards %v: move them, or replace it", name, shards)
		}
		if err := checkNamed(m, name); err != nil {
			return err
		}
		m.Retired = append(m.Retired, m.Named(name).Key)
		m.SetLeaving(m.Named(name).Key, false)
		m.Bridges = slices.DeleteFunc(m.Bridges, func(b netmap.Bridge) bool { return b.Name == name })
		return nil
	}
}

// Move is one seat changing hands.
type Move struct {
	Shard    uint32
	From, To string
}

// Apply is the move as an Edit.
func (move Move) Apply(m *netmap.Map) error {
	if err := cmp.Or(checkNamed(m, move.From, move.To), checkShard(m, move.Shard)); err != nil {
		return err
	}
	seats := &m.Shards[move.Shard].Seats
	seat := slices.Index(seats[:], move.From)
	switch {
	case seat < 0:
		return fmt.Errorf("%q has no seat in shard %d", move.From, move.Shard)
	case slices.Contains(seats[:], move.To):
		return fmt.Errorf("%q already has a seat in shard %d", move.To, move.Shard)
	}
	m.Shards[move.Shard].Reseat(m, seat, move.To)
	m.Shards[move.Shard].LeftEarlier.Remove(m.Named(move.To).Key)
	m.SetLeaving(m.Named(move.To).Key, false)
	return nil
}

// ByHand is Apply for a move that the operator has chosen, which healing must not undo for the sake of even loads.
func (move Move) ByHand(m *netmap.Map) error {
	if err := move.Apply(m); err != nil {
		return err
	}
	shard := &m.Shards[move.Shard]
	shard.Left[slices.Index(shard.Seats[:], move.To)] = move.From
	return nil
}

// moveAll empties a bridge, and keeps healing from giving it seats again.
func moveAll(from, to string) Edit {
	return func(m *netmap.Map) error {
		if err := checkNamed(m, from, to); err != nil {
			return err
		}
		if err := checkSuccessor(m, *m.Named(from), to); err != nil {
			return err
		}
		for _, shard := range m.ShardsOf(from) {
			if err := (Move{Shard: shard, From: from, To: to}).Apply(m); err != nil {
				return fmt.Errorf("%w: first give %s's seat there to another bridge with `shardline network move`", err, from)
			}
		}
		m.SetSuccessor(m.Named(from).Key, m.Named(to).Key)
		return nil
	}
}

// Replace gives all of a bridge's seats to another, and retires its key.
func Replace(old, successor string) Edit {
	return func(m *netmap.Map) error { return cmp.Or(moveAll(old, successor)(m), Remove(old)(m)) }
}

// Force starts a new epoch in each shard, from the disk of the first survivor that is seated in it.
func Force(shards []uint32, survivors []string) Edit {
	return func(m *netmap.Map) error {
		if err := checkNamed(m, survivors...); err != nil {
			return err
		}
		for _, shard := range slices.Compact(slices.Sorted(slices.Values(shards))) {
			if err := checkShard(m, shard); err != nil {
				return err
			}
			first := slices.IndexFunc(survivors, func(name string) bool { return m.HasSeat(name, shard) })
			if first < 0 {
				return fmt.Errorf("no survivor is seated in shard %d, whose bridges are %q: "+
					"if a survivor has had a seat there, give it back with --move %[1]d:HOLDER=SURVIVOR", shard, m.Shards[shard].Seats)
			}
			s := &m.Shards[shard]
			s.Epoch, s.Survivor, s.Forced, s.Seen = s.Epoch+1, survivors[first], m.Version, 0
			s.Empty, s.Contested, s.Unbegun, s.SurvivorDisk, s.Unheard = false, false, 0, "", netmap.Unheard{}
		}
		return nil
	}
}

func zoneClashes(seated [netmap.Seats]*netmap.Bridge) (pairs int) {
	for seat, bridge := range seated {
		for _, other := range seated[:seat] {
			if bridge.Zone != "" && bridge.Zone == other.Zone {
				pairs++
			}
		}
	}
	return pairs
}

// Weaknesses lists what a valid map allows and an operator should still know.
func Weaknesses(m *netmap.Map) (notes []string) {
	if err := m.CheckCapacity(); err != nil {
		notes = append(notes, err.Error())
	}
	if roomy := m.RoomyShardPeers(); m.Limits.ShardPeers > roomy {
		notes = append(notes, fmt.Sprintf("with over %d peers in each shard, some have no standby and fail over more slowly: "+
			"raise --bridge-links, lower --shard-peers, or give each bridge fewer seats", roomy))
	}
	for _, bridge := range m.Bridges {
		if m.IsLeaving(bridge.Key) {
			notes = append(notes, bridge.Name+" is being replaced, so healing gives it no seat: finish with `shardline network replace`, or take it back with `shardline network rebalance`")
		}
	}
	fleet := placement.FleetOf(m)
	if fleet.ShutsBrowsersOut() {
		notes = append(notes, "no bridge with a web URL has a seat, so no browser can join")
	}
	for shard := range uint32(len(m.Shards)) {
		if fleet.StrandsBrowsers(int(shard)) {
			notes = append(notes, fmt.Sprintf("shard %d has only one bridge with a web URL, and serves no browsers while that is down", shard))
		}
		if zoneClashes(m.Seated(shard)) > 0 {
			notes = append(notes, fmt.Sprintf("shard %d has two seats in one zone, and stalls if that zone fails", shard))
		}
	}
	if len(m.DialRanges) == 0 {
		notes = append(notes, "the map has no dial range, so peers cannot relay and bridges carry every delivery")
	}
	return notes
}
