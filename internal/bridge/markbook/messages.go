package markbook

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/shardline/shardline/internal/proto/chain"
)

// The messages follow all the times in a file. Each record has the length of a channel's name, an ID and that name.
const messageHeadBytes = 1 + len(chain.ID{})

// Message is one that a shard has saved. Hosts that go back with their clocks use times again, but not with the same messages.
type Message struct {
	Channel string
	ID      chain.ID
}

// After orders messages by epoch first.
func (m Message) After(other Message) bool {
	return Time{m.ID.Epoch(), m.ID.Stamp()}.After(Time{other.ID.Epoch(), other.ID.Stamp()})
}

// NoteMessage keeps a message if it is the shard's latest. It never waits for the disk.
func (b *Book) NoteMessage(shard uint32, saved Message) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if saved.After(b.messages[shard]) && chain.CheckChannel(saved.Channel) == nil {
		b.messages[shard] = saved
		b.noteChange()
	}
}

// MessageOf returns a shard's latest message, or zero.
func (b *Book) MessageOf(shard uint32) Message {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.messages[shard]
}

func (b *Book) appendMessages(content []byte) []byte {
	for shard := range uint32(len(b.messages)) {
		saved, start := b.MessageOf(shard), len(content)
		content = append(append(append(content, byte(len(saved.Channel))), saved.ID[:]...), saved.Channel...)
		content = binary.BigEndian.AppendUint32(content, checksum(content[start:], b.network, shard))
	}
	return content
}

// takeMessages notes those of a file, up to the first record that is not intact.
func (b *Book) takeMessages(content []byte) {
	offset := len(b.messages) * (recordBytes + timeRecordBytes)
	for shard := uint32(0); shard < uint32(len(b.messages)) && offset < len(content); shard++ {
		record := intact(content, offset, messageHeadBytes+int(content[offset]), b.network, shard)
		if record == nil {
			return
		}
		b.NoteMessage(shard, Message{Channel: string(record[messageHeadBytes:]), ID: chain.IDFromBytes(record[1:messageHeadBytes])})
		offset += len(record) + crc32.Size
	}
}
