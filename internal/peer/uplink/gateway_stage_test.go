package uplink

import (
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

var stagedCredential = identity.Key{9}

// stagedGateways turn a stage's three servers into gateways, and its seed into their balancer.
type stagedGateways struct {
	// behind is the letter of the gateway to which the balancer leads.
	behind string
	// ungrouped are the letters of those that are nobody's partners.
	ungrouped []string
	// key is the one that they show.
	key identity.Key
}

// doForGateways follows a command, and reports whether it is one for gateways.
func (s *stage) doForGateways(command, letters string) bool {
	switch command {
	case "gateways":
		s.gateways = &stagedGateways{behind: "A", key: stagedCredential}
		m := &netmap.Map{Version: 1, Credentials: []netmap.Credential{{Key: stagedCredential}}, Shards: []netmap.Shard{{}}}
		for i, server := range s.servers {
			name := "bridge-" + server.Name
			m.Bridges = append(m.Bridges, netmap.Bridge{Name: name, Address: name, Web: "wss://" + name, Key: identity.Key{byte(i + 4)}})
			m.Shards[0].Seats[i] = name
		}
		s.netmap = m
	case "balance":
		s.gateways.behind = letters
	case "rekey":
		s.gateways.key = identity.Key{10}
	case "revoke":
		revoked := *s.netmap
		revoked.Credentials = nil
		s.after(stageRTT/2, func() { s.uplink.SetMap(s.now, &revoked) })
	case "ungroup":
		s.gateways.ungrouped = strings.Split(letters, ",")
		for _, l := range s.links {
			if l.primary {
				s.namePartners(l)
			}
		}
	default:
		return false
	}
	return true
}

// route returns whom a dial reaches, and how the transcripts say that.
func (s *stage) route(address string) (letter, text string) {
	if s.gateways != nil && address == "seed" {
		return s.letter(s.named(s.gateways.behind).Name), "balancer"
	}
	letter = s.letter(strings.TrimPrefix(address, "wss://"))
	return letter, letter
}

func cardOf(server netmap.Bridge) *wire.Gateway {
	return &wire.Gateway{Id: server.Key.Signer(), Name: server.Name, Web: "wss://" + server.Name}
}

func (s *stage) isGateway(l *stagedLink) bool { return s.gateways != nil && l.bridge != "bridge" }

func (s *stage) challenge(l *stagedLink) *wire.Challenge {
	if !s.isGateway(l) {
		return new(wire.Challenge)
	}
	challenge := &wire.Challenge{Bridge: s.gateways.key[:], Gateway: cardOf(s.named(l.bridge))}
	if s.bridges[l.bridge].is != "cutoff" {
		challenge.TimeMs = s.now.Milliseconds()
	}
	return challenge
}

func (s *stage) namePartners(l *stagedLink) {
	if !s.isGateway(l) {
		return
	}
	partners := new(wire.Partners)
	for _, server := range s.servers {
		isOut := func(letter string) bool { return s.named(letter).Name == server.Name }
		if !isOut(l.bridge) && !slices.ContainsFunc(s.gateways.ungrouped, isOut) {
			partners.Gateways = append(partners.Gateways, cardOf(server))
		}
	}
	s.give(l, partners)
}
