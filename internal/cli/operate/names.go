package operate

import (
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// useNamesOf gives the bridges in a report the names that their keys have in the command's map. A report comes with the
// names of the bridge's own map, and two folders can give one name to two bridges.
func (r *Report) useNamesOf(own *netmap.Map) {
	theirs := r.held
	if r.Status == nil || theirs == nil || r.digest == own.Digest {
		return
	}
	if r.digest != theirs.Digest {
		// It has taken the command's map during the visit.
		if merged, err := theirs.Merge(own); err == nil {
			theirs = merged
		}
	}
	for _, name := range namesIn(r.Status) {
		meant := theirs.Named(*name)
		if meant == nil {
			continue
		}
		if listed := own.WithKey(meant.Key); listed != nil {
			*name = listed.Name
		} else if own.Named(*name) != nil {
			*name = meant.Key.String()
		}
	}
}

func namesIn(status *bridge.Status) []*string {
	names, lists := []*string{&status.Name}, [][]string{status.Unlinked, status.Healing.Down}
	for i := range status.Shards {
		seat := &status.Shards[i]
		names, lists = append(names, &seat.Leader, &seat.Vacating, &seat.Away, &seat.Newcomer, &seat.Slow), append(lists, seat.Holders[:])
	}
	for i := range status.Feeds {
		names = append(names, &status.Feeds[i].Source, &status.Feeds[i].Leader)
	}
	for _, list := range lists {
		for i := range list {
			names = append(names, &list[i])
		}
	}
	return names
}
