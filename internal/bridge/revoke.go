package bridge

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The bridge that takes a revocation hands it to all the others. Each also keeps comparing its bans with
// those of its fellow seats and of others at random, which mends whatever that missed.
const (
	banCallTime = time.Second
	compareGap  = 250 * time.Millisecond
)

// revocations is how a bridge keeps its roster's bans whole.
type revocations struct {
	file banFile
	// fetched are the bridges whose bans it has had in full. The hub's lock guards it.
	fetched map[string]bool
	// inStep is set once those are a quorum of some shard. It admits no peer before.
	inStep atomic.Bool
}

// startRevocations needs the lock.
func (b *Bridge) startRevocations(now time.Duration) {
	b.bans.file.fs, b.bans.file.dir, b.bans.fetched = cmp.Or(b.config.FS, vfs.Default), b.config.Dir, map[string]bool{}
	stored, err := b.bans.file.read()
	if err != nil {
		b.config.Logger.Warn("cannot read the revocations, and will fetch them", "error", err)
	}
	b.roster.Ban(now, stored)
	b.hub.Go(b.compareBans)
}

func (b *Bridge) compareBans() {
	var busy sync.Map
	for turn := 0; b.hub.Context().Err() == nil; turn++ {
		others, gap := b.nextToCompare(turn)
		for _, other := range others {
			if _, already := busy.LoadOrStore(other, true); !already && other != b.name {
				b.hub.Go(func() {
					defer busy.Delete(other)
					b.fetchBans(other)
				})
			}
		}
		select {
		case <-time.After(gap):
		case <-b.hub.Context().Done():
		}
	}
}

// nextToCompare gives a fellow seat and a seat that feeds the bridge by turns. A bridge that is starting
// asks all its fellows, and soon again. Now and then it tries another shard, in case its own are stalled.
func (b *Bridge) nextToCompare(turn int) (others []string, gap time.Duration) {
	m, seats := b.netmap.Load(), []group.Status(nil)
	if !b.bans.inStep.Load() {
		seats = b.host.Status()
	}
	for _, shard := range m.ShardsOf(b.name) {
		others = append(others, m.Shards[shard].Seats[:]...)
	}
	others = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(others))), func(name string) bool { return name == b.name })
	someShard := rand.N(uint32(len(m.Shards)))
	b.hub.LockBehind()
	defer b.hub.Unlock()
	if !b.bans.inStep.Load() {
		for shard := range uint32(len(m.Shards)) {
			// A seat is cleared only once it has heard from both others.
			cleared := slices.ContainsFunc(seats, func(seat group.Status) bool { return seat.Shard == shard && seat.Cleared })
			if hasQuorum(m, shard, func(name string) bool { return b.bans.fetched[name] || name == b.name && cleared }) {
				b.bans.inStep.Store(true)
			}
		}
		if len(others) == 0 || turn%20 == 19 {
			others = append(others, m.Shards[someShard].Seats[:]...)
		}
		return others, compareGap / 10
	}
	if turn%3 == 0 || len(others) == 0 {
		return []string{b.feeds.Source(someShard)}, compareGap
	}
	return []string{others[(turn-turn/3)%len(others)]}, compareGap
}

func hasQuorum(m *netmap.Map, shard uint32, counts func(bridge string) bool) bool {
	seats := m.Shards[shard].Seats
	return len(slices.DeleteFunc(seats[:], func(name string) bool { return !counts(name) })) > netmap.Seats/2
}

// askAboutBans returns nil if there is no answer. query runs under the lock.
func (b *Bridge) askAboutBans(other string, query func() *wire.BanQuery) *wire.BanAnswer {
	ctx, cancel := context.WithTimeout(b.hub.Context(), banCallTime)
	defer cancel()
	frame, _ := b.call(ctx, 0, other, wire.Role_ROLE_FEED, func(id uint64) wire.Message {
		request := query()
		request.Id = id
		return request
	})
	return frame.GetBanAnswer()
}

func (b *Bridge) fetchBans(other string) {
	for answer := (*wire.BanAnswer)(nil); !answer.GetWhole(); {
		if answer = b.askAboutBans(other, func() *wire.BanQuery { return b.roster.Bans.Query(answer) }); answer == nil {
			return
		}
		b.storeBans(b.enforce(answer.Bans))
	}
	b.hub.LockBehind()
	defer b.hub.Unlock()
	b.bans.fetched[other] = true
}

// enforce returns the bans that were new.
func (b *Bridge) enforce(bans []*wire.Ban) []*wire.Ban {
	if len(bans) == 0 {
		return nil
	}
	own := make([]*wire.Ban, len(bans))
	for i, ban := range bans {
		// A frame's parts share its buffer.
		own[i] = &wire.Ban{User: strings.Clone(ban.User), Channel: strings.Clone(ban.Channel), ThroughMs: ban.ThroughMs, UntilMs: ban.UntilMs, TakenMs: ban.TakenMs}
	}
	now := b.hub.Lock()
	defer b.hub.Unlock()
	return b.roster.Ban(now, own)
}

func (b *Bridge) storeBans(bans []*wire.Ban) (stored bool) {
	err := b.bans.file.add(bans)
	if err != nil {
		b.config.Logger.Error("cannot store revocations, which hold until a restart and are then fetched again", "error", err)
	}
	return err == nil
}

// answerBans serves another bridge, or this one.
func (b *Bridge) answerBans(query *wire.BanQuery) *wire.BanAnswer {
	if len(query.Bans) > 0 {
		b.enforce(query.Bans)
		return &wire.BanAnswer{Id: query.Id, Whole: b.storeBans(query.Bans)}
	}
	b.hub.LockBehind()
	defer b.hub.Unlock()
	return b.roster.Bans.Answer(query)
}

// revoke succeeds once a quorum has the ban in each shard that this bridge hears from. Any bridge that
// gets those shards' messages is in touch with one of them.
func (b *Bridge) revoke(token string) *wire.Revoked {
	m := b.netmap.Load()
	at, known := b.networkTime()
	ban, err := access.ParseRevocation(token, m, at)
	switch {
	case !known:
		return &wire.Revoked{Problem: wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has not reached a quorum yet", b.name)}
	case err != nil:
		return &wire.Revoked{Problem: wire.Problemf(wire.Code_CODE_DENIED, "%v", err)}
	}
	b.config.Logger.Info("revoking grants", "user", ban.User, "channel", ban.Channel, "issued_until", time.UnixMilli(ban.ThroughMs))
	saved := make([]bool, len(m.Bridges))
	var calls sync.WaitGroup
	for i, other := range m.Bridges {
		calls.Go(func() {
			saved[i] = b.askAboutBans(other.Name, func() *wire.BanQuery { return &wire.BanQuery{Bans: []*wire.Ban{ban}} }).GetWhole()
		})
	}
	calls.Wait()
	answer := &wire.Revoked{}
	for i, other := range m.Bridges {
		if saved[i] {
			answer.SavedBy = append(answer.SavedBy, other.Name)
		} else {
			answer.Missed = append(answer.Missed, other.Name)
		}
	}
	now := b.hub.Lock()
	defer b.hub.Unlock()
	stale := b.feeds.Stale(now)
	for shard := range uint32(len(m.Shards)) {
		excused := slices.Contains(stale, shard) && len(stale) < len(m.Shards)
		if !excused && !hasQuorum(m, shard, func(name string) bool { return slices.Contains(answer.SavedBy, name) }) {
			answer.Problem = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "two bridges of shard %d have not saved the revocation", shard)
		}
	}
	return answer
}
