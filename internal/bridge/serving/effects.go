package serving

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// driver is the server as the hub sees it.
type driver struct{ server *Server }

func (d driver) Deadline() time.Duration {
	return min(d.server.Roster.Deadline(), d.server.Feeds.Deadline())
}

func (d driver) Tick(now time.Duration) {
	d.server.Trunks.Now = now
	if d.server.Feeds.Tick(now) {
		d.server.Trunks.Watch(now, d.server.Feeds)
		// The feeds have just set the network's time.
		d.server.Bans.add(now, nil)
	}
	d.server.pressure.Store(math.Float64bits(d.server.Feeds.Pressure()))
	d.server.Roster.Tick(now)
	d.server.shedding.setCongested(now, d.server.Roster.Congested(now))
	d.server.courier.Tick(now)
	d.server.meter.tick(now)
	d.server.local.Seats.Tick(now)
}

func (d driver) LinkDown(now time.Duration, id wire.LinkID, err error) {
	if errors.Is(err, link.ErrTooSlow) {
		d.server.Roster.Note(id, "stay", "", wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the device has stopped reading"))
	}
	d.server.Roster.LinkDown(id)
	if key, asks := d.server.askers[id]; asks {
		if from := d.server.Maps.Current().WithKey(key); from != nil {
			d.server.Roster.BridgeDown(from.Name)
		}
	}
	delete(d.server.askers, id)
	if t := d.server.Trunks.Over(id); t != nil {
		d.server.Trunks.End(now, t, err)
	}
}

// sharedSource is one that several workers can draw from at once.
type sharedSource struct{}

func (sharedSource) Uint64() uint64 { return rand.Uint64() }

// effects is the server as the cores see it.
type effects struct {
	*hub.Hub
	server *Server
}

func (e effects) Tell(bridge string, message wire.Message) { e.server.Trunks.Tell(bridge, message) }
func (e effects) Ask(bridge string, message wire.Message)  { e.server.Trunks.Ask(bridge, message) }

// rosterEffects takes a gateway's counts to its partners, where a bridge's go to other bridges.
type rosterEffects struct{ effects }

func (e rosterEffects) Tell(server string, message wire.Message) {
	if e.server.isGateway() {
		e.server.local.Fleet.Tell(server, message)
	} else {
		e.effects.Tell(server, message)
	}
}

func (e effects) Members(channel string) int { return e.server.Roster.Audience(channel) }

func (e effects) SpendOnPush(now time.Duration, channel string) bool {
	return e.server.Roster.SpendOnPush(now, channel)
}

func (e effects) Peers() int { return e.server.Roster.Peers() }

func (e effects) Deliver(now time.Duration, channel string, run chain.Run, held bool, waited time.Duration) {
	e.server.History.NoteRun(channel, run)
	e.server.Roster.Deliver(now, channel, run, held, waited)
}

func (e effects) Undo(channel string) {
	e.server.local.Marks.NoteUndone(channel)
	e.server.Feeds.NoteRollback(e.server.Maps.Current().Home(channel))
	e.server.Roster.Undo(channel)
}

func (e effects) CallBack(id wire.LinkID, address string, key identity.Key) {
	srv := e.server
	e.Go(func() {
		if srv.Scheduler.AwaitHandshake(e.Context(), schedule.Upkeep) != nil {
			return
		}
		srv.callBacks <- struct{}{}
		reached := srv.Endpoint.Reaches(e.Context(), address, key)
		<-srv.callBacks
		e.Do(hub.Behind, func(now time.Duration) { srv.Roster.CalledBack(now, id, reached) })
	})
}
