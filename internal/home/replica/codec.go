package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The generated code would copy every payload once more for each message that it lies in. These fields hold the payloads.
const (
	batchSends     protowire.Number = 3
	messageEntries protowire.Number = 7
	entryData      protowire.Number = 4
)

// encodeBatch encodes a batch that has no sends yet, with some.
func encodeBatch(batch *savepb.Batch, sends []*wire.Content) []byte {
	room := 0
	for _, send := range sends {
		room += protowire.SizeTag(batchSends) + protowire.SizeBytes(send.SizeVT())
	}
	data := slices.Grow(savepb.Encode(batch), room)
	for _, send := range sends {
		size := send.SizeVT()
		data = protowire.AppendVarint(protowire.AppendTag(data, batchSends, protowire.BytesType), uint64(size))
		data = data[:len(data)+size]
		// It fills a buffer from the end, and has no error to return.
		_, _ = send.MarshalToSizedBufferVT(data)
	}
	return data
}

// decodeRaft returns a message whose entries share their data with the encoding.
func decodeRaft(encoded []byte) (*raftpb.Message, error) {
	m := new(raftpb.Message)
	entries, err := decodeAllBut(messageEntries, encoded, m)
	for i := 0; err == nil && i < len(entries); i++ {
		entry := new(raftpb.Entry)
		var data [][]byte
		if data, err = decodeAllBut(entryData, entries[i], entry); len(data) > 0 {
			entry.Data = data[len(data)-1]
		}
		m.Entries = append(m.Entries, entry)
	}
	return m, err
}

// decodeAllBut leaves one field of bytes or messages out, and returns its values.
func decodeAllBut(field protowire.Number, encoded []byte, into proto.Message) (values [][]byte, err error) {
	others := make([]byte, 0, 64)
	for len(encoded) > 0 {
		number, form, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		if number == field && form == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tag:])
			values = append(values, slices.Clip(value))
		} else {
			others = append(others, encoded[:size]...)
		}
		encoded = encoded[size:]
	}
	return values, proto.Unmarshal(others, into)
}
