package roster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Incident is a denial, a refusal or the end of a link, which a user may ask about later.
type Incident struct {
	User   string       `json:"user"`
	Device identity.Key `json:"device"`
	// Action is "connect", "grant", "post", "read", "subscribe" or "stay".
	Action  string `json:"action"`
	Channel string `json:"channel,omitempty"`
	Code    string `json:"code"`
	Reason  string `json:"reason"`
}

// Note reports a problem of the peer on a link, if the link is a peer's.
func (r *Roster) Note(link wire.LinkID, action, channel string, problem *wire.Problem) {
	if peer := r.directory.byLink[link]; peer != nil {
		r.note(peer.Arrival, action, channel, problem)
	}
}

func (s *surroundings) note(of Arrival, action, channel string, problem *wire.Problem) {
	if s.OnIncident != nil && problem != nil {
		s.OnIncident(Incident{of.Rights.User, of.Key, action, channel, problem.Code.Label(), problem.Detail})
	}
}

// Link is one of a user's links.
type Link struct {
	Device  identity.Key `json:"device"`
	Address string       `json:"address"`
	Shard   uint32       `json:"shard"`
	Primary bool         `json:"primary"`
	// SilentMs is the time since the peer was last heard. One in good health pings every few seconds.
	SilentMs int64 `json:"silent_ms"`
	Channels int   `json:"channels"`
	// GrantsEnd is when the last of its grants does, or zero if all are void.
	GrantsEnd time.Time `json:"grants_end,omitzero"`
}

// LinksOf returns a user's links.
func (r *Roster) LinksOf(now time.Duration, user string) (links []Link) {
	for peer := range r.wheel.all {
		if peer.Rights.User != user {
			continue
		}
		link := Link{
			Device: peer.Key, Address: peer.Address.Addr().String(), Shard: peer.Shard, Primary: peer.primary,
			SilentMs: (now - peer.heard).Milliseconds(), Channels: peer.joined.Len(),
		}
		if until := peer.Rights.Until(); until > 0 {
			link.GrantsEnd = time.UnixMilli(until).UTC()
		}
		links = append(links, link)
	}
	slices.SortFunc(links, func(a, b Link) int { return slices.Compare(a.Device[:], b.Device[:]) })
	return links
}
