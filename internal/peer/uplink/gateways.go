package uplink

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Where a network has gateways, a peer on WebSockets uses those in place of its shard's seats. It comes in by an
// entrance, which is a URL that may lead to any of them. Its primary then names two partners with URLs of their own,
// so that no standby or failover waits for a balancer's health check (journal/clients-through-gateways.md).
type gateways struct {
	// named are the entrances among the seeds, and listed those of the map.
	named, listed []string
	// aliases are the seeds that have turned out to lead to bridges.
	aliases  []string
	partners []*wire.Gateway
	// stranger is a URL at which a gateway has shown a key that the map lacks.
	stranger string
	detour   detour
	scout    scout
}

// KnownGateway is one of the last primary's group.
type KnownGateway struct {
	Web string `json:"web,omitempty"`
	// SendersPort is 0 until the gateway itself has named one.
	SendersPort uint32 `json:"senders_port,omitempty"`
}

// detour takes a peer to the bridges while no gateway serves. A peer that has been offline must not end up there, so it
// takes a round of failures at the entrances after a bridge has answered.
type detour struct {
	bridgeAnswered, taken bool
	misses                int
}

// Entrances returns the URLs by which gateways are found.
func (u *Uplink) Entrances() []string { return slices.Concat(u.gateways.named, u.gateways.listed) }

func (u *Uplink) findEntrances() {
	g := &u.gateways
	if g.named, g.listed = nil, nil; !u.Web || len(u.netmap.Credentials) == 0 {
		return
	}
	g.named = slices.DeleteFunc(slices.Clone(u.Seeds), func(seed string) bool {
		return slices.Contains(g.aliases, seed) || slices.ContainsFunc(u.netmap.Bridges, func(b netmap.Bridge) bool { return b.Web == seed })
	})
	for _, credential := range u.netmap.Credentials {
		if credential.Web != "" && !slices.Contains(u.Entrances(), credential.Web) {
			g.listed = append(g.listed, credential.Web)
		}
	}
}

// viaGateways reports where the next dial goes. Primary and standby are of one kind.
func (u *Uplink) viaGateways() bool {
	if u.primary.link != 0 {
		return u.primary.gateway != nil
	}
	return len(u.gateways.named)+len(u.gateways.listed) > 0 && !u.gateways.detour.taken
}

// nextGateway returns the URL to dial for a role, or "".
func (u *Uplink) nextGateway(now time.Duration, c *conn) string {
	var partners, group, shortcuts []string
	for _, partner := range u.gateways.partners {
		partners = append(partners, partner.Web)
	}
	if c != &u.primary && now < u.urgentAt() {
		// No other gateway would tell of the primary's failure.
		return u.leastFailed(u.free(partners))
	}
	for _, known := range u.Membership.Gateways {
		if group = append(group, known.Web); known.SendersPort != 0 && u.Effects.Sending() {
			shortcuts = append(shortcuts, known.Web)
		}
	}
	if first := &u.primary; c != first && u.searching() && u.standby.link == 0 && u.lacksShortcut(first) && slices.Contains(shortcuts, first.bridge.Name) {
		return first.bridge.Name
	}
	// A return goes by the entrance, which is how new gateways get their share.
	choices := [][]string{u.free(shortcuts), u.freeEntrances(now, u.gateways.named), u.free(group), u.freeEntrances(now, u.gateways.listed)}
	if len(u.gateways.named) == 0 {
		choices[1], choices[3] = choices[3], nil
	}
	if u.primary.welcomed || u.failingOver(now) && u.servedAt > 0 {
		choices[1], choices[2] = choices[2], choices[1]
	}
	if best := u.leastFailed(choices...); best != "" || u.Answering() {
		return best
	}
	// An entrance that is in use may lead elsewhere next time.
	return u.leastFailed(u.Entrances())
}

func (u *Uplink) free(urls []string) []string {
	return slices.DeleteFunc(slices.Clone(urls), func(url string) bool {
		return url == "" || url == u.primary.bridge.Name || url == u.standby.bridge.Name
	})
}

// freeEntrances also has the one at which the first dial has long been waiting, since the next may not meet that frozen gateway.
func (u *Uplink) freeEntrances(now time.Duration, urls []string) []string {
	first, free := &u.primary, u.free(urls)
	if u.waitsAtEntrance(first) && slices.Contains(urls, first.bridge.Name) && u.standby.bridge.Name != first.bridge.Name && now >= first.opened+postRenewal {
		return append(free, first.bridge.Name)
	}
	return free
}

// waitsAtEntrance reports whether a dial has yet to reach any gateway by one.
func (u *Uplink) waitsAtEntrance(c *conn) bool {
	return c.gateway != nil && c.gateway.Id == 0 && slices.Contains(u.Entrances(), c.bridge.Name)
}

// leastFailed returns the URL that failed longest ago, or a random one of the first list that has some which never did.
func (u *Uplink) leastFailed(lists ...[]string) (best string) {
	for _, urls := range lists {
		for _, i := range u.Rand.Perm(len(urls)) {
			if best == "" || u.failedAt[urls[i]] < u.failedAt[best] {
				best = urls[i]
			}
		}
	}
	return best
}

// meetGateway learns from a challenge whom a dial has reached, and reports whether the link goes on.
func (u *Uplink) meetGateway(now time.Duration, c *conn, challenge *wire.Challenge) bool {
	g, met := &u.gateways, challenge.Gateway
	listed := slices.IndexFunc(u.netmap.Credentials, func(is netmap.Credential) bool { return string(is.Key[:]) == string(challenge.Bridge) })
	twin := u.linkTo(met.GetId())
	switch {
	case met == nil:
		g.aliases = append(g.aliases, c.bridge.Web)
		u.findEntrances()
	case listed < 0:
		g.stranger = c.bridge.Web
	case twin == &u.primary && c == &u.standby && now >= u.doubtAt():
		// The gateway answers, so it is the old link that is lost.
		u.drop(now, twin, 0)
		fallthrough
	case twin == nil:
		delete(u.failedAt, c.bridge.Name)
		c.gateway, c.web.sendersPort = met, challenge.SendersPort
		c.bridge.Name, c.bridge.Key = cmp.Or(met.Web, met.Name), u.netmap.Credentials[listed].Key
		u.learnSendersPort(c)
		return true
	}
	c.end = closed
	u.drop(now, c, 0)
	return false
}

func (u *Uplink) linkTo(gateway uint32) *conn {
	for _, c := range []*conn{&u.primary, &u.standby, &u.third} {
		if c.gateway.GetId() == gateway && gateway != 0 {
			return c
		}
	}
	return nil
}

// takePartners heeds the primary, or any gateway while the peer has none.
func (u *Uplink) takePartners(c *conn, partners []*wire.Gateway) {
	if c.gateway == nil || c != &u.primary && u.primary.welcomed {
		return
	}
	u.gateways.partners = nil
	group := [netmap.Seats]KnownGateway{{c.gateway.Web, c.web.sendersPort}}
	for i, partner := range partners[:min(len(partners), len(group)-1)] {
		u.gateways.partners = append(u.gateways.partners, &wire.Gateway{Id: partner.Id, Name: partner.Name, Web: partner.Web})
		group[i+1] = KnownGateway{partner.Web, u.SendersPortAt(partner.Web)}
	}
	u.Membership.Gateways = group
}

func (u *Uplink) learnSendersPort(c *conn) {
	for i, known := range u.Membership.Gateways {
		if known.Web == c.bridge.Name {
			u.Membership.Gateways[i].SendersPort = c.web.sendersPort
		}
	}
}

// SendersPortAt returns that of the gateway with this URL of its own, or 0.
func (u *Uplink) SendersPortAt(url string) uint32 {
	for _, known := range u.Membership.Gateways {
		if known.Web == url {
			return known.SendersPort
		}
	}
	return 0
}

func (u *Uplink) knowsShortcut() bool {
	if u.viaGateways() {
		return slices.ContainsFunc(u.Membership.Gateways[:], func(known KnownGateway) bool { return known.Web != "" && known.SendersPort != 0 })
	}
	return u.Membership.SendersPort
}

// leaveStrayStandby follows a beat of a primary that is well. A standby outside its group would give no failure notice.
func (u *Uplink) leaveStrayStandby(now time.Duration) {
	primary, standby, partners := &u.primary, &u.standby, u.gateways.partners
	if !standby.welcomed || primary.stale > 0 || primary.gateway == nil && standby.gateway == nil {
		return
	}
	isPartner := slices.ContainsFunc(partners, func(partner *wire.Gateway) bool { return partner.Id == standby.gateway.GetId() })
	if primary.gateway == nil || standby.gateway == nil || len(partners) > 0 && !isPartner {
		u.hangUp(standby)
		standby.dialAt = now + u.jitter(standbySpread)
	}
}

// noteMiss follows the end of a link. A gateway that is full or denies the peer does serve, and is no reason for a detour.
func (u *Uplink) noteMiss(c *conn) {
	d, code := &u.gateways.detour, u.Refusal.GetCode()
	switch {
	case c == &u.guest || !d.bridgeAnswered || u.primary.welcomed:
	case c.gateway != nil && !slices.Contains(u.Entrances(), c.bridge.Web):
		// A former partner may be long gone, which says nothing of the rest.
	case c.end == refused && code != wire.Code_CODE_UNAVAILABLE && code != wire.Code_CODE_DRAINING:
		*d = detour{taken: d.taken, bridgeAnswered: d.taken}
	case d.misses+1 < netmap.Seats:
		d.misses++
	default:
		*d = detour{taken: !d.taken, bridgeAnswered: !d.taken}
	}
}

// fellow is a server that the primary may name in a beat or a handover.
type fellow struct {
	signer uint32
	// name is what the primary calls it, and seat what the dials do.
	name, seat string
}

func (u *Uplink) fellows() (all []fellow) {
	if u.primary.gateway != nil {
		for _, partner := range u.gateways.partners {
			all = append(all, fellow{partner.Id, partner.Name, partner.Web})
		}
		return all
	}
	for _, seat := range u.netmap.Seated(u.Membership.Shard) {
		all = append(all, fellow{seat.Key.Signer(), seat.Name, seat.Name})
	}
	return all
}

// signer is how frames name the link's server.
func (c *conn) signer() uint32 {
	if c.gateway != nil {
		return c.gateway.Id
	}
	return c.bridge.Key.Signer()
}
