package stranded

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/shardline/shardline/internal/proto/chain"
)

// A file is a row of entries:
//
//	the body's length (4) | its checksum (4) | body | the body's checksum (4)
//	body: standing (1) | Entry (44) | the channel's length (1) | channel | record
//
// After damage, a reader searches for the next entry. The checksums begin with the file's name, which is random,
// so no user's text can pass for one.

const lengthBytes, sumBytes = 4, 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type heading struct {
	Standing     Standing
	Entry        Entry
	ChannelBytes byte
}

// codec is the checksum of a file's name.
type codec uint32

func codecOf(name string) codec { return codec(crc32.Checksum([]byte(name), castagnoli)) }

func (c codec) appendSummed(dst, part []byte) []byte {
	return binary.BigEndian.AppendUint32(append(dst, part...), crc32.Update(uint32(c), castagnoli, part))
}

// cutSummed returns the first bytes of data if their checksum follows, and otherwise nil.
func (c codec) cutSummed(data []byte, size uint64) (part, rest []byte) {
	if uint64(len(data)) < size+sumBytes || binary.BigEndian.Uint32(data[size:]) != crc32.Update(uint32(c), castagnoli, data[:size]) {
		return nil, nil
	}
	return data[:size], data[size+sumBytes:]
}

func (c codec) encode(posts []Post) (data []byte) {
	for _, post := range posts {
		body, _ := binary.Append(nil, binary.BigEndian, heading{post.Standing, post.Entry, byte(len(post.Channel))})
		body = append(append(body, post.Channel...), post.Record...)
		data = c.appendSummed(c.appendSummed(data, binary.BigEndian.AppendUint32(nil, uint32(len(body)))), body)
	}
	return data
}

// decode returns the sound entries, which share the data's memory.
func (c codec) decode(data []byte) (posts []Post, damagedBytes int) {
	for len(data) > 0 {
		if post, rest, ok := c.next(data); ok {
			posts, data = append(posts, post), rest
		} else {
			damagedBytes, data = damagedBytes+1, data[1:]
		}
	}
	return posts, damagedBytes
}

func (c codec) next(data []byte) (_ Post, rest []byte, ok bool) {
	length, rest := c.cutSummed(data, lengthBytes)
	if length == nil {
		return Post{}, nil, false
	}
	body, rest := c.cutSummed(rest, uint64(binary.BigEndian.Uint32(length)))
	var h heading
	channelAt, err := binary.Decode(body, binary.BigEndian, &h)
	recordAt := channelAt + int(h.ChannelBytes)
	if err != nil || len(body) < recordAt {
		return Post{}, nil, false
	}
	record, err := chain.NextRecord(body[recordAt:])
	return Post{Channel: string(body[channelAt:recordAt]), Record: record, Standing: h.Standing, Entry: h.Entry}, rest, err == nil
}
