package apply

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// An import is the one writer whose messages have stamps from before their entries. A shard is closed to all else meanwhile.
// Each step says where it applies, so one that is repeated or late does nothing. See journal/import.md.

const (
	// unimported is the stamp of what had expired before a channel's first imported message.
	unimported chain.Stamp = 1 << 16
	// EarliestImport leaves room for that, and for the gap that names an import's term.
	EarliestImport chain.Stamp = 1 << 32
)

// ErrBadImport reports records that no shard could import.
var ErrBadImport = errors.New("the import has a record that is garbled, or of another shard")

// ProblemOfImport says why a shard serves no read and no send, or is nil.
func ProblemOfImport(state *savepb.Import) *wire.Problem {
	if state.GetClosed() {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the network is closed until its import has finished").WithRetry(time.Second)
	}
	return nil
}

// BeforeImport stands for the messages of a channel before the first that was imported, the last of which has a seq.
func BeforeImport(shard uint32, seq uint64) Mark {
	return Mark{ID: chain.NewID(unimported, shard, 0, seq), Hash: chain.Hash{1}}
}

// ImportBatch returns the entry for an order. Its records go as sends, which is where a purge looks for text.
func ImportBatch(order *wire.Import, homeOf func(log string) uint32) (*savepb.Batch, error) {
	step := &savepb.ImportStep{File: order.File, After: order.After, Opens: order.Step == wire.ImportStep_IMPORT_STEP_OPEN, ExpiredDeletions: order.ExpiredDeletions}
	step.ExpiredChannels = map[string]uint64{}
	batch := &savepb.Batch{Import: step}
	for rest := order.Records; len(rest) > 0; {
		log, record, later, err := chain.NextNamed(rest)
		if err != nil || order.Step != wire.ImportStep_IMPORT_STEP_LOAD {
			return nil, ErrBadImport
		}
		if len(log) == 0 {
			held := Tombstone{Message: record}
			if !record.Erased() || !held.HoldsAKey() && !held.IsAlias() {
				return nil, ErrBadImport
			}
			step.Held = cmp.Or(step.Held, new(savepb.Tombstones))
			step.Held.All, rest = append(step.Held.All, EncodeTombstones(held).All...), later
			continue
		}
		id, send := record.ID(), sendOf(string(log), record)
		if id.Stamp() == unimported && id.Seq() > 0 && chain.CheckChannel(send.Channel) == nil && homeOf(send.Channel) == order.Shard {
			step.ExpiredChannels[send.Channel], rest = id.Seq(), later
			continue
		}
		if chain.CheckChannel(wire.ChannelOf(send.Channel)) != nil || homeOf(wire.ChannelOf(send.Channel)) != order.Shard || !importable(send, id, order.Shard) {
			return nil, ErrBadImport
		}
		if record.Erased() {
			batch.Erased = append(batch.Erased, uint32(len(batch.Sends)))
		}
		batch.Sends, step.Ids, rest = append(batch.Sends, savepb.Encode(send)), append(step.Ids, id[:]...), later
	}
	return batch, nil
}

func sendOf(log string, record chain.Record) *wire.Content {
	sender, salt := record.Sender(), [chain.SaltBytes]byte{}
	send := &wire.Content{Kind: record.Kind(), Channel: log, User: string(record.User()), Key: string(record.Key()), Sender: sender[:], Payload: record}
	// A purge of a log tells by this whether a post has expired.
	send.ExpiresMs = record.ID().Stamp().UnixMilli() + 1
	if !record.Erased() {
		salt, send.Payload = record.Salt(), record.Payload()
	}
	if send.Salt = salt[:]; record.Displaced() {
		first := record.FirstID()
		send.FirstId = first[:]
	}
	return send
}

func importable(send *wire.Content, id chain.ID, shard uint32) bool {
	known := []wire.Kind{wire.Kind_KIND_POST, wire.Kind_KIND_DELETION, wire.Kind_KIND_LOST, wire.Kind_KIND_STATE}
	return wellFormed(send) && slices.Contains(known, send.Kind) && wire.IsStateLog(send.Channel) == (send.Kind == wire.Kind_KIND_STATE) &&
		id.Shard() == shard && id.Epoch() == 0 && id.Seq() > 0 && id.Stamp() >= EarliestImport
}

// importStep returns the end of the gap that takes the place of all earlier ones, or 0.
func (o *overlay) importStep(batch *savepb.Batch) (onlyGap chain.Stamp, err error) {
	step, was := batch.Import, o.imported
	held, err := DecodeTombstones(step.Held)
	if err != nil {
		return 0, err
	}
	now := &savepb.Import{
		File: slices.Clone(step.File), Records: step.After + uint64(len(batch.Sends)+len(held)+len(step.ExpiredChannels)), Closed: !step.Opens,
		HoldsKeys: was.GetHoldsKeys() || slices.ContainsFunc(held, Tombstone.HoldsAKey),
	}
	continues := was.GetClosed() && bytes.Equal(was.File, step.File) && was.Records == step.After
	begins := !step.Opens && now.Records == 0 && was.GetRecords() == 0 && !bytes.Equal(was.GetFile(), step.File)
	if !continues && !begins {
		return 0, nil
	}
	if now.Records == 0 {
		if step.Opens {
			// Readers may bring IDs of the exported network to a shard that has got none of its messages.
			now.Stamp = uint64(o.stamp)
		}
		o.imported, o.importing = now, true
		return 0, nil
	}
	sends, err := o.fittingSends(batch)
	if err != nil || len(sends) < len(batch.Sends) {
		return 0, err
	}
	if err := o.load(batch, sends); err != nil {
		return 0, err
	}
	o.held = append(o.held, held...)
	o.imported, o.importing, now.Stamp = now, true, max(was.Stamp, uint64(o.stamp))
	// The gaps so far lie among the imported messages. The new one's end names a term that no earlier tail has had.
	return unimported*2 + chain.Stamp(binary.BigEndian.Uint32(append(slices.Clone(step.File), 0, 0, 0, 0))>>1), nil
}

// fittingSends stops at the first that would not follow its channel's head.
func (o *overlay) fittingSends(batch *savepb.Batch) (sends []*wire.Content, _ error) {
	heads := map[string]chain.ID{}
	for i, encoded := range batch.Sends {
		send, err := decodeSend(encoded)
		if err != nil {
			return nil, err
		}
		head, known := heads[send.Channel]
		if !known {
			if head, err = o.headID(send.Channel); err != nil {
				return nil, err
			}
		}
		id := importedID(batch, i)
		follows := id.Seq() == head.Seq()+1 || head.IsZero() && !wire.IsStateLog(send.Channel)
		if !importable(send, id, o.shard) || !follows || id.Stamp() <= head.Stamp() || id.Stamp() > o.stamp {
			break
		}
		heads[send.Channel], sends = id, append(sends, send)
	}
	return sends, nil
}

func (o *overlay) headID(channel string) (chain.ID, error) {
	if g := o.channels[channel]; g != nil {
		return g.last, nil
	}
	head, err := o.Head(channel)
	return head.ID, err
}

func importedID(batch *savepb.Batch, i int) chain.ID {
	const size = len(chain.ID{})
	ids := batch.Import.Ids
	return chain.IDFromBytes(ids[min(i*size, len(ids)):min((i+1)*size, len(ids))])
}

// load moves group time as ordinary sends would, so that each step has a later stamp than the one before.
func (o *overlay) load(batch *savepb.Batch, sends []*wire.Content) error {
	erased := slices.Sorted(slices.Values(batch.Erased))
	for i, send := range sends {
		g, err := o.growthOf(send.Channel)
		id := importedID(batch, i)
		if err != nil {
			return err
		}
		o.beginAfter(g, id.Seq()-1, batch.Import)
		_, isErased := slices.BinarySearch(erased, uint32(i))
		start := len(g.records)
		g.records, err = appendSend(g.records, send, id, isErased)
		if err != nil {
			return err
		}
		g.last, o.stamp, o.logged = id, o.stamp+1, o.logged+1
		o.added[NameOf(send)] = g.records[start:]
	}
	for _, channel := range slices.Sorted(maps.Keys(batch.Import.ExpiredChannels)) {
		g, err := o.growthOf(channel)
		if err != nil {
			return err
		}
		o.beginAfter(g, batch.Import.ExpiredChannels[channel], batch.Import)
		o.stamp, o.logged = o.stamp+1, o.logged+1
	}
	return nil
}

// beginAfter has a new channel count its messages up to a seq as expired.
func (o *overlay) beginAfter(g *growth, seq uint64, step *savepb.ImportStep) {
	if g.last.IsZero() && seq > 0 {
		g.from, o.cutoff.All = BeforeImport(o.shard, seq), max(o.cutoff.All, unimported+1)
		g.last, g.expiredDeletions = g.from.ID, min(step.ExpiredDeletions[g.channel], seq)
	}
}
