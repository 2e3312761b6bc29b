package bridge

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// fellowTime is how long another bridge has to say how it is, and turnPoll about how often a drain that waits asks.
	fellowTime = 2 * time.Second
	turnPoll   = 400 * time.Millisecond
)

// departure is how far the bridge has come in stopping. See Status.Stopping.
type departure struct {
	stopping, draining atomic.Bool
	// stalling are the shards that will not go on, from AwaitTurnToStop to Drain.
	stalling []uint32
	// asking lets the admin address, which needs no credentials, cause one round of dials at a time.
	asking sync.Mutex
	disk   diskProbe
}

// AwaitTurnToStop goes on serving until no shard would stall for this bridge's stop. If ctx ends first, it says which would.
func (b *Bridge) AwaitTurnToStop(ctx context.Context) error {
	b.departure.stopping.Store(true)
	defer b.departure.draining.Store(true)
	// A shard that has run during the wait may only be stalling for a moment, so its last such holders still count.
	stayed := map[uint32][]string{}
	for logged := false; ; logged = true {
		// It claims the turn before it asks, so of two that ask at once, at least one sees the other's claim.
		b.departure.draining.Store(true)
		var reasons []string
		b.departure.stalling = nil
		risks, fellows := b.stopRisks()
		for _, risk := range risks {
			b.departure.stalling = append(b.departure.stalling, risk.shard)
			if len(risk.staying) > 0 {
				stayed[risk.shard] = risk.staying
			}
			if slices.ContainsFunc(stayed[risk.shard], fellows.mayStay) {
				reasons = append(reasons, risk.reason)
			}
		}
		if len(reasons) == 0 {
			return nil
		}
		b.departure.draining.Store(false)
		if !logged {
			b.config.Logger.Warn("the drain waits until it is safe to stop", "reason", strings.Join(reasons, "; "))
		}
		select {
		case <-ctx.Done():
			return errors.New(strings.Join(reasons, "; "))
		case <-b.Done():
			return b.Err()
		case <-time.After(turnPoll/4 + rand.N(turnPoll*3/2)):
		}
	}
}

// stopRisks asks the other holders afresh, since what a seat has last heard of them can be seconds old.
func (b *Bridge) stopRisks() ([]stopRisk, canvass) {
	own, m := b.Status(""), b.server.Maps.Current()
	answers, silent := make([]*Status, len(m.Bridges)), make([]bool, len(m.Bridges))
	var visits sync.WaitGroup
	for i, other := range m.Bridges {
		shares := slices.ContainsFunc(own.Shards, func(seat ShardStatus) bool { return slices.Contains(seat.Holders[:], other.Name) })
		if shares && other.Name != b.name {
			visits.Go(func() {
				began := time.Now()
				answers[i] = b.askStatus(m, other)
				silent[i] = answers[i] == nil && time.Since(began) >= fellowTime
			})
		}
	}
	visits.Wait()
	fellows := canvass{map[string]*Status{}, map[string]bool{}}
	for i, other := range m.Bridges {
		fellows.answers[other.Name], fellows.silent[other.Name] = answers[i], silent[i]
	}
	return judgeStop(&own, fellows.answers), fellows
}

// askStatus returns nil if the other bridge does not answer.
func (b *Bridge) askStatus(m *netmap.Map, other netmap.Bridge) (status *Status) {
	ctx, cancel := context.WithTimeout(b.server.Hub.Context(), fellowTime)
	defer cancel()
	l, err := b.server.Endpoint.Dial(ctx, other.Address, other.Key)
	if err != nil {
		return nil
	}
	defer l.Close()
	defer context.AfterFunc(ctx, l.Close)()
	l.Send(&wire.Hello{Version: wire.Version, Network: m.Network[:], Role: wire.Role_ROLE_STATUS, MapVersion: m.Version})
	for {
		frame, err := l.Read()
		if err != nil {
			return nil
		}
		if report := frame.GetReport(); report != nil {
			if err := json.Unmarshal(report, &status); err != nil {
				return nil
			}
			return status
		}
	}
}

// tellStatus answers askStatus. The asker closes the link.
func (b *Bridge) tellStatus(l *link.Link) {
	defer l.Close()
	if report, err := json.Marshal(b.provenStatus("", askedSyncTime, askedSyncTime)); err == nil {
		l.Send(wire.Report(report))
		_, _ = l.ReadWithin(fellowTime)
	}
}
