package apply

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// An alias leads from an ID that a post has had to one under which it was saved again, so that either deletes it.
// It has to outlast elections, refills and forces as a tombstone does, so it lies in the same set. Its form is that of
// a trace which matches no message, and so every release keeps it and passes it on.

// maxAliases bounds a walk from alias to alias. Each force can add a few.
const maxAliases = 64

// AliasesOf returns those that lead from a copy of a post, by its ID and its first ID, to the ID that the post has now.
// One also leads back, since a force can lose the present ID too, and the next recovery may know only the first.
func AliasesOf(channel string, post chain.Record, now chain.ID) (aliases []Tombstone) {
	if wire.IsStateLog(channel) {
		return nil // Nobody names a write by its ID.
	}
	first := post.FirstID()
	for _, former := range slices.Compact([]chain.ID{post.ID(), first}) {
		if former != now {
			aliases = append(aliases, newAlias(channel, "", former, now))
		}
	}
	if first == now {
		return aliases
	} else if first.Seq() == 0 {
		first = standInFor(post)
		aliases = append(aliases, newAlias(channel, "", first, now))
	}
	return append(aliases, aliasMadeAt(now, aliasKey(channel, "", now), first))
}

// standInFor returns an ID for all the copies of a doubtful post, whose first ID is only a time that two can share.
// It is of the first millisecond of 1970, so no message has it.
func standInFor(post chain.Record) (id chain.ID) {
	first := post.FirstID()
	sum := sha256.Sum256(slices.Concat(first[:], []byte{byte(len(post.User()))}, post.User(), post.Key()))
	copy(id[6:], sum[:])
	return id
}

// WaysBack returns the aliases from a recovered post's lost IDs to its present one. Release 0.9.0 noted only the way to those.
func (j Judge) WaysBack(channel string, post chain.Record) (aliases []Tombstone, _ error) {
	if !post.Displaced() || post.FirstID().Seq() == 0 || wire.IsStateLog(channel) {
		return nil, nil
	}
	others, err := j.targets(aliasKey(channel, "", post.FirstID()))
	for _, other := range others {
		if other != post.ID() {
			aliases = append(aliases, aliasMadeAt(other, aliasKey(channel, "", other), post.FirstID()))
		}
	}
	return aliases, err
}

// targets returns the IDs to which the aliases with a key lead.
func (j Judge) targets(key string) (ids []chain.ID, _ error) {
	aliases, err := j.Tombstones(Name{User: nobody, Key: key})
	for _, alias := range aliases {
		ids = append(ids, alias.target())
	}
	return ids, err
}

func (t Tombstone) target() chain.ID {
	sender := t.Message.Sender()
	return chain.ID(sender[:])
}

// ImportAlias leads from an exported ID to one with another stamp. Only reads follow it, since nobody is its claimant:
// a write about the old ID would have another send key than it has in the new network.
func ImportAlias(channel string, exported, now chain.ID) Tombstone {
	return newAlias(channel, nobody, exported, now)
}

// MovedByImport returns the ID to which an ImportAlias leads, or else the one given.
func MovedByImport(channel string, id chain.ID, tombstones func(Name) ([]Tombstone, error)) (chain.ID, error) {
	now, err := Judge{Tombstones: tombstones}.targets(aliasKey(channel, nobody, id))
	return append(now, id)[0], err
}

// These claimants are no valid names. Each marks another use of an alias's form, which no deletion follows.
const (
	backwards  = "\xfe" // ExportedAlias
	onlyLogged = "\xfc" // OnlyLogged
)

// ExportedAlias leads from an imported message back to an ID that it had before. The send key of a write about it has that
// ID, and a key that is held through a move is a hash, which the import cannot rewrite. Nothing else follows it.
func ExportedAlias(channel string, now, former chain.ID) Tombstone {
	return aliasMadeAt(now, aliasKey(channel, backwards, now), former)
}

// exportedIDs returns those to which an ExportedAlias leads from any of a message's IDs.
func (j Judge) exportedIDs(channel string, ids []chain.ID) (former []chain.ID, _ error) {
	for _, id := range ids {
		some, err := j.targets(aliasKey(channel, backwards, id))
		if err != nil {
			return nil, err
		}
		former = append(former, some...)
	}
	return former, nil
}

func newAlias(channel, claimant string, former, now chain.ID) Tombstone {
	return aliasMadeAt(now, aliasKey(channel, claimant, former), now)
}

func aliasMadeAt(made chain.ID, key string, target chain.ID) Tombstone {
	fields := chain.Fields{ID: chain.NewID(made.Stamp(), made.Shard(), made.Epoch(), 0), User: nobody, Key: key}
	copy(fields.Sender[:], target[:])
	return NewTombstone("", chain.AppendRecord(nil, fields), nil)
}

// aliasKey is longer than any fingerprint. Releases 0.8.3 and 0.8.4 also stored aliases for which only a
// post's sender vouched. Their claimant is that user, and no other's deletion follows them.
func aliasKey(channel, claimant string, former chain.ID) string {
	sum := sha256.Sum256(slices.Concat(former[:], []byte{byte(len(channel))}, []byte(channel), []byte(claimant)))
	return "=" + base64.RawURLEncoding.EncodeToString(sum[:16])
}

// FollowAliases has a deletion name the ID under which the shard has its message, if an alias or a postponement leads there.
// A restore can bring the message back under any ID that it has had. Only the leader asks, before the log.
func (j Judge) FollowAliases(deletion *wire.Content, ends []*savepb.End) error {
	ids := []chain.ID{chain.IDFromBytes(deletion.Payload)}
	var found chain.ID
	for i := 0; i < len(ids) && i < maxAliases; i++ {
		id := ids[i]
		message, err := j.Retarget(&wire.Content{Channel: deletion.Channel, Payload: id[:]}, ends)
		switch {
		case err != nil || message != nil && i == 0:
			return err
		case message == nil:
		case ids[0].Seq() > 0:
			deletion.Payload = id[:]
			return nil
		case !found.IsZero() && found != message.ID():
			// The first ID of a doubtful post is only a time, which two can share. It then names neither.
			return nil
		default:
			found = message.ID()
		}
		later, err := j.laterIDs(deletion, id, ends)
		if err != nil {
			return err
		}
		for _, next := range later {
			if !slices.Contains(ids, next) {
				ids = append(ids, next)
			}
		}
	}
	if !found.IsZero() {
		deletion.Payload = found[:]
	}
	return nil
}

// IDsSince returns a message's ID, and all others to which that leads. It reads no record.
func (j Judge) IDsSince(channel string, id chain.ID, ends []*savepb.End) ([]chain.ID, error) {
	ids := []chain.ID{id}
	for i := 0; i < len(ids) && i < maxAliases; i++ {
		later, err := j.laterIDs(&wire.Content{Channel: channel}, ids[i], ends)
		if err != nil {
			return nil, err
		}
		ids = append(ids, slices.DeleteFunc(later, func(next chain.ID) bool { return slices.Contains(ids, next) })...)
	}
	return ids, nil
}

// postponedID returns the ID that a force gave a message which it saved later than it was logged, or zero.
func (j Judge) postponedID(id chain.ID, ends []*savepb.End) (chain.ID, error) {
	end, next := j.forceOver(id, ends)
	if end == nil || uint64(id.Stamp()) <= end.Stamp {
		return chain.ID{}, nil
	}
	stamp, err := j.PostponedTo(id.Stamp(), end)
	if stamp == 0 || err != nil {
		return chain.ID{}, err
	}
	return chain.NewID(stamp, id.Shard(), next, id.Seq()), nil
}

// laterIDs returns those to which a deletion's user may go on from an ID.
func (j Judge) laterIDs(deletion *wire.Content, id chain.ID, ends []*savepb.End) (later []chain.ID, _ error) {
	for _, former := range slices.Compact([]chain.ID{id, j.renamed(id, ends)}) {
		for _, claimant := range slices.Compact([]string{"", deletion.User}) {
			some, err := j.targets(aliasKey(deletion.Channel, claimant, former))
			if err != nil {
				return nil, err
			}
			later = append(later, some...)
		}
	}
	postponed, err := j.postponedID(id, ends)
	if !postponed.IsZero() {
		later = append(later, postponed)
	}
	return later, err
}

// IsAlias reports whether the tombstone came from NewAlias.
func (t Tombstone) IsAlias() bool {
	return t.IsTrace() && strings.HasPrefix(string(t.Message.Key()), "=")
}
