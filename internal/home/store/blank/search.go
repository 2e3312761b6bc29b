package blank

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// sendTag begins each of a savepb.Batch's sends.
	sendTag = 3<<3 | byte(protowire.BytesType)
	// maxBytes is more than any record or logged post takes.
	maxBytes = chain.MaxPayloadBytes + 2<<10
)

// search tries every offset of damaged bytes, which no recovery reads. Any find may be a payload that only looks like a
// message, and claims the true ones behind it. So it looks inside each find too, and clears nothing until it has seen all.
func (b *blanker) search(data []byte) {
	chosen, _ := b.find(data)
	b.clear(chosen...)
}

// keepOnlyNamed is search, which also clears all that lies outside a message.
func (b *blanker) keepOnlyNamed(data []byte) {
	chosen, between := b.find(data)
	b.clear(append(chosen, between...)...)
}

// find returns the texts that must go, and what lies between the messages.
func (b *blanker) find(data []byte) (chosen, between [][]byte) {
	lastEnd := 0
	for at := range data {
		send, size := sendAt(data[at:])
		if send != nil {
			chosen = append(chosen, b.chosenOfSend(send, 0)...)
		} else if record := b.recordAt(data[at:]); record != nil {
			chosen, size = append(chosen, b.chosenOfRecord(nil, record)...), len(record)
		} else {
			continue
		}
		if lastEnd < at {
			between = append(between, data[lastEnd:at])
		}
		lastEnd = max(lastEnd, at+size)
	}
	return chosen, append(between, data[lastEnd:])
}

// recordAt returns the record with which data begins, or nil.
func (b *blanker) recordAt(data []byte) chain.Record {
	if data[0] != 0 {
		return nil
	}
	record, err := chain.NextRecord(data[:min(len(data), maxBytes)])
	if err != nil || !record.Shown() && !record.Kind().HasText() || !plausible(record) || !b.Possible(record.ID()) || !inThisCentury(record.ID().Time()) {
		return nil
	}
	return record
}

// sendAt returns the send with which data begins and its size, or nil.
func sendAt(data []byte) (*wire.Content, int) {
	if data[0] != sendTag {
		return nil, 0
	}
	encoded, size := protowire.ConsumeBytes(data[1:min(len(data), maxBytes)])
	if send := parseSend(encoded); send != nil && inThisCentury(time.UnixMilli(send.ExpiresMs)) {
		return send, 1 + size
	}
	return nil, 0
}

// parseSend returns one whose salt and payload share the memory of its encoding, or nil.
func parseSend(encoded []byte) *wire.Content {
	if len(encoded) < chain.SaltBytes+len(identity.Key{}) {
		return nil
	}
	send := new(wire.Content)
	if send.UnmarshalVTUnsafe(encoded) != nil || len(send.Salt) != chain.SaltBytes || len(send.Sender) != len(identity.Key{}) ||
		!areNames(wire.ChannelOf(send.Channel), send.User, send.Key) {
		return nil
	}
	return send
}

func plausible(record chain.Record) bool {
	return record.ID().Seq() > 0 && areNames(string(record.User()), string(record.Key()))
}

func inThisCentury(at time.Time) bool { return 2020 <= at.Year() && at.Year() < 2100 }

func areNames(names ...string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return chain.CheckName("name", name) != nil })
}
