// Package keyed defines a channel's state: the latest value for each name, user and message.
//
// Writes are records of a log beside the channel's, whose name is wire.StateLog. docs/state.md describes the design.
package keyed

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Limits on entries.
const (
	MaxValueBytes = 4 << 10
	// A user can have MaxEntries in a channel, and MaxEntriesAbout more for each message. So can the channel itself.
	MaxEntries      = 2000
	MaxEntriesAbout = 32
	// KeyLife is how long a write's send key is known at least.
	KeyLife = 30 * 24 * time.Hour
)

// ErrValueTooLarge reports a value over MaxValueBytes.
var ErrValueTooLarge = errors.New("the value is over the limit of 4 KiB")

var errGarbled = errors.New("the write to the channel's state is garbled")

// Write sets or clears one entry.
type Write struct {
	// About is the message to which the entry belongs, or zero.
	About chain.ID
	Name  string
	// Shared makes it the channel's entry, and not the user's.
	Shared bool
	Clears bool
	Value  []byte
}

// Check reports a write that is past a limit.
func (w Write) Check() error {
	switch {
	case len(w.Value) > MaxValueBytes:
		return ErrValueTooLarge
	case strings.Contains(w.Name, "\x00"):
		return errors.New("the entry's name has a NUL character")
	case !w.About.IsZero() && w.About.Seq() == 0:
		return errors.New("no message has the ID " + w.About.String())
	}
	return chain.CheckName("entry's name", w.Name)
}

// A record keeps its send key when it loses its payload. So the key says which entry it wrote, and a seat
// that only ever gets the erased record still knows which earlier value that replaced:
//
//	"u", or "s" if shared | the message's ID as text, if any | hash of the name (16) | hash of the caller's key (16)
//
// The payload is: 1 if it clears, or else 0 | the name's length (1) | name | value.
const (
	hashChars = 16
	idChars   = 26
)

func hash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return base64.RawURLEncoding.EncodeToString(sum[:hashChars*3/4])
}

// HashName returns what stands for an entry's name in a send key.
func HashName(name string) string { return hash(name) }

// Content returns what is sent for a write that has passed Check.
func (w Write) Content(channel, sendKey string) *wire.Content {
	clears := byte(0)
	if w.Clears {
		clears = 1
	}
	payload := append(append([]byte{clears, byte(len(w.Name))}, w.Name...), w.Value...)
	return &wire.Content{Kind: wire.Kind_KIND_STATE, Channel: channel, Key: StoredKey(w.Shared, w.About, hash(w.Name), hash(sendKey)), Payload: payload}
}

// StoredKey returns the send key of a write's record.
func StoredKey(shared bool, about chain.ID, nameHash, keyHash string) string {
	key := "u"
	if shared {
		key = "s"
	}
	if !about.IsZero() {
		key += about.String()
	}
	return key + nameHash + keyHash
}

// IsHash reports whether a text has the form of a name's or a key's hash.
func IsHash(text string) bool {
	sum, err := base64.RawURLEncoding.DecodeString(text)
	return err == nil && len(text) == hashChars && len(sum) == hashChars*3/4
}

// WithKeyHash gives a write's send key the hash that an export shows of its caller's key. Any other text leaves it as it is.
func WithKeyHash(key, exported string) string {
	if !IsHash(exported) {
		return key
	}
	return key[:len(key)-hashChars] + exported
}

// Parse undoes Content. The value shares the payload's memory.
func Parse(key string, payload []byte) (Write, error) {
	slot, ok := SlotOf("someone", key)
	if !ok || len(payload) < 2 || payload[0] > 1 || len(payload) < 2+int(payload[1]) {
		return Write{}, errGarbled
	}
	valueAt := 2 + int(payload[1])
	w := Write{About: slot.About, Name: string(payload[2:valueAt]), Shared: slot.Owner == "", Clears: payload[0] == 1, Value: payload[valueAt:]}
	if hash(w.Name) != slot.NameHash || w.Clears && len(w.Value) > 0 {
		return Write{}, cmp.Or(w.Check(), errGarbled)
	}
	return w, w.Check()
}

// Slot names an entry of one channel, as far as a send key does.
type Slot struct {
	About chain.ID
	// Owner is a user, or empty for the channel.
	Owner    string
	NameHash string
}

// SlotOf returns the entry that a user writes under a send key. It fails for a key of another form.
func SlotOf(user, key string) (slot Slot, ok bool) {
	hashesAt := len(key) - 2*hashChars
	if hashesAt != 1 && hashesAt != 1+idChars || key[0] != 'u' && key[0] != 's' {
		return slot, false
	}
	if slot.NameHash = key[hashesAt:][:hashChars]; key[0] == 'u' {
		slot.Owner = user
	}
	if hashesAt == 1 {
		return slot, true
	}
	err := slot.About.UnmarshalText([]byte(key[1:hashesAt]))
	return slot, err == nil && slot.About.Seq() > 0
}

// SlotOfRecord is SlotOf for a record, which may be nil or of another kind.
func SlotOfRecord(record chain.Record) (Slot, bool) {
	if record == nil || record.Kind() != wire.Kind_KIND_STATE {
		return Slot{}, false
	}
	return SlotOf(string(record.User()), string(record.Key()))
}

// NamesExpired reports whether a write names its message by an ID that has expired. A recovered message can have a later one.
func NamesExpired(log string, write chain.Record, cutoff expiry.Cutoff) bool {
	slot, isWrite := SlotOfRecord(write)
	return isWrite && !slot.About.IsZero() && slot.About.Stamp() < cutoff.In(wire.ChannelOf(log))
}

// WithAbout returns a write's record as if it had named a message by another ID.
func WithAbout(record chain.Record, about chain.ID) chain.Record {
	key := string(record.Key())
	return record.WithKey(key[:1] + about.String() + key[len(key)-2*hashChars:])
}

// KeyHash returns what a write's record keeps of its caller's send key.
func KeyHash(record chain.Record) string {
	key := record.Key()
	return string(key[max(len(key)-hashChars, 0):])
}

// Same reports whether two slots are one. A force can change a message's ID, but for its stamp.
func (s Slot) Same(other Slot) bool {
	return s.About.Stamp() == other.About.Stamp() && s.Owner == other.Owner && s.NameHash == other.NameHash
}

// Limit returns how many entries the slot's owner can have about the same message, or about none.
func (s Slot) Limit() int {
	if s.About.IsZero() {
		return MaxEntries
	}
	return MaxEntriesAbout
}

// IsShared reports whether a record wrote one of the channel's own entries, which the erasure of its user leaves alone.
func IsShared(record chain.Record) bool {
	return record.Kind() == wire.Kind_KIND_STATE && strings.HasPrefix(string(record.Key()), "s")
}

// IsClearing reports whether a record that has its payload cleared an entry.
func IsClearing(record chain.Record) bool {
	return record.Kind() == wire.Kind_KIND_STATE && Clears(record.Payload())
}

// Clears reports whether a write's payload clears its entry.
func Clears(payload []byte) bool { return len(payload) > 0 && payload[0] == 1 }

// ValueOf returns the value in a record that has passed Parse.
func ValueOf(record chain.Record) []byte {
	payload := record.Payload()
	return payload[2+int(payload[1]):]
}

// KeyCutoffIn returns the stamp before which a log's send keys are free. Those of a state log go by its horizon.
func KeyCutoffIn(log string, cutoff expiry.Cutoff, horizon chain.Stamp) chain.Stamp {
	if wire.IsStateLog(log) {
		return horizon
	}
	return cutoff.In(log)
}

// SendsShared is IsShared for a send.
func SendsShared(send *wire.Content) bool {
	return send.Kind == wire.Kind_KIND_STATE && strings.HasPrefix(send.Key, "s")
}
