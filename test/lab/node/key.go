package node

import (
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/lab/record"
)

const (
	keyBase      = 36
	absenteeSign = "~"
)

// backlogClock stands for the clock in the key of a backlog message.
const backlogClock = -1

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Key is what the lab writes in a send key, so that a subscriber can check and time a message
// without knowing the trace.
type Key struct {
	// Post numbers the send in the trace. For a backlog message it is the seq that it must get.
	Post int
	// Clock is when the 5 s promise starts, as far as the sender knows at this attempt.
	Clock    int64
	Checksum uint32
	// Absentee is set if the trace ever takes the sender away.
	Absentee bool
}

func keyFor(post int, clock int64, payload []byte) Key {
	return Key{Post: post, Clock: clock, Checksum: crc32.Checksum(payload, castagnoli)}
}

// BacklogKey returns the key of the backlog message that must get the given seq.
func BacklogKey(seq uint64, payload []byte) Key { return keyFor(int(seq), backlogClock, payload) }

// IsBacklog reports whether the message was posted before the clock started.
func (k Key) IsBacklog() bool { return k.Clock == backlogClock }

func (k Key) String() string {
	text := strconv.FormatInt(int64(k.Post), keyBase) + "." + strconv.FormatInt(k.Clock, keyBase) + "." +
		strconv.FormatUint(uint64(k.Checksum), keyBase)
	if k.Absentee {
		return text + absenteeSign
	}
	return text
}

// ParseKey is the inverse of String.
func ParseKey(text string) (key Key, ok bool) {
	text, absentee := strings.CutSuffix(text, absenteeSign)
	postText, rest, _ := strings.Cut(text, ".")
	clockText, checksumText, _ := strings.Cut(rest, ".")
	post, postErr := strconv.ParseInt(postText, keyBase, 0)
	clock, clockErr := strconv.ParseInt(clockText, keyBase, 64)
	checksum, checksumErr := strconv.ParseUint(checksumText, keyBase, 32)
	return Key{int(post), clock, uint32(checksum), absentee}, postErr == nil && clockErr == nil && checksumErr == nil
}

// recorder writes one channel's messages to a tape.
type recorder struct {
	tape    *record.Tape
	lastSeq uint64
	lastID  shardline.ID
}

// add checks what can be checked of a message alone, and returns its key.
func (r *recorder) add(message *shardline.Message) Key {
	key, parsed := ParseKey(message.Key)
	if !parsed || key.Checksum != crc32.Checksum(message.Payload, castagnoli) ||
		message.Seq > r.lastSeq && message.ID.Compare(r.lastID) <= 0 {
		r.tape.Garbled++
	}
	var mark record.Mark
	if !key.IsBacklog() || uint64(key.Post) != message.Seq {
		mark = record.MarkOf(message.ID, message.User, message.Key)
	}
	r.tape.Add(message.Seq, mark)
	r.lastSeq, r.lastID = message.Seq, message.ID
	return key
}
