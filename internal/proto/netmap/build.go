package netmap

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

// errIncomplete cannot come of merging whole maps, since a fact is only ever replaced by another.
var errIncomplete = errors.New("some of its facts are missing")

// voidAddress refuses every dial.
const voidAddress = "127.0.0.1:0"

// VoidKey returns a key that nobody has. A retired bridge is listed under it for as long as a shard's seats name it.
func VoidKey(retired identity.Key) identity.Key { return sha256.Sum256(retired[:]) }

// builder makes the Map that a set of facts comes to. Any facts that were each valid where they were signed must give one.
type builder struct {
	*Map
	said   claims
	listed []*placed
	names  map[uint32]string
}

type placed struct {
	Bridge
	// Bridges with one place keep the order in which they were read.
	place uint64
	read  int
}

func (all facts) build(network identity.Key) (*Map, error) {
	return all.buildAs(network, all.digest(), "")
}

// buildAs takes the facts' digest, and any text from which they were read.
func (all facts) buildAs(network identity.Key, digest uint64, text string) (*Map, error) {
	m := &Map{Format: lineFormat, Network: network, Version: all.version(), Digest: digest, legacyVersion: all.on(legacySubject).version()}
	if slices.ContainsFunc(all, needsFormat4) {
		m.Format = Format
	}
	b := builder{Map: m, said: all.claims()}
	if err := b.run(); err != nil {
		return nil, fmt.Errorf("invalid network map: %w", err)
	}
	switch {
	case len(all) == 1 && isLegacy(all[0]):
		m.Format, m.Signed = all[0].legacy.Format, strings.Clone(all[0].line)
	case m.isText(text, all):
		m.Signed = text
	default:
		m.Signed = m.text(wholeKind, all)
	}
	return m, nil
}

func (b *builder) run() error {
	subjects := slices.AppendSeq(make([]string, 0, len(b.said)), maps.Keys(b.said))
	slices.Sort(subjects)
	for _, subject := range subjects {
		if err := b.take(subject, b.said[subject]); err != nil {
			return err
		}
	}
	if len(b.Shards) == 0 {
		return errIncomplete
	}
	b.nameBridges()
	for number := range b.Shards {
		if err := b.takeShard(number); err != nil {
			return err
		}
	}
	b.bound()
	return b.check()
}

// take skips a kind that it does not know. A later release can add one, and this one still passes it on.
func (b *builder) take(subject string, standing []claim) error {
	only := standing[0]
	switch kind, name, _ := strings.Cut(subject, "/"); {
	case kind == sizeKind:
		return b.takeSize(name)
	case kind == bridgeKind:
		return b.takeBridge(name, only)
	case slices.ContainsFunc(standing, func(c claim) bool { return c.value == withdrawn }):
		// Of several, the safest counts: the issuer is dropped, and messages are kept for ever.
	case subject == retentionSubject:
		for _, c := range standing {
			var seconds int64
			if err := c.decode(&seconds); err != nil {
				return err
			}
			b.Limits.RetentionSeconds = max(b.Limits.RetentionSeconds, seconds)
		}
	case kind == retentionKind:
		return b.takeRetention(standing)
	case kind == issuerKind:
		b.Issuers = append(b.Issuers, identity.Key{})
		return b.Issuers[len(b.Issuers)-1].UnmarshalText([]byte(name))
	case kind == gatewayKind:
		return b.takeCredential(name, only)
	case kind == leavingKind:
		return b.takeLeaving(name, only)
	case kind == nameKind:
		return only.decode(&b.Name)
	case kind == rangesKind:
		return only.decode(&b.DialRanges)
	case kind == limitKind:
		only.value = fmt.Sprintf("{%q:%s}", name, only.value)
		return only.decode(&b.Limits)
	case kind == channelKind || kind == prefixKind:
		b.OwnLimits = append(b.OwnLimits, ChannelLimits{})
		return only.decode(&b.OwnLimits[len(b.OwnLimits)-1])
	}
	return nil
}

func (b *builder) takeSize(text string) error {
	shards, err := strconv.Atoi(text)
	switch {
	case err != nil || shards < 1 || shards > chain.MaxShards:
		return fmt.Errorf("it has %.8q shards, and needs 1 to %d", text, chain.MaxShards)
	case len(b.Shards) > 0:
		return fmt.Errorf("the number of shards is fixed, and one map has %d where the other has %d", len(b.Shards), shards)
	}
	b.Shards = make([]Shard, shards)
	return nil
}

func (b *builder) takeLeaving(keyText string, c claim) error {
	var key, successor identity.Key
	if err := key.UnmarshalText([]byte(keyText)); err != nil {
		return err
	}
	if c.decode(&successor) == nil {
		b.SetSuccessor(key, successor)
	} else {
		b.SetLeaving(key, true)
	}
	return nil
}

func (b *builder) takeBridge(keyText string, c claim) error {
	var key identity.Key
	var listed listing
	if err := errors.Join(key.UnmarshalText([]byte(keyText)), c.decodeQuickly(&listed)); err != nil {
		return err
	}
	if c.rank == retiredRank {
		b.Retired = append(b.Retired, key)
		return nil
	}
	b.listed = append(b.listed, &placed{Bridge{Name: listed.Name, Key: key, Address: listed.Address, Web: listed.Web, Zone: listed.Zone}, listed.Place, len(b.listed)})
	return nil
}

// nameBridges settles what two folders can do without knowing of each other. The bridge that was added first keeps
// a name that both have used, and a later one whose key begins like another's is left out.
func (b *builder) nameBridges() {
	listed, taken := b.listed, make(map[string]bool, len(b.listed))
	slices.SortFunc(listed, func(x, y *placed) int { return cmp.Or(cmp.Compare(x.place, y.place), x.read-y.read) })
	b.Bridges, b.names = make([]Bridge, 0, len(listed)), make(map[uint32]string, len(listed))
	for _, bridge := range listed {
		if b.names[bridge.Key.Signer()] != "" {
			continue
		}
		if taken[bridge.Name] {
			bridge.Name = fmt.Sprintf("%.25s-%.8s", bridge.Name, bridge.Key)
		}
		b.Bridges, b.names[bridge.Key.Signer()], taken[bridge.Name] = append(b.Bridges, bridge.Bridge), bridge.Name, true
	}
}

func (b *builder) takeShard(number int) error {
	name := "/" + strconv.Itoa(number)
	shard, forces, seated := &b.Shards[number], b.said[epochKind+name], b.said[seatsKind+name]
	slices.SortStableFunc(forces, func(x, y claim) int { return compareClaims(y, x) })
	if len(forces) > 0 {
		if err := forces[0].decode(shard); err != nil {
			return err
		}
	}
	if len(seated) == 0 || seated[0].rank/2 != uint64(shard.Epoch) {
		return errIncomplete
	}
	for _, c := range b.said[uncountedKind+name] {
		if err := c.decode(&shard.Uncounted); err != nil {
			return err
		}
	}
	var seats seating
	if err := seated[0].decodeQuickly(&seats); err != nil {
		return err
	}
	shard.Since, shard.Before, shard.Left, shard.LeftEarlier, shard.Seen = seats.Since, seats.Before, seats.Left, seats.LeftEarlier, seats.Seen
	for seat, signer := range seats.Signers {
		if err := b.listIfRetired(signer); err != nil {
			return err
		}
		shard.Seats[seat] = b.names[signer]
		if left := seats.LeftSigners[seat]; left != 0 {
			shard.Left[seat] = cmp.Or(b.names[left], fmt.Sprintf("retired-%08x", left))
		}
	}
	if len(forces) > 1 {
		// An epoch that no order can begin stops both histories, and keeps every copy of each.
		shard.Epoch, shard.Contested = min(shard.Epoch+1, chain.MaxEpoch), true
		shard.Rivalled = max(shard.Rivalled, uint32(forces[1].rank))
		shard.Seen, shard.Empty, shard.Unbegun = 0, false, 0
	}
	return nil
}

func (b *builder) listIfRetired(signer uint32) error {
	if b.names[signer] != "" {
		return nil
	}
	i := slices.IndexFunc(b.Retired, func(key identity.Key) bool { return key.Signer() == signer })
	if i < 0 {
		return errIncomplete
	}
	b.names[signer] = fmt.Sprintf("retired-%.8s", b.Retired[i])
	b.Bridges = append(b.Bridges, Bridge{Name: b.names[signer], Key: VoidKey(b.Retired[i]), Address: voidAddress})
	return nil
}
