// Package netmap defines the signed facts that lay a network out: shards, seats, bridges and limits.
package netmap

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Format is the version of the map's layout. Formats 1 and 2 were one signed document, and are still read.
// Format 4 only adds subjects to format 3, and a map has it once it has a fact on one of those.
const Format = 4

// Seats is the number of bridges in each shard.
const Seats = 3

// Map is the layout that a set of facts comes to. It is not changed once it is signed.
type Map struct {
	Format int    `json:"format"`
	Name   string `json:"name"`
	// Version is the highest serial of any fact. It never falls, but two maps of one version can differ.
	Version uint64   `json:"version"`
	Bridges []Bridge `json:"bridges"`
	// Retired are the keys of bridges that have left the map for good.
	Retired []identity.Key `json:"retired,omitempty"`
	// Leaving are the keys of bridges that an operator has begun to replace. Healing gives them no seat. A reader may ignore it.
	Leaving []identity.Key `json:"leaving,omitempty"`
	// Successors says which bridge was given the seats of each of those. Commands before 0.8.4 named none.
	Successors map[identity.Key]identity.Key `json:"successors,omitempty"`
	// Credentials enrol gateways. One that is taken out is revoked for good.
	Credentials []Credential `json:"gateway_credentials,omitempty"`
	// Shards never change in number, since that would move channels.
	Shards []Shard `json:"shards"`
	// Issuers are the keys that may sign grants. Two changes that cross can leave none.
	Issuers []identity.Key `json:"issuers"`
	// DialRanges hold every address at which a node may dial a peer.
	DialRanges []netip.Prefix `json:"dial_ranges"`
	Limits     Limits         `json:"limits"`
	OwnLimits  OwnLimits      `json:"own_limits,omitempty"`
	Retentions Retentions     `json:"retentions,omitempty"`

	// RestatesRetention makes Sign give the retention a new fact even if it is unchanged. That then holds against a shorter
	// one which the signer has not heard of.
	RestatesRetention bool `json:"-"`

	// Network is the key that signed the facts, Signed their text, and Digest tells them from any other set.
	Network identity.Key `json:"-"`
	Signed  string       `json:"-"`
	Digest  uint64       `json:"-"`
	// legacyVersion is that of the latest map of an earlier format among them, or 0.
	legacyVersion uint64
}

// Bridge says who a bridge is and where.
type Bridge struct {
	Name string       `json:"name"`
	Key  identity.Key `json:"key"`
	// Address is the host and port for TLS links.
	Address string `json:"address"`
	// Web is the ws:// or wss:// URL for browsers, if the bridge has one.
	Web  string `json:"web,omitempty"`
	Zone string `json:"zone,omitempty"`
}

// Shard names the bridge in each seat. A seat's index is its Raft identity.
type Shard struct {
	Seats [Seats]string `json:"seats,omitzero"`
	// Epoch rises when the group is forced back or restored, which can reuse seqs.
	Epoch uint32 `json:"epoch"`
	// Survivor is the bridge from whose disk this epoch starts, once a running command orders that. It is empty in epoch 0.
	Survivor string `json:"survivor,omitempty"`
	// SurvivorDisk is the ID that the survivor's data had at the force, if that was known.
	SurvivorDisk string `json:"survivor_disk,omitempty"`
	// Forced is the map version that started this epoch, which tells it from a rival of the same number.
	Forced uint64 `json:"forced,omitempty"`
	// Unbegun counts the epochs just before this one whose forces were cut short, so that no reader can have had them.
	Unbegun uint32 `json:"unbegun,omitempty"`
	// Rivalled is the last epoch that two rival forces may each have begun. Up to it, a number names no one history.
	Rivalled uint32 `json:"rivalled,omitempty"`
	// Contested is set while the map has two forces that did not know of each other. Only a third starts the shard again.
	Contested bool `json:"contested,omitempty"`
	// Unheard is set only by the forces of earlier releases.
	Unheard Unheard `json:"unheard,omitzero"`
	// ForcedMs is the operator's time at the last force under retention, or 0. A reader may ignore it.
	ForcedMs int64 `json:"forced_ms,omitempty"`
	// Empty lets this epoch start from a survivor that holds nothing, or not the latest copy.
	Empty bool `json:"empty,omitempty"`
	// Since is the map version at which each seat last changed hands. Without it, a map that gives a
	// seat back would look like the one before the move.
	Since [Seats]uint64 `json:"since,omitzero"`
	// Before is the Since of each seat's previous holder. A reader may ignore it, and 0 proves nothing.
	Before [Seats]uint64 `json:"before,omitzero"`
	// Left names the bridge from which the operator has moved each seat by hand. Healing does not undo that.
	Left [Seats]string `json:"left,omitzero"`
	// LeftEarlier has the bridges that Left named until their seats changed hands again. A reader may ignore it.
	LeftEarlier Signers `json:"left_earlier,omitempty"`
	// Seen is a map version under which the operator saw all three seats cleared in this epoch, or 0.
	Seen uint64 `json:"seen,omitempty"`
	// Uncounted is the last retention cutoff that a release before 0.8.0 logged in the shard. A force from an older backup
	// counts posts by it. A reader may ignore it.
	Uncounted Cutoff `json:"uncounted,omitzero"`

	// Halted is never signed. A bridge sets it to keep its own seat from taking any part, and it says what that waits for.
	Halted string `json:"-"`
	// Real is never signed either.
	Real Real `json:"-"`
}

// Asked returns the version at which the operator last asked for a seat to move, or 0.
func (s Shard) Asked() uint64 { return slices.Max(s.Since[:]) }

// Begun reports whether the epoch is known to have begun, so that empty disks must not begin it again.
func (s Shard) Begun() bool { return s.Seen > 0 }

// Settled reports whether all three of the present holders are known to have recovered the shard.
func (s Shard) Settled() bool { return s.Begun() && s.Seen >= s.Asked() }

// Limits are the network's budgets. A rate is per second, and a burst is what may come at once.
type Limits struct {
	ShardPeers  int `json:"shard_peers"`
	BridgeLinks int `json:"bridge_links"`

	UserMessageRate     int `json:"user_message_rate"`
	UserMessageBurst    int `json:"user_message_burst"`
	ChannelMessageRate  int `json:"channel_message_rate"`
	ChannelMessageBurst int `json:"channel_message_burst"`
	ChannelByteRate     int `json:"channel_byte_rate"`
	ChannelByteBurst    int `json:"channel_byte_burst"`
	Budgets

	// TickMs is the time between a bridge's rounds. Zero stands for DefaultTick.
	TickMs int `json:"tick_ms,omitempty"`

	// RetentionSeconds is how long messages are kept. Zero keeps them for ever.
	RetentionSeconds int64 `json:"retention_seconds,omitempty"`

	// HealAfterSeconds is read with HealAfter. Zero stands for DefaultHealAfter, and a negative number for never.
	HealAfterSeconds int64 `json:"heal_after_seconds,omitempty"`
}

// KeepsLess reports whether l's retention deletes messages that other's keeps.
func (l Limits) KeepsLess(other Limits) bool {
	return l.RetentionSeconds > 0 && (other.RetentionSeconds == 0 || l.RetentionSeconds < other.RetentionSeconds)
}

// SpareLinks is how many links a bridge may have and still take a standby that is not urgent. The rest
// are for failovers, which then seldom have to shed any.
func (l Limits) SpareLinks() int { return l.BridgeLinks - l.BridgeLinks/8 }

// RoomyShardPeers returns the highest cap on shards at which every peer can keep a standby.
func (m *Map) RoomyShardPeers() int {
	const linksEach = 2
	seats := 1
	for _, bridge := range m.Bridges {
		seats = max(seats, len(m.ShardsOf(bridge.Name)))
	}
	return m.Limits.SpareLinks() * Seats / (linksEach * seats)
}

// DefaultLimits returns the limits of a new network.
func DefaultLimits() Limits {
	return Limits{
		ShardPeers:          10_000,
		BridgeLinks:         17_000,
		UserMessageRate:     200,
		UserMessageBurst:    2_000,
		ChannelMessageRate:  1_000,
		ChannelMessageBurst: 4_000,
		ChannelByteRate:     1 << 20,
		ChannelByteBurst:    8 << 20,
	}
}

// Home returns the shard that orders and stores a channel, and its state log: the range that its name's hash falls in.
func (m *Map) Home(channel string) uint32 {
	sum := sha256.Sum256([]byte(wire.ChannelOf(channel)))
	return uint32(uint64(binary.BigEndian.Uint32(sum[:])) * uint64(len(m.Shards)) >> 32)
}

// EpochOf returns the epoch of a channel's home.
func (m *Map) EpochOf(channel string) uint32 { return m.Shards[m.Home(channel)].Epoch }

func (m *Map) find(match func(*Bridge) bool) *Bridge {
	for i := range m.Bridges {
		if match(&m.Bridges[i]) {
			return &m.Bridges[i]
		}
	}
	return nil
}

// Named returns the bridge with a name, or nil.
func (m *Map) Named(name string) *Bridge {
	return m.find(func(b *Bridge) bool { return b.Name == name })
}

// WithKey returns the bridge with a key, or nil.
func (m *Map) WithKey(key identity.Key) *Bridge {
	return m.find(func(b *Bridge) bool { return b.Key == key })
}

// WithSigner returns the bridge that a seal or ticket names, or nil.
func (m *Map) WithSigner(signer uint32) *Bridge {
	return m.find(func(b *Bridge) bool { return b.Key.Signer() == signer })
}

// Seated returns a shard's bridges in seat order.
func (m *Map) Seated(shard uint32) (bridges [Seats]*Bridge) {
	for seat, name := range m.Shards[shard].Seats {
		bridges[seat] = m.Named(name)
	}
	return bridges
}

// HasSeat reports whether the named bridge is seated in a shard, which need not exist.
func (m *Map) HasSeat(name string, shard uint32) bool {
	return int(shard) < len(m.Shards) && slices.Contains(m.Shards[shard].Seats[:], name)
}

// ShardsOf returns the shards in which the named bridge is seated.
func (m *Map) ShardsOf(name string) (shards []uint32) {
	for shard := range uint32(len(m.Shards)) {
		if m.HasSeat(name, shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// Placement returns every shard in the order that a peer tries them: the homes of its channels,
// which come smallest first, then the rest in the peer's rendezvous order.
func (m *Map) Placement(peer identity.Key, channels []string) []uint32 {
	rank := make([]uint64, len(m.Shards))
	order := make([]uint32, len(m.Shards))
	for shard := range order {
		sum := sha256.Sum256(binary.BigEndian.AppendUint32(peer[:], uint32(shard)))
		order[shard], rank[shard] = uint32(shard), binary.BigEndian.Uint64(sum[:])|1<<63
	}
	for preference, channel := range slices.Backward(channels) {
		rank[m.Home(channel)] = uint64(preference)
	}
	slices.SortFunc(order, func(a, b uint32) int { return cmp.Compare(rank[a], rank[b]) })
	return order
}
