package shardline

import "github.com/shardline/shardline/internal/peer/mesh"

// Route is how a live message reached the peer: from whom, through how many relays, and after what waits.
type Route = mesh.Route

// Route explains a slow delivery. It reports false for a message that came from history, or over a few seconds ago.
func (p *Peer) Route(channel string, seq uint64) (Route, bool) { return p.node.Route(channel, seq) }
