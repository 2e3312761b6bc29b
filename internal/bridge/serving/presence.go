package serving

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/fleet"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Nobody keeps a list of who is online, which every connection would have to update. A question goes to every server instead.
const (
	// A question costs its user as much as reads of presenceReads channels, and one more for each usersPerRead.
	presenceReads, usersPerRead = 20, 10
	// lookTime leaves a gateway's answer time to pass through a bridge.
	lookTime = wire.PresenceTime - time.Second
	// Hailed devices are looked for again after firstLook, and then ever more rarely.
	firstLook, rarestLook = 2 * time.Millisecond, 100 * time.Millisecond
)

func (s *session) startPresence(id wire.LinkID, request *wire.Read) {
	users := request.Presence.Users
	problem := s.checkRight(id, "presence", (*access.Rights).CheckPresence)
	if err := access.CheckUsers(users); problem == nil && err != nil {
		problem = wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	if problem == nil && !s.server.readRoom.admits(int(s.tailing.Load())) {
		problem = errNoReadRoom
	}
	if problem = cmp.Or(problem, s.checkRoomToAsk()); problem == nil {
		problem = s.payForReads(presenceReads + len(users)/usersPerRead)
	}
	if problem != nil {
		s.reply(&wire.ReadEnd{Id: request.Id, Problem: problem})
		return
	}
	// It waits for each bridge apart.
	calls := int32(len(s.server.Maps.Current().Bridges))
	s.server.readRoom.running.Add(calls)
	s.tailing.Add(1)
	go func() {
		defer s.server.readRoom.running.Add(-calls)
		defer s.tailing.Add(-1)
		answer := s.server.askEveryServer(s.ctx, users)
		answer.Id = request.Id
		s.reply(answer)
	}()
}

func (srv *Server) askEveryServer(ctx context.Context, users []string) *wire.Present {
	ctx, cancel := context.WithTimeout(ctx, wire.PresenceTime)
	defer cancel()
	m := srv.Maps.Current()
	var asks []func() *wire.Present
	heardOf := make([][]uint32, len(m.Bridges))
	for i, bridge := range m.Bridges {
		asks = append(asks, func() *wire.Present {
			frame, _ := srv.call(ctx, 0, bridge.Name, wire.Role_ROLE_PAGES, func(id uint64) wire.Message {
				return &wire.Presence{Id: id, Users: users, AndGateways: slices.Contains(fleet.Registrars(m), bridge.Name)}
			})
			if frame.GetPresent() == nil && !holdsSeat(m, bridge.Name) {
				// It can have no peers.
				return new(wire.Present)
			}
			heardOf[i] = frame.GetPresent().GetGateways()
			return frame.GetPresent()
		})
	}
	whole := Gather(len(users), asks)
	whole.Partial = whole.Partial || missesAGateway(m, heardOf)
	return whole
}

// missesAGateway takes the gateways that each bridge has heard of. One that is cut off from the registrars is asked by
// nobody, and may still have peers.
func missesAGateway(m *netmap.Map, heardOf [][]uint32) bool {
	asked := map[uint32]bool{}
	for i, ids := range heardOf {
		isRegistrar := slices.Contains(fleet.Registrars(m), m.Bridges[i].Name)
		for _, id := range ids {
			asked[id] = asked[id] || isRegistrar
		}
	}
	return slices.Contains(slices.Collect(maps.Values(asked)), false)
}

func holdsSeat(m *netmap.Map, bridge string) bool {
	return slices.ContainsFunc(m.Shards, func(shard netmap.Shard) bool { return slices.Contains(shard.Seats[:], bridge) })
}

// Gather asks some servers at once about a number of users, and merges their answers. One that gives none returns nil.
func Gather(users int, asks []func() *wire.Present) *wire.Present {
	answers := make([]*wire.Present, len(asks))
	var asking sync.WaitGroup
	for i, ask := range asks {
		asking.Go(func() { answers[i] = ask() })
	}
	asking.Wait()
	whole, byUser := new(wire.Present), make([]*wire.Sighting, users)
	for _, answer := range answers {
		whole.Partial = whole.Partial || answer == nil || answer.Partial
		for _, seen := range answer.GetSightings() {
			if int(seen.User) >= users {
				continue
			}
			if byUser[seen.User] == nil {
				byUser[seen.User] = &wire.Sighting{User: seen.User}
				whole.Sightings = append(whole.Sightings, byUser[seen.User])
			}
			addDevices(byUser[seen.User], seen.Devices)
		}
	}
	return whole
}

func addDevices(to *wire.Sighting, devices [][]byte) {
	for _, device := range devices {
		if len(to.Devices) < wire.MaxDevices && !slices.ContainsFunc(to.Devices, func(known []byte) bool { return bytes.Equal(known, device) }) {
			to.Devices = append(to.Devices, device)
		}
	}
}

// Look answers for this server's own peers, once those that it has hailed have answered or have had their time.
func (srv *Server) Look(ctx context.Context, users []string) *wire.Present {
	ctx, cancel := context.WithTimeout(ctx, lookTime)
	defer cancel()
	answer, open := new(wire.Present), make([]uint32, min(len(users), wire.MaxPresenceUsers))
	for i := range open {
		open[i] = uint32(i)
	}
	for pause := firstLook; ; pause = min(2*pause, rarestLook) {
		last := ctx.Err() != nil
		srv.Hub.Do(hub.Behind, func(now time.Duration) {
			open = slices.DeleteFunc(open, func(user uint32) bool {
				devices, awaits := srv.Roster.Devices(now, users[user])
				if awaits && !last {
					return false
				}
				// A sighting of no device says that the user is in doubt.
				if seen := (&wire.Sighting{User: user}); awaits || len(devices) > 0 {
					for _, device := range devices {
						seen.Devices = append(seen.Devices, device[:])
					}
					answer.Sightings = append(answer.Sightings, seen)
				}
				return true
			})
		})
		if len(open) == 0 {
			return answer
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// answerBridge is for a gateway, which is asked over its own trunk.
func (srv *Server) answerBridge(t *feed.Trunk, request *wire.Presence) {
	answer := srv.Look(srv.Hub.Context(), request.Users)
	answer.Id = request.Id
	trunkSender{srv, t}.Send(answer)
}
