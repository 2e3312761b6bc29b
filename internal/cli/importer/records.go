package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// builder makes a plan's records from its file: all the messages, then the state that may be about them, and then the held keys.
type builder struct {
	*plan
	file *file
	// take gets each record, which lasts until the next.
	take  func(shard uint32, log string, record chain.Record) error
	table *table
	// saltSeed is known only to those who have the file.
	saltSeed []byte

	scratch []byte
}

func (b *builder) run(ctx context.Context) error {
	err := b.eachMessage(ctx, b.file, b.message)
	for _, c := range b.ordered {
		if c.hasAllExpired() && err == nil {
			err = b.take(c.shard, c.name, b.recordOf(chain.Fields{Kind: wire.Kind_KIND_LOST, ID: apply.BeforeImport(c.shard, c.firstSeq-1).ID}))
		}
		for i := 0; i < len(c.entries) && err == nil; i++ {
			err = cmp.Or(context.Cause(ctx), b.entry(c, i))
		}
	}
	for shard := range uint32(len(b.records)) {
		for i := 0; i < len(b.held) && err == nil; i++ {
			key := b.held[i]
			err = b.take(shard, "", apply.HoldHashedKey(key.hash, chain.NewID(key.stamp, shard, 0, key.seq)).Message)
		}
	}
	return err
}

func (b *builder) message(c *channel, index int, l *line) error {
	id := c.idAt(index)
	fields := chain.Fields{Kind: l.kind(), ID: id, Sender: l.Sender, User: l.User, Key: l.sendKey(id.Seq()), FirstID: l.FirstID, Payload: l.payload()}
	if l.Lost {
		fields = chain.Fields{Kind: l.kind(), ID: id}
	}
	if l.Deletes != "" {
		target := c.newID(l.Deletes)
		fields.Payload = target[:]
	}
	record := b.recordOf(fields)
	if c.messages[index].deleted {
		record = chain.AppendErased(nil, record)
	}
	if text := id.String(); l.ID != "" && l.ID != text {
		if err := b.table.add(c.name, l.ID, text); err != nil {
			return err
		}
	}
	if c.messages[index].moved {
		if err := b.take(c.shard, "", apply.ImportAlias(c.name, l.exported, id).Message); err != nil {
			return err
		}
	}
	if c.messages[index].traced {
		for _, former := range append(l.formerIDs(), c.earlierIDs[index]...) {
			if err := b.take(c.shard, "", apply.ExportedAlias(c.name, id, former).Message); err != nil {
				return err
			}
		}
	}
	return b.take(c.shard, c.name, record)
}

func (b *builder) entry(c *channel, index int) error {
	planned := c.entries[index]
	l, err := b.file.lineAt(planned.span)
	if err != nil {
		return err
	}
	if !l.isWrite() || l.Channel != c.name {
		return errChanged
	}
	read := entryOf(l)
	if read.stamp = planned.stamp; read != planned {
		return errChanged
	}
	id := chain.NewID(planned.stamp, c.shard, 0, uint64(index)+1)
	if planned.ended {
		// It has no sender, since that device would be told that its repeat is another value.
		fields := chain.Fields{Kind: l.kind(), ID: id, User: l.writer(), Key: keyed.StoredKey(l.Shared, c.newID(l.About), l.Ended, l.Key)}
		return b.take(c.shard, wire.StateLog(c.name), chain.AppendErased(nil, b.recordOf(fields)))
	}
	write := l.write(c.newID(l.About)).Content(c.name, cmp.Or(l.Key, "imported"))
	// No clearing of the new network would reach a later epoch of the old one.
	first := chain.NewID(l.FirstID.Stamp(), l.FirstID.Shard(), 0, l.FirstID.Seq())
	return b.take(c.shard, wire.StateLog(c.name), b.recordOf(chain.Fields{
		Kind: write.Kind, ID: id, Sender: l.Sender, User: l.writer(), Key: keyed.WithKeyHash(write.Key, l.Key), FirstID: first, Payload: write.Payload,
	}))
}

// recordOf salts the payload, so that it cannot be guessed once it has been deleted. A second run gives it the
// same salt, by which a deletion knows its message if a force has had that imported again.
func (b *builder) recordOf(fields chain.Fields) chain.Record {
	if fields.Kind != wire.Kind_KIND_LOST {
		sum := sha256.Sum256(slices.Concat(b.saltSeed, fields.ID[:], []byte{byte(fields.Kind)}))
		copy(fields.Salt[:], sum[:])
	}
	b.scratch = chain.AppendRecord(b.scratch[:0], fields)
	return b.scratch
}
