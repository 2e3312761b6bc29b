package feed

import (
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/surge"
)

const (
	// loadTicks is how long a home's word of its load counts from its arrival. On a full bridge it is old by then, and must still start the pressure.
	loadTicks = 3
	// lateLoadTime ends a late one, or a home that stalls in a surge would press the others until it is back.
	lateLoadTime = time.Minute
	// ownSlack allows for one bridge's load, which is less even than the network's.
	ownSlack = 1.6
)

// SetLimits gives the map's limits.
func (s *Source) SetLimits(limits netmap.Limits) { s.limits = limits.Filled() }

// meter counts saved messages in the home's load. A seat's followers stand for the whole network.
func (s *Source) meter(now time.Duration, c *channel, run chain.Run) {
	s.load.Add(now, &c.load, surge.Saved{Messages: run.Len(), Bytes: run.Bytes(), Audience: c.members * netmap.Seats, Peers: s.peers * netmap.Seats}, s.limits)
}

func (s *Source) countPeers(f *follower, peers int) { s.peers, f.peers = s.peers+peers-f.peers, peers }

// surging counts messages that the bridge is about to deliver, and reports whether even small channels are to
// wait for rounds. They would multiply the packets long before the homes have heard of each other's load.
func (r *Reader) surging(now time.Duration, c *cursor, run chain.Run) bool {
	limits, bridges := r.netmap.Limits.Filled(), len(r.netmap.Bridges)
	r.own.Add(now, &c.load, surge.Saved{Messages: run.Len(), Bytes: run.Bytes(), Audience: c.members * bridges, Peers: r.effects.Peers() * bridges}, limits)
	return r.Pressure() > 0 || r.packets.Own() > 0 || r.own.At(now).ByPacket > ownSlack*float64(limits.PeerDeliveryRate)
}

func (h *home) noteLoad(now time.Duration, load surge.Prices) {
	h.lasting = surge.Prices{ByPacket: min(h.load.ByPacket, load.ByPacket), ByMessage: min(h.load.ByMessage, load.ByMessage)}
	h.load, h.loadAt, h.gauged = load, now, false
}

// gaugeLoad is due at each of the bridge's rounds, just before which the homes have spoken.
func (r *Reader) gaugeLoad(now time.Duration) {
	tick, load, lasting := r.netmap.Limits.Tick(), surge.Prices{}, surge.Prices{}
	for shard := range r.homes {
		// Words come late when the network is fullest, so a late one keeps up the pressure. It starts none,
		// since a home that is electing saves nothing.
		h := &r.homes[shard]
		recent := now-h.loadAt < loadTicks*tick+h.rtt
		switch {
		case r.gauge.Own() > 0 && (recent || now-h.freshAt < lateLoadTime):
			load, lasting = load.Plus(h.load), lasting.Plus(h.load)
		case recent && h.gauged:
			// One high word may be a burst, so it stands for only one tick.
			load, lasting = load.Plus(h.lasting), lasting.Plus(h.lasting)
		case recent:
			load, lasting = load.Plus(h.load), lasting.Plus(h.lasting)
		}
		h.gauged = true
	}
	budget := float64(r.netmap.Limits.Filled().PeerDeliveryRate)
	// On a full bridge the ticks come late.
	span := min(tick+max(now-r.gaugeAt, 0), loadTicks*tick)
	r.gauge.Add(span-tick, lasting.Least(), budget)
	r.gauge.Add(tick, load.Least(), budget)
	r.packets.Add(span, load.ByPacket, budget)
	r.gaugeAt = r.netmap.NextTick(r.name, now)
	if r.Counters.LoadBytes += uint64(load.Least() * tick.Seconds()); r.Pressure() > 0 {
		r.Counters.PressedMs += uint64(tick.Milliseconds())
	}
}

// Pressure returns how far the whole network is over its budget, from 0 to 1.
func (r *Reader) Pressure() float64 { return r.gauge.Pressure() }

// Gauge is what the seats of a shard tell each other. A seat knows only the audiences of the bridges that it feeds.
func (r *Reader) Gauge() *surge.Gauge { return &r.gauge }
