package netmap

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
)

// maxChannelLimits keeps the map small, since every peer gets it.
const maxChannelLimits = 1000

// A larger limit counts as highestLimit, which nothing reaches and no arithmetic on limits overflows.
const (
	highestLimit   = min(1<<40, math.MaxInt)
	longestSeconds = 60 * 365 * 24 * 3600
)

func (m *Map) bound() {
	l := &m.Limits
	atMost(highestLimit, &l.ShardPeers, &l.BridgeLinks, &l.UserMessageRate, &l.UserMessageBurst,
		&l.ChannelMessageRate, &l.ChannelMessageBurst, &l.ChannelByteRate, &l.ChannelByteBurst, &l.TickMs)
	atMost(highestLimit, &l.UserByteRate, &l.UserByteBurst, &l.UserJoinRate, &l.UserReadRate, &l.UserPlaces, &l.ChannelDeliveryRate, &l.PeerDeliveryRate)
	m.OwnLimits = slices.Clone(m.OwnLimits)
	for i := range m.OwnLimits {
		c := &m.OwnLimits[i]
		atMost(highestLimit, &c.MessageRate, &c.MessageBurst, &c.ByteRate, &c.ByteBurst)
		atMost(longestSeconds, &c.SlowSeconds)
	}
}

func atMost[T int | int64](highest T, limits ...*T) {
	for _, limit := range limits {
		*limit = min(*limit, highest)
	}
}

// Budgets are the limits that a map may leave out. Zero stands for the default, which Limits.Filled gives.
type Budgets struct {
	// UserByteRate and UserByteBurst are for each shard.
	UserByteRate  int64 `json:"user_byte_rate,omitempty"`
	UserByteBurst int64 `json:"user_byte_burst,omitempty"`
	// UserJoinRate and UserReadRate count channels, at each bridge.
	UserJoinRate int64 `json:"user_join_rate,omitempty"`
	UserReadRate int64 `json:"user_read_rate,omitempty"`
	// UserPlaces is how many of a user's devices one shard takes.
	UserPlaces int64 `json:"user_places,omitempty"`
	// ChannelDeliveryRate bounds a channel's bytes a second times its audience.
	ChannelDeliveryRate int64 `json:"channel_delivery_rate,omitempty"`
	// PeerDeliveryRate is what all channels together may cost the mean peer a second, as package surge counts it.
	PeerDeliveryRate int64 `json:"peer_delivery_rate,omitempty"`
}

// OwnLimits lists the channels and prefixes that have any. It is replaced whole, never changed in place.
type OwnLimits []ChannelLimits

// ChannelLimits replace the network's for one channel, or for each channel under a prefix. Zero replaces nothing.
type ChannelLimits struct {
	Name         string `json:"name"`
	Prefix       bool   `json:"prefix,omitempty"`
	MessageRate  int    `json:"message_rate,omitempty"`
	MessageBurst int    `json:"message_burst,omitempty"`
	// ByteRate also holds whatever the audience.
	ByteRate  int `json:"byte_rate,omitempty"`
	ByteBurst int `json:"byte_burst,omitempty"`
	// SlowSeconds is how long each user must wait between posts.
	SlowSeconds int `json:"slow_seconds,omitempty"`
}

// Filled returns the limits with a default for each budget that they leave out.
func (l Limits) Filled() Limits {
	// A user can fill a few channels at once.
	l.UserByteRate = cmp.Or(l.UserByteRate, 2*int64(l.ChannelByteRate))
	l.UserByteBurst = cmp.Or(l.UserByteBurst, 4*int64(l.ChannelByteBurst))
	l.UserJoinRate, l.UserReadRate = cmp.Or(l.UserJoinRate, 2000), cmp.Or(l.UserReadRate, 2000)
	l.UserPlaces = cmp.Or(l.UserPlaces, max(min(64, int64(l.ShardPeers)/10), Seats))
	l.ChannelDeliveryRate = cmp.Or(l.ChannelDeliveryRate, 256<<20)
	l.PeerDeliveryRate = cmp.Or(l.PeerDeliveryRate, 128<<10)
	return l
}

// For returns a channel's own limits, or else those of its longest prefix that has any.
func (all OwnLimits) For(channel string) (best ChannelLimits) {
	for _, c := range all {
		if !c.Prefix && c.Name == channel {
			return c
		}
		if c.Prefix && len(c.Name) > len(best.Name) && strings.HasPrefix(channel, c.Name) {
			best = c
		}
	}
	return best
}

func (b Budgets) check() error {
	if min(b.UserByteRate, b.UserByteBurst, b.UserJoinRate, b.UserReadRate, b.UserPlaces, b.ChannelDeliveryRate, b.PeerDeliveryRate) < 0 {
		return errors.New("every limit must be positive")
	}
	return nil
}

func (all OwnLimits) check() error {
	for _, c := range all {
		if err := chain.CheckChannel(c.Name); err != nil {
			return err
		}
		if min(c.MessageRate, c.MessageBurst, c.ByteRate, c.ByteBurst, c.SlowSeconds) < 0 {
			return fmt.Errorf("every limit of %q must be positive", c.Name)
		}
	}
	return nil
}
