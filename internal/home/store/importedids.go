package store

// An import changes the shard and the epoch in an ID, and seldom its stamp. See journal/bugs/import-old-ids-repeat-or-skip.md.

import (
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// predatesImport reports whether an ID may be one of the network that was exported.
func (v *View) predatesImport(id chain.ID) bool {
	return id.Seq() > 0 && uint64(id.Stamp()) <= v.Progress.Import.GetStamp()
}

// importedAs returns the ID that the import gave the channel's message with an old ID. It leaves any other as it is.
func (v *View) importedAs(channel string, id chain.ID) (chain.ID, error) {
	if !v.predatesImport(id) {
		return id, nil
	}
	message, err := v.recordAt(channel, id)
	if message != nil {
		return message.ID(), nil
	} else if err != nil {
		return id, err
	}
	return apply.MovedByImport(channel, id, v.shard.Tombstones)
}

// withImportedIDs returns a query whose bounds name the channel's messages as they are named now.
func (v *View) withImportedIDs(query *wire.Query) (*wire.Query, error) {
	after, before := chain.IDFromBytes(query.AfterId), chain.IDFromBytes(query.BeforeId)
	if !v.predatesImport(after) && !v.predatesImport(before) {
		return query, nil
	}
	newAfter, err := v.importedAs(query.Channel, after)
	if err != nil {
		return nil, err
	}
	newBefore, err := v.importedAs(query.Channel, before)
	if query = proto.CloneOf(query); newAfter != after {
		query.AfterId, query.AfterIdEnds = newAfter[:], ""
	}
	if newBefore != before {
		query.BeforeId = newBefore[:]
	}
	return query, err
}

// precedesImport reports whether a cursor lies among the messages that had expired before the export. Nothing is known
// of their times and epochs, except that they came first.
func (f *finder) precedesImport(cursor *wire.Cursor) bool {
	gone := f.gone.ID.Seq()
	if cursor.Seq > gone || f.gone != apply.BeforeImport(f.view.shard.number, gone) {
		return false
	}
	next := chain.Stamp(f.view.Progress.Import.GetStamp())
	if f.head.ID.Seq() > gone {
		next = min(next, f.idAt(gone+1).Stamp())
	}
	return cursor.TimeMs <= next.UnixMilli()
}
