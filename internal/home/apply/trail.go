package apply

import (
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
)

// A trail takes an ExportedAlias through the next move. It has the form of a held key, whose hash is the alias's key and the former ID.

// AsTrail returns an ExportedAlias as an export lists it. It takes the stamp at which the import ended.
func (t Tombstone) AsTrail(imported chain.Stamp) (_ Tombstone, isExportedAlias bool) {
	made, target := t.Message.ID(), t.target()
	// An ImportAlias leads to the ID at which it was made.
	leadsOn := chain.NewID(target.Stamp(), target.Shard(), target.Epoch(), 0) == made
	if !t.IsAlias() || leadsOn || made.Epoch() > 0 || made.Stamp() > imported || target.Stamp() < EarliestImport {
		return Tombstone{}, false
	}
	return HoldHashedKey(heldWriteLabel+string(t.Message.Key())+"."+target.String(), chain.NewID(made.Stamp(), made.Shard(), 0, 1)), true
}

// ParseTrail takes the hash of a held key. If that is a trail, it returns TrailOf its message, and an ID which that has had.
func ParseTrail(hash string) (of string, former chain.ID, isTrail bool) {
	of, text, _ := strings.Cut(strings.TrimPrefix(hash, heldWriteLabel), ".")
	former, err := chain.ParseID(text)
	return of, former, err == nil
}

// TrailOf names the trails of an exported message.
func TrailOf(channel string, id chain.ID) string { return aliasKey(channel, backwards, id) }
