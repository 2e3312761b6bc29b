package bridge

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/home/healer"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/link/hub"
)

// Status is a bridge at one moment.
type Status struct {
	Name       string `json:"name"`
	MapVersion uint64 `json:"map_version"`
	// Process is new at each start, and Disk whenever the data is new, restored, or taken over from another bridge.
	Process string `json:"process"`
	Disk    string `json:"disk,omitempty"`
	// Ready is whether it is cleared, and in touch with a quorum, in all its shards. That includes those which it has yet to leave.
	// A WebProblem also keeps it from being ready.
	Ready  bool          `json:"ready"`
	Shards []ShardStatus `json:"shards"`
	// Admitting is whether it has what peers need in any shard: the time, the newest map and the revocations.
	Admitting bool `json:"admitting"`
	// Stopping is set once it has been told to stop, and Draining while it claims its turn to, or has got it.
	Stopping bool `json:"stopping,omitempty"`
	Draining bool `json:"draining,omitempty"`
	// Unlinked names the bridges that share a shard with it and do not answer it. An operator's Inspect tests all the others too.
	Unlinked []string `json:"unlinked,omitempty"`
	DiskLow  bool     `json:"disk_low,omitempty"`
	// WebProblem says why it can serve no browser. Twins has the hosts that call it under each bridge's key which two processes use.
	WebProblem string              `json:"web_problem,omitempty"`
	Twins      map[string][]string `json:"twins,omitempty"`
	// LostMap says that it waits for a map which it once had, and NotesWeakness what is wrong with the notes outside its data folder.
	LostMap       string `json:"lost_map,omitempty"`
	NotesWeakness string `json:"notes_weakness,omitempty"`
	// RolledBack lists the shards that, in their present epoch, have lost messages which they had fed it.
	RolledBack []uint32 `json:"rolled_back,omitempty"`
	// Importing lists the shards that it leads, and that an unfinished import keeps closed.
	Importing []uint32 `json:"importing,omitempty"`
	// Copies says how far its log of each shard goes. Purging is set while deleted text is still on its disk.
	// Only an operator's Inspect has them.
	Copies  map[uint32]replica.Copy `json:"copies,omitzero"`
	Purging bool                    `json:"purging,omitempty"`
	// Kept lists the shards in which it has no seat, and a copy that may have messages which the holders lack.
	Kept []uint32 `json:"kept,omitempty"`
	// Unvouched says why a former seat's copy has yet to be deleted: which holders have not confirmed its messages.
	Unvouched map[uint32]string `json:"unvouched,omitempty"`
	// Damaged is set while it has a damaged-N folder.
	Damaged bool `json:"damaged,omitempty"`
	// Stranded has the shards of which it has, or may have, posts that the holders lack. Only an operator's Inspect has it,
	// and none from before release 0.9.0.
	Stranded map[uint32]stranded.State `json:"stranded,omitzero"`
	// ErasesAgain is set from 0.9.0 on. An older bridge cannot be given the posts that an erasure has covered.
	ErasesAgain bool `json:"erases_again,omitempty"`
	// LendsValues is unset in releases up to 0.9.0, from which no seat can borrow a value of state that it has lost.
	LendsValues bool `json:"lends_values,omitempty"`
	// Marks says how far it knows each shard of the network to have committed.
	Marks []marks.Mark `json:"marks"`
	// Healing is of the whole network.
	Healing healer.Status `json:"healing"`
	serving.Traffic
	// Gateways are those that have lately sent it their cards.
	Gateways []GatewayStatus `json:"gateways,omitempty"`
	Channel  *ChannelStatus  `json:"channel,omitempty"`
	// Busiest is of the shards that it leads. Only an operator's Inspect has it.
	Busiest admit.Busiest `json:"busiest,omitzero"`
}

// ShardStatus is one of the bridge's seats.
type ShardStatus struct {
	group.Status
	// Members counts the shard's peers whose primary is this bridge.
	Members int `json:"members"`
	roster.Fullness
}

// ChannelStatus is one channel as the bridge sees it.
type ChannelStatus struct {
	Channel string `json:"channel"`
	Home    uint32 `json:"home"`
	Leader  string `json:"leader"`
	// Head is known to the home's seats alone.
	Head        uint64 `json:"head"`
	FeedLagMs   int64  `json:"feed_lag_ms"`
	Subscribers int    `json:"subscribers"`
}

// Status reports on the bridge, and on a channel if one is named.
func (b *Bridge) Status(channel string) Status {
	m, seats := b.server.Maps.Current(), b.host.Status()
	status := Status{Name: b.name, Process: b.process, MapVersion: m.Version, Shards: []ShardStatus{}, Unlinked: b.host.Unlinked()}
	status.DiskLow, status.RolledBack, status.Kept = b.host.DiskLow(), b.marks.rollbacks.provenIn(m), b.host.Kept()
	status.Unvouched, status.Importing = b.host.Unvouched(), b.host.Importing()
	status.LostMap, status.NotesWeakness = b.maps.lostMap(), b.maps.notesWeakness()
	status.Marks, status.Disk, status.Damaged = b.marks.book.All(), b.host.DiskID(), b.host.HoldsDamaged()
	status.Healing, status.LendsValues = b.healing.status(), true
	status.WebProblem, status.Twins, status.ErasesAgain = b.config.WebProblem(), b.twins.hosts(m), true
	if channel != "" {
		head, _, _ := b.host.Head(channel)
		status.Channel = &ChannelStatus{Channel: channel, Home: m.Home(channel), Head: head.Through()}
	}
	status.Traffic, status.Gateways = b.server.Traffic(), b.gateways.status(b.server.Hub.Now())
	return hub.Get(b.server.Hub, hub.Live, func(now time.Duration) Status {
		status.Admitting = b.server.Feeds.KnowsTime() && b.server.Bans.InStep() && b.failed.Err() == nil
		status.Ready, status.Stopping, status.Draining = status.Admitting && status.WebProblem == "", b.departure.stopping.Load(), b.departure.draining.Load()
		for _, seat := range seats {
			members, _ := b.server.Roster.Members(now, seat.Shard)
			status.Shards = append(status.Shards, ShardStatus{seat, members, b.server.Roster.Fullness(now, seat.Shard)})
			status.Ready = status.Ready && seat.KeepsUp()
		}
		if c := status.Channel; c != nil {
			c.Leader, c.FeedLagMs, c.Subscribers = status.Feeds[c.Home].Leader, status.Feeds[c.Home].LagMs, b.server.Roster.Subscribers(channel)
		}
		return status
	})
}

// served reports whether a quorum of a shard has answered as lately as its distance allows, in the map's epoch.
func (b *Bridge) served(shard uint32) bool {
	// The store asks while it opens. A turn at the lock would set the feeds going, which need the host.
	if !b.opened.Load() {
		return false
	}
	return hub.Get(b.server.Hub, hub.Live, func(now time.Duration) bool {
		return b.server.Feeds.Source(shard) != "" && !slices.Contains(b.server.Feeds.Stale(now), shard)
	})
}
