package netmap

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strings"

	"github.com/shardline/shardline/internal/proto/identity"
)

// A subject is a kind, and for most kinds a slash and a name.
const (
	// sizeKind has the number of shards for its name, so that two maps which differ in it can be told from one.
	sizeKind    = "shards"
	nameKind    = "name"
	bridgeKind  = "bridge"
	gatewayKind = "gateway"
	leavingKind = "leaving"
	seatsKind   = "seats"
	epochKind   = "epoch"
	issuerKind  = "issuer"
	rangesKind  = "dial_ranges"
	limitKind   = "limit"
	channelKind = "channel"
	prefixKind  = "prefix"

	retentionSubject = limitKind + "/retention_seconds"
)

const (
	// withdrawn is the value of a subject that the map no longer has, or that is back at its default.
	withdrawn = "null"
	// retiredRank is above that of any listing of a bridge, which makes its retirement final.
	retiredRank = 1
)

func subjectOf(kind string, name any) string { return fmt.Sprint(kind, "/", name) }

func kindOf(subject string) string {
	kind, _, _ := strings.Cut(subject, "/")
	return kind
}

func isGuarded(subject string) bool {
	return subject == retentionSubject || kindOf(subject) == retentionKind || kindOf(subject) == issuerKind || kindOf(subject) == epochKind
}

// needsFormat4 reports whether a fact says something that format 3 cannot.
func needsFormat4(f *fact) bool {
	return kindOf(f.subject) == gatewayKind || kindOf(f.subject) == retentionKind
}

func isTuning(subject string) bool {
	kind := kindOf(subject)
	return !isGuarded(subject) && (kind == limitKind || isOwnLimit(subject) || kind == rangesKind)
}

// statement is what a fact says. Its value is JSON.
type statement struct {
	rank  uint64
	value string
}

// statements are by subject.
type statements map[string]statement

// listing is the value of a bridge's fact.
type listing struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Web     string `json:"web,omitempty"`
	Zone    string `json:"zone,omitempty"`
	// Place orders the bridges as they were added.
	Place uint64 `json:"place"`
}

// seating is the value of the fact on a shard's seats. It has signers, since two folders can give one name to two bridges.
type seating struct {
	Signers [Seats]uint32 `json:"signers"`
	Since   [Seats]uint64 `json:"since,omitzero"`
	Before  [Seats]uint64 `json:"before,omitzero"`
	Left    [Seats]string `json:"left,omitzero"`
	// LeftSigners says which bridges Left means. Where it has 0, the name counts.
	LeftSigners [Seats]uint32 `json:"left_signers,omitzero"`
	LeftEarlier Signers       `json:"left_earlier,omitempty"`
	Seen        uint64        `json:"seen,omitempty"`
}

// seatsRank keeps a folder that has missed a force, or the news that an epoch has begun, from undoing it.
func seatsRank(shard Shard) uint64 {
	if shard.Begun() {
		return 2*uint64(shard.Epoch) + 1
	}
	return 2 * uint64(shard.Epoch)
}

func encode(value any) []byte {
	text, _ := json.Marshal(value) // None of the map's types can fail.
	return text
}

func (s statements) put(subject string, rank uint64, value any) {
	s[subject] = statement{rank: rank, value: string(encode(value))}
}

// statements takes a valid map apart. Bridges that the earlier claims list keep their places.
func (m *Map) statements(earlier claims) statements {
	s := statements{retentionSubject: {value: withdrawn}}
	s.put(subjectOf(sizeKind, len(m.Shards)), 0, true)
	s.put(nameKind, 0, m.Name)
	s.put(rangesKind, 0, m.DialRanges)
	for _, key := range m.Issuers {
		s.put(subjectOf(issuerKind, key), 0, true)
	}
	for _, credential := range m.Credentials {
		s.put(subjectOf(gatewayKind, credential.Key), 0, credentialListing{credential.Name, credential.Web})
	}
	for _, key := range m.Leaving {
		s.put(subjectOf(leavingKind, key), 0, true)
		if successor, named := m.Successors[key]; named {
			s.put(subjectOf(leavingKind, key), 0, successor)
		}
	}
	var limits map[string]json.RawMessage
	_ = json.Unmarshal(encode(m.Limits), &limits)
	for name, value := range limits {
		s.put(subjectOf(limitKind, name), 0, value)
	}
	for _, own := range m.OwnLimits {
		kind := channelKind
		if own.Prefix {
			kind = prefixKind
		}
		s.put(subjectOf(kind, url.QueryEscape(own.Name)), 0, own)
	}
	for _, r := range m.Retentions {
		s.put(r.subject(), 0, r)
	}
	s.putShards(m.Shards, s.putBridges(m, earlier), earlier)
	return s
}

func (s statements) putBridges(m *Map, earlier claims) (signers map[string]uint32) {
	signers = make(map[string]uint32, len(m.Bridges))
	standsFor := make(map[identity.Key]identity.Key, len(m.Retired))
	for _, key := range m.Retired {
		standsFor[VoidKey(key)] = key
		s.put(subjectOf(bridgeKind, key), retiredRank, nil)
	}
	for i, bridge := range m.Bridges {
		if retired, void := standsFor[bridge.Key]; void {
			signers[bridge.Name] = retired.Signer()
			continue
		}
		subject, known := subjectOf(bridgeKind, bridge.Key), listing{Place: uint64(i)}
		if len(earlier[subject]) > 0 {
			_ = earlier[subject][0].decode(&known) // A map has been built from it.
		} else if len(earlier) > 0 {
			known.Place += m.Version
		}
		signers[bridge.Name] = bridge.Key.Signer()
		s.put(subject, 0, listing{Name: bridge.Name, Address: bridge.Address, Web: bridge.Web, Zone: bridge.Zone, Place: known.Place})
	}
	return signers
}

func (s statements) putShards(shards []Shard, signers map[string]uint32, earlier claims) {
	for number, shard := range shards {
		seats := seating{Since: shard.Since, Before: shard.Before, Left: shard.Left, LeftEarlier: shard.LeftEarlier, Seen: shard.Seen}
		for seat, name := range shard.Seats {
			seats.Signers[seat], seats.LeftSigners[seat] = signers[name], signers[shard.Left[seat]]
			if before := earlier[subjectOf(seatsKind, number)]; shard.Left[seat] != "" && seats.LeftSigners[seat] == 0 && len(before) > 0 {
				// That bridge has been retired, and its name may come to be another's.
				var known seating
				_ = before[0].decode(&known) // A map has been built from it.
				seats.LeftSigners[seat] = known.LeftSigners[seat]
			}
		}
		s.put(subjectOf(seatsKind, number), seatsRank(shard), seats)
		if shard.Uncounted != (Cutoff{}) {
			s.put(subjectOf(uncountedKind, number), shard.Uncounted.Stamp, shard.Uncounted)
		}
		if shard.Epoch > 0 {
			shard.Seats, shard.Left, shard.LeftEarlier = [Seats]string{}, [Seats]string{}, ""
			shard.Since, shard.Before, shard.Seen, shard.Uncounted = [Seats]uint64{}, [Seats]uint64{}, 0, Cutoff{}
			s.put(subjectOf(epochKind, number), uint64(shard.Epoch), shard)
		}
	}
}
