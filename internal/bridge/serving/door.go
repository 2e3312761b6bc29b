package serving

import (
	"crypto/tls"
	"net"
	"runtime"
	"strconv"

	"github.com/shardline/shardline/internal/base/files"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/identity"
)

const (
	maxCallBacks = 256
	// linksPerCore has room for 7,000 phones and their standbys, the most that one core has carried through a failover.
	linksPerCore = 16_000
	// linksPerBridge are one each for feeds, pages and the group, in each direction.
	linksPerBridge = 3
	// otherFiles is for logs, listeners, the admin port's clients and bridges that a later map adds.
	otherFiles = 24
)

// fileShares divides the process's descriptors, so that no crowd can take the store's.
type fileShares struct {
	callBacks, door, forBridges int
	// peerLinks is less than the door lets in, so that the rest can be told why they are refused.
	peerLinks int
}

func shareFiles(limit, bridges int) (s fileShares) {
	s.callBacks = min(maxCallBacks, limit/32+1)
	s.forBridges = min(linksPerBridge*bridges+4, limit/8)
	s.door = max(limit-files.StoreShare(limit)-otherFiles-s.callBacks-s.forBridges, s.forBridges+8)
	peers := s.door - s.forBridges
	s.peerLinks = peers - max(peers/64, 4)
	return s
}

// withinMemory bounds the connections too, since one that has shown no grant yet takes as much as a link.
func (s fileShares) withinMemory(callers int) fileShares {
	s.door = min(s.door, s.forBridges+callers)
	return s
}

// limitLinks sets up what shares the machine's descriptors, packets and processors among the links.
func (srv *Server) limitLinks(shares fileShares) {
	if wanted := srv.config.Map.Limits.BridgeLinks; shares.peerLinks < wanted {
		srv.config.Logger.Warn("the limit on open files or on memory allows fewer links of peers than the map does", "links", shares.peerLinks, "map", wanted)
	}
	srv.PeerLinks, shares = shares.peerLinks, shares.withinMemory(srv.config.Memory.Callers())
	srv.Scheduler = link.NewScheduler(schedule.ForThreads(runtime.GOMAXPROCS(0)), srv.Hub.Behind)
	srv.Endpoint.Trunks = srv.Scheduler
	srv.Door = link.NewDoor(link.DoorLimits{Scheduler: srv.Scheduler, Connections: shares.door, ForBridges: shares.forBridges})
}

// WebListener puts browsers' connections through the same door as all others. Serve WebHandler on the result.
func (srv *Server) WebListener(listener net.Listener) net.Listener {
	return link.WebListener(srv.Door.Listener(srv.Hub.Context(), listener))
}

// SendersListener yields the wss:// connections that come to the bridge's own port, as those of phones with a post do.
// Serve WebHandler on it too.
func (srv *Server) SendersListener(own net.Addr, config *tls.Config) net.Listener {
	defer srv.takesSenders.Store(true)
	return srv.Endpoint.ListenForSenders(srv.Hub.Context(), own, config)
}

// sendersPort is the one in the map or the card, since the listener may be behind a translation. It is 0 if there is none.
func (srv *Server) sendersPort() uint32 {
	if !srv.takesSenders.Load() {
		return 0
	}
	address := srv.config.Gateway.GetAddress()
	if self := srv.Maps.Current().WithKey(identity.Of(srv.config.Key)); self != nil {
		address = self.Address
	}
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.ParseUint(text, 10, 16)
	return uint32(port)
}
