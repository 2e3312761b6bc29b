package store

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A key is a kind, the shard (2 bytes) and what the kind adds. Numbers are big-endian. The kind
// comes first so that the short-lived logs of all shards lie together, apart from the messages.
const (
	kindPostponed = 'a' // → postponements, as three stamps (8) each
	kindBaton     = 'b' // writer (1), number (8) → nothing
	kindChannel   = 'c' // name → channel
	kindByPlace   = 'd' // Place (16) → the rest of a kindTombstone key
	kindCursor    = 'e' // a bridge's key (32), or a word → Place
	kindByStamp   = 'f' // the deleted message's stamp (8), Place (16) → the rest of a kindTombstone key
	kindGaps      = 'g' // → apply.Gaps, as two stamps (8) each
	kindHard      = 'h' // → savepb.Hard
	kindStretch   = 'i' // name's length (1), name, period (4) → the channel's first seq in the period (8)
	kindTombstone = 'j' // as for kindName, the message's stamp (8), hash of the value (16) → savepb.Tombstones, with one
	kindName      = 'k' // hash of channel, user and send key (16) → IDs, end to end
	kindLog       = 'l' // index (8) → term (8), data
	kindRecord    = 'm' // period (4), name's length (1), name, seq (8) → chain hash (32), chain.Record
	kindProgress  = 'p' // → savepb.Progress
	kindCut       = 'q' // a Rot's lower key after its length (1), its upper key → nothing
	kindUnproven  = 'u' // → 1
	kindIndex     = 'v' // see indexkeys.go
	kindResidue   = 'x' // period (4), a random number (8) → nothing
	kindNumber    = 'z' // only in a recovery's scratch database, and with no shard: a key → its write's number (8)

	nameHashBytes      = 16
	tombstoneHashBytes = 16
	periodBytes        = 4
	prefixBytes        = 3
	idBytes            = len(chain.ID{})
	hashBytes          = len(chain.Hash{})
	markBytes          = idBytes + hashBytes
)

// period numbers about 70 minutes of group time. Records are sorted by it first, so what retention
// removes lies in a few tables, which can be rewritten every two minutes. Sorted by channel, it lay in
// all of them. See journal/purge.md.
type period uint32

func periodOf(stamp chain.Stamp) period { return period(stamp >> (16 + 22)) }

func (p period) start() chain.Stamp { return chain.Stamp(p) << (16 + 22) }

func prefix(kind byte, shard uint32, room int) []byte {
	return append(make([]byte, 0, prefixBytes+room), kind, byte(shard>>8), byte(shard))
}

func (s *Shard) bounds(kind byte) (lower, upper []byte) {
	return prefix(kind, s.number, 0), prefix(kind, s.number+1, 0)
}

func (s *Shard) logKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(prefix(kindLog, s.number, 8), index)
}

func (s *Shard) channelKey(channel string) []byte {
	return append(prefix(kindChannel, s.number, len(channel)), channel...)
}

func appendName(key []byte, channel string) []byte {
	return append(append(key, byte(len(channel))), channel...)
}

func (s *Shard) stretchKey(channel string, p period) []byte {
	return binary.BigEndian.AppendUint32(appendName(prefix(kindStretch, s.number, 1+len(channel)+periodBytes), channel), uint32(p))
}

// periodKey sorts before all records of a period.
func (s *Shard) periodKey(p period, room int) []byte {
	return binary.BigEndian.AppendUint32(prefix(kindRecord, s.number, periodBytes+room), uint32(p))
}

func (s *Shard) recordKey(p period, channel string, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(appendName(s.periodKey(p.in(channel), 1+len(channel)+8), channel), seq)
}

func (s *Shard) keyOf(channel string, id chain.ID) []byte {
	return s.recordKey(periodOf(id.Stamp()), channel, id.Seq())
}

func parseRecordKey(key []byte) (p period, channel string, seq uint64, err error) {
	const nameAt = prefixBytes + periodBytes + 1
	if len(key) < nameAt || len(key) != nameAt+int(key[nameAt-1])+8 {
		return 0, "", 0, damaged("a record's key has %d bytes", len(key))
	}
	seqAt := len(key) - 8
	return period(binary.BigEndian.Uint32(key[prefixBytes:])) &^ statePeriods, string(key[nameAt:seqAt]), binary.BigEndian.Uint64(key[seqAt:]), nil
}

func shardOf(key []byte) uint32 { return uint32(binary.BigEndian.Uint16(key[1:])) }

// tableEnd returns where a table that begins with key must end, or nil. So the logs, each shard's tombstones and send keys
// and index, and each period's records have tables of their own, which can be purged or mended without the rest.
func tableEnd(key []byte) []byte {
	switch {
	case len(key) == 0 || key[0] < kindTombstone:
		return []byte{kindTombstone, 0, 0}
	case key[0] > kindIndex:
		return nil
	case key[0] > kindRecord && key[0] < kindIndex:
		// Every Apply writes keys on either side of the index of the state.
		return []byte{kindIndex, 0, 0}
	case key[0] == kindLog || len(key) < prefixBytes:
		return []byte{key[0] + 1, 0, 0}
	case key[0] == kindRecord && len(key) > prefixBytes+periodBytes:
		return binary.BigEndian.AppendUint32(slices.Clone(key[:prefixBytes]), binary.BigEndian.Uint32(key[prefixBytes:])+1)
	}
	// This also keeps the deletion of a whole shard from being cut into one table for each period there could be.
	return prefix(key[0], shardOf(key)+1, 0)
}

func (s *Shard) nameKey(name apply.Name) []byte { return s.hashKey(hashName(name)) }

func (s *Shard) hashKey(hash [nameHashBytes]byte) []byte {
	return append(prefix(kindName, s.number, nameHashBytes), hash[:]...)
}

func hashName(name apply.Name) [nameHashBytes]byte {
	text := make([]byte, 0, 3*(1+chain.MaxNameBytes))
	for _, part := range [...]string{name.Channel, name.User, name.Key} {
		text = append(append(text, byte(len(part))), part...)
	}
	sum := sha256.Sum256(text)
	if wire.IsStateLog(name.Channel) {
		copy(sum[:], stateNamesPrefix)
	}
	return [nameHashBytes]byte(sum[:])
}

// channel says which of a channel's records count: those after gone, through head.
type channel struct {
	head, gone apply.Mark
	// A snapshot has brought the records after stagedAfter, through staged. Both are zero unless
	// that is past the head. Those before may have expired at its sender. stagedAfter is pastLastSeq
	// once the log has overwritten some, which may have given one its payload back.
	staged      apply.Mark
	stagedAfter uint64
	// epochEnds are the last IDs of the epochs before gone's, oldest first. A reset goes back to one of them.
	// Releases up to 0.9.0 also kept some from before elections.
	epochEnds []chain.ID
	tally     tally
}

// tip is the last record that has been stored.
func (c channel) tip() apply.Mark {
	if c.staged.ID.IsZero() {
		return c.head
	}
	return c.staged
}

// openPeriod is that of the head's stretch. A channel with nothing left has none.
func (c channel) openPeriod() period {
	if c.head == c.gone {
		return everyPeriod
	}
	return periodOf(c.head.ID.Stamp())
}

func (c *channel) moveHead(to apply.Mark, counted tally) {
	if c.head, c.tally = to, counted; c.staged.ID.Seq() <= to.ID.Seq() {
		c.unstage()
	}
}

func (c *channel) unstage() { c.staged, c.stagedAfter = apply.Mark{}, 0 }

func lastOf(run chain.Run) apply.Mark {
	return apply.Mark{ID: run.Record(run.Through()).ID(), Hash: run.Hash()}
}

func encodeMark(mark apply.Mark) []byte { return slices.Concat(mark.ID[:], mark.Hash[:]) }

func decodeMark(data []byte) (apply.Mark, error) {
	if len(data) != markBytes {
		return apply.Mark{}, damaged("a mark has %d bytes", len(data))
	}
	return apply.Mark{ID: chain.ID(data), Hash: chain.Hash(data[idBytes:])}, nil
}

func (c channel) encode() []byte {
	return slices.Concat(encodeMark(c.head), encodeMark(c.gone), c.encodeStaged(), c.encodeEpochEnds(), c.tally.encode())
}

func (c channel) encodeEpochEnds() (data []byte) {
	for _, end := range c.epochEnds {
		data = append(data, end[:]...)
	}
	return data
}

func (c channel) encodeStaged() []byte {
	if c.staged.ID.IsZero() {
		return nil
	}
	return binary.BigEndian.AppendUint64(encodeMark(c.staged), c.stagedAfter)
}

// decodeChannel reads nil as a channel without messages.
func decodeChannel(data []byte) (c channel, err error) {
	if data == nil {
		return c, nil
	}
	data, c.tally = cutTally(data)
	// Only the staged mark's seq is not a multiple of an ID's size.
	ends := data[min(2*markBytes, len(data)):]
	if len(ends) > markBytes && len(ends)%idBytes == 8 && !chain.ID(ends).IsZero() {
		c.staged, _ = decodeMark(ends[:markBytes])
		c.stagedAfter, ends = binary.BigEndian.Uint64(ends[markBytes:]), ends[markBytes+8:]
	}
	if len(data) < 2*markBytes || len(ends)%idBytes != 0 {
		return c, damaged("a channel's state has %d bytes", len(data))
	}
	c.head, _ = decodeMark(data[:markBytes])
	c.gone, _ = decodeMark(data[markBytes : 2*markBytes])
	for end := range slices.Chunk(ends, idBytes) {
		c.epochEnds = append(c.epochEnds, chain.ID(end))
	}
	return c, nil
}

func decodeRecord(value []byte) (chain.Record, apply.Mark, error) {
	if len(value) == len(gap) {
		return nil, apply.Mark{}, errCutOut
	}
	record, err := chain.NextRecord(value[min(hashBytes, len(value)):])
	if err != nil {
		return nil, apply.Mark{}, damaged("%w", err)
	}
	return record, apply.Mark{ID: record.ID(), Hash: chain.Hash(value)}, nil
}
