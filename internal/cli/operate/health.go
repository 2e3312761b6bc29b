package operate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Absent says why a bridge is not running on the given map, or returns "".
func (s Survey) Absent(m *netmap.Map, name string) string {
	switch report := s.Of(name); {
	case report.Status == nil:
		return fmt.Sprintf("%s does not answer: %s", name, report.Error)
	case report.Status.MapVersion != m.Version:
		return fmt.Sprintf("%s holds map version %d, not %d", name, report.Status.MapVersion, m.Version)
	case !m.Is(m.Version, report.digest):
		return name + " lacks a part of the map, which `shardline network publish` gives it"
	}
	return ""
}

// Uncleared says why a bridge does not count as a full member of a shard, or returns "".
func (s Survey) Uncleared(m *netmap.Map, name string, shard uint32) string {
	switch absent, seat := s.Absent(m, name), s.Of(name).Seat(shard); {
	case absent != "":
		return absent
	case seat == nil || seat.Epoch != m.Shards[shard].Epoch:
		return fmt.Sprintf("%s has not taken its seat in shard %d", name, shard)
	case !seat.Cleared:
		return fmt.Sprintf("%s is not cleared in shard %d: it waits for %s", name, shard, seat.Waiting)
	}
	return ""
}

// Unready is Uncleared, and also says if the seat does not keep up with its shard.
func (s Survey) Unready(m *netmap.Map, name string, shard uint32) string {
	reason := s.Uncleared(m, name, shard)
	if reason == "" && s.Of(name).Seat(shard).Waiting == replica.WaitingForClocks {
		return fmt.Sprintf("%s does not know the time in shard %d: it waits for %s", name, shard, replica.WaitingForClocks)
	}
	if reason == "" && s.Of(name).Seat(shard).OutOfTouch {
		return fmt.Sprintf("%s is out of touch with the quorum of shard %d", name, shard)
	}
	return reason
}

// Unsound is Unready, and also says if the bridge is short of disk. It is what "sound" means in every command.
func (s Survey) Unsound(m *netmap.Map, name string, shard uint32) string {
	return cmp.Or(s.Unready(m, name, shard), s.shortOfDisk(name))
}

// Sound is Unsound's opposite, but for a folder's map that the bridge lacks, which does not keep its seat from running.
func (s Survey) Sound(m *netmap.Map, name string, shard uint32) bool {
	return s.keepsUp(m, name, shard) && s.shortOfDisk(name) == ""
}

// keepsUp goes by the seat's own report, in the map's epoch.
func (s Survey) keepsUp(m *netmap.Map, name string, shard uint32) bool {
	seat := s.Of(name).Seat(shard)
	return seat != nil && seat.Epoch == m.Shards[shard].Epoch && seat.Cleared && !seat.OutOfTouch
}

func (s Survey) shortOfDisk(name string) string {
	status := s.Of(name).Status
	if status != nil && (status.DiskLow || slices.ContainsFunc(status.Shards, func(seat bridge.ShardStatus) bool { return seat.DiskLow })) {
		return name + " is short of disk"
	}
	return ""
}

// unlinked says that one running bridge does not reach another, or returns "".
func (s Survey) unlinked(from, to string) string {
	if status := s.Of(from).Status; status != nil && s.Of(to).Status != nil && slices.Contains(status.Unlinked, to) {
		return fmt.Sprintf("%s has no link to %s", from, to)
	}
	return ""
}

// unbegun reports whether a seat is cleared but has applied nothing.
func (s Survey) unbegun(m *netmap.Map, name string, shard uint32) bool {
	return s.Uncleared(m, name, shard) == "" && s.Of(name).Seat(shard).Applied == 0
}

// Leader returns the bridge that leads a shard by its own account, or "".
func (s Survey) Leader(m *netmap.Map, shard uint32) (leader string) {
	var term uint64
	for _, name := range s.Holders(m, shard) {
		if seat := s.Of(name).Seat(shard); seat != nil && seat.Leader == name && seat.Term >= term {
			leader, term = name, seat.Term
		}
	}
	return leader
}

// runs reports whether a shard has a leader that a quorum follows.
func (s Survey) runs(m *netmap.Map, shard uint32) bool {
	leader := s.Leader(m, shard)
	return leader != "" && !s.Of(leader).Seat(shard).OutOfTouch
}

// bridgeFaults lists what is wrong with one bridge.
func (s Survey) bridgeFaults(m *netmap.Map, name string) (faults []string) {
	if absent := s.Absent(m, name); absent != "" {
		return []string{absent}
	}
	status := s.Of(name).Status
	for _, shard := range m.ShardsOf(name) {
		faults = append(faults, s.Unready(m, name, shard))
	}
	faults = append(faults, s.shortOfDisk(name))
	if status.LostMap != "" {
		faults = append(faults, name+" admits nobody: "+status.LostMap)
	}
	if status.WebProblem != "" {
		faults = append(faults, name+" serves no browser: "+status.WebProblem)
	}
	// Two seats that hear only the leader stall their shard when it restarts, and any bridge may have to feed any other.
	for _, other := range status.Unlinked {
		faults = append(faults, s.unlinked(name, other))
	}
	for _, feed := range status.Feeds {
		if feed.Stale && int(feed.Shard) < len(m.Shards) && s.runs(m, feed.Shard) {
			faults = append(faults, fmt.Sprintf("%s does not get the messages of shard %d", name, feed.Shard))
		}
	}
	for _, shard := range status.RolledBack {
		faults = append(faults, fmt.Sprintf("%s has proof that shard %d was rolled back, and has lost saved messages: "+
			"force the shard with all its bridges as survivors, so that every reader is told; if they hold two histories, the force asks you to choose", name, shard))
	}
	if faults = slices.DeleteFunc(faults, func(fault string) bool { return fault == "" }); len(faults) == 0 && !status.Ready {
		return []string{name + " is not ready"}
	}
	return faults
}

// Faults lists what keeps the network from full strength.
func (s Survey) Faults(m *netmap.Map) (faults []string) {
	m = s.InForce(m)
	for _, listed := range m.Bridges {
		faults = append(faults, s.bridgeFaults(m, listed.Name)...)
	}
	for shard := range uint32(len(m.Shards)) {
		if stall := s.stall(m, shard); stall != "" {
			faults = append(faults, stall)
		}
		if s.Leader(m, shard) == "" {
			faults = append(faults, fmt.Sprintf("shard %d has no leader", shard))
			continue
		}
		// A check that passed now could not record that the epoch has begun.
		for _, name := range m.Shards[shard].Seats {
			if !m.Shards[shard].Settled() && s.unbegun(m, name, shard) {
				faults = append(faults, fmt.Sprintf("%s has yet to apply the first entry of shard %d", name, shard))
			}
		}
	}
	return slices.Concat(faults, s.twins(m), s.lockouts(m))
}

// Importing names the shards that an import keeps closed.
func (s Survey) Importing() []string {
	var shards []uint32
	for _, report := range s {
		if report.Status != nil {
			shards = append(shards, report.Status.Importing...)
		}
	}
	if slices.Sort(shards); len(shards) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("an import keeps the shards %v closed: unless `shardline import` is still running, run it again with the same file", slices.Compact(shards))}
}
