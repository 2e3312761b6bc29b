package bridge

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/home/healer"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// newsGap gathers the changes of many seats into one report.
	newsGap = 20 * time.Millisecond
	// weighEvery is how often the shards' sizes are estimated, which reads the tables' indexes.
	weighEvery = 10 * time.Second
)

// healing drives the bridge's healer. No other lock is taken under mu.
type healing struct {
	mu   sync.Mutex
	core *healer.Healer
	// news signals that the core's map may have changed, and unstored that its memory may have.
	news, unstored chan struct{}
	begun, givenUp prometheus.Counter
}

func newHealing(name string, key ed25519.PrivateKey, m *netmap.Map, notes notebook, registry prometheus.Registerer) *healing {
	h := &healing{core: healer.New(name, key, m, notes.recallHolders(m.Network)), news: make(chan struct{}, 1), unstored: make(chan struct{}, 1)}
	factory := promauto.With(registry)
	h.begun = factory.NewCounter(prometheus.CounterOpts{Name: "shardline_healing_moves_total", Help: "Moves of seats that this bridge has begun as a leader."})
	h.givenUp = factory.NewCounter(prometheus.CounterOpts{Name: "shardline_healing_moves_given_up_total", Help: "Moves of seats that this bridge has given up as a leader."})
	gauge := func(name, help string, value func(healer.Status) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "shardline_healing_" + name, Help: help}, func() float64 { return float64(value(h.status())) })
	}
	gauge("vacant_seats", "The network's vacant seats.", func(s healer.Status) int { return s.Vacant })
	gauge("moving_seats", "The network's seats that healing is moving.", func(s healer.Status) int { return s.Moving })
	gauge("blocked", "Vacant seats and full disks for which no bridge has room.", func(s healer.Status) int { return s.Blocked })
	gauge("paused", "1 while too many bridges are down for healing.", func(s healer.Status) int {
		if s.Paused {
			return 1
		}
		return 0
	})
	return h
}

// over takes a signed map, and returns it with the real holders.
func (h *healing) over(m *netmap.Map) *netmap.Map {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.core.SetMap(m)
	return h.core.Map()
}

func (h *healing) status() healer.Status {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.core.Status()
}

func (h *healing) whole(shard uint32) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.core.Whole(shard)
}

func (h *healing) memory() *wire.Vitals {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.core.Memory()
}

func nudge(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// hearVitals takes nil for a bridge that has been retired.
func (b *Bridge) hearVitals(other *netmap.Bridge, vitals *wire.Vitals) {
	if other == nil {
		return
	}
	b.healing.mu.Lock()
	defer b.healing.mu.Unlock()
	if news := b.healing.core.Hear(other, vitals); news {
		nudge(b.healing.news)
	}
}

// startHealing needs the data folder's lock. Following the holders has a goroutine that never waits for the disk.
func (b *Bridge) startHealing() {
	b.server.Hub.Go(b.heal)
	b.onEach(b.healing.news, b.followHolders)
	var stored []byte
	b.onEach(b.healing.unstored, func() {
		memory := b.healing.memory()
		if text := holdersText(b.network, memory); len(memory.Healed) > 0 && !bytes.Equal(text, stored) {
			stored = b.notes.keepHolders(text)
		}
	})
}

func (b *Bridge) onEach(signal <-chan struct{}, do func()) {
	b.server.Hub.Go(func() {
		for {
			select {
			case <-signal:
				do()
			case <-b.server.Hub.Context().Done():
				return
			}
		}
	})
}

func (b *Bridge) heal() {
	ticker, began := time.NewTicker(healer.TickInterval), time.Now()
	defer ticker.Stop()
	sizes, weighedAt := map[uint32]uint64{}, began
	weigh := func(shard uint32) uint64 {
		if _, weighed := sizes[shard]; !weighed {
			sizes[shard] = b.host.ShardBytes(shard)
		}
		return sizes[shard]
	}
	for b.server.Hub.Context().Err() == nil {
		own := b.host.Condition()
		own.PeerLinks = b.server.PeerLinks
		own.Closed = own.Closed || b.config.Held || b.departure.stopping.Load() || !b.server.Bans.InStep()
		if time.Since(weighedAt) >= weighEvery {
			sizes, weighedAt = map[uint32]uint64{}, time.Now()
		}
		for i, seat := range own.Seats {
			if seat.Leads {
				weigh(seat.Shard)
			}
			own.Seats[i].Bytes = sizes[seat.Shard]
		}
		for shard := range own.IdleBytes {
			own.IdleBytes[shard] = weigh(shard)
		}
		b.healing.mu.Lock()
		out := b.healing.core.Tick(time.Since(began), own)
		b.healing.mu.Unlock()
		nudge(b.healing.news)
		// A word can be news without changing the holders.
		nudge(b.healing.unstored)
		b.performHealing(out)
		select {
		case <-ticker.C:
		case <-b.host.Reseated():
			time.Sleep(newsGap)
		case <-b.server.Hub.Context().Done():
		}
	}
}

func (b *Bridge) performHealing(out healer.Output) {
	m := b.server.Maps.Current()
	for _, order := range out.Orders {
		if from, to := m.WithKey(order.From), m.WithKey(order.To); !order.Begins() {
			b.healing.givenUp.Inc()
			b.config.Logger.Info("healing gives a move up", "shard", order.Shard, "because", order.Why)
		} else if from != nil && to != nil {
			b.healing.begun.Inc()
			b.config.Logger.Info("healing moves a seat", "shard", order.Shard, "from", from.Name, "to", to.Name, "because", order.Why)
		}
		b.host.Obey(order)
	}
	if out.Vitals == nil {
		return
	}
	b.server.Hub.Do(hub.Live, func(time.Duration) {
		for _, other := range m.Bridges {
			if other.Name != b.name {
				b.server.Trunks.Tell(other.Name, out.Vitals)
			}
		}
	})
}

// followHolders has the bridge go by the holders that the healer has heard of.
func (b *Bridge) followHolders() {
	b.server.Maps.Adopting.Lock()
	defer b.server.Maps.Adopting.Unlock()
	b.healing.mu.Lock()
	m := b.healing.core.Map()
	b.healing.mu.Unlock()
	if !slices.Equal(m.Shards, b.server.Maps.Current().Shards) {
		b.server.Maps.FollowHolders(m)
		nudge(b.healing.unstored)
	}
}
