package chain

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"maps"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A salt is a stem, which the device derives from its secret and the send, and then the tick of network time at
// which the send was attempted. So the device can prove again what an erased record held, and nobody else can guess it.
//
// The stem alone would do for that, but Behind needs a salt that no other send has: one behind a repeat would
// overtake those before it, and one behind a refused send would be saved with that one's repeat.
const (
	// StemBytes is the length of the stem.
	StemBytes  = 12
	saltTickMs = 64
	// A message is stamped within nearTicks of its salt's tick, since a sender renews a salt that has waited.
	nearTicks = 45_000 / saltTickMs
	keptTicks = 15_000 / saltTickMs
)

// Salts makes one device's salts.
type Salts struct {
	secret []byte
	// used has the recent salts, each with a later tick that is worth trying in its place.
	used    map[saltParts]int64
	sweptAt int64
}

// saltParts has the user, since each user's send keys are its own. The stem leaves it out, as in the salts that are saved.
type saltParts struct {
	user string
	stem [StemBytes]byte
	tick int64
}

// NewSalts returns the salts of the device with a key.
func NewSalts(device ed25519.PrivateKey) *Salts {
	return &Salts{secret: append([]byte("shardline salt\x00"), device.Seed()...), used: map[saltParts]int64{}}
}

// For returns a new salt for a send.
func (s *Salts) For(send *wire.Content, networkMs int64) []byte {
	hash := sha256.New()
	for _, part := range [][]byte{s.secret, {byte(len(send.Channel))}, []byte(send.Channel), {byte(len(send.Key))}, []byte(send.Key), send.Payload} {
		hash.Write(part)
	}
	stem, now := [StemBytes]byte(hash.Sum(nil)), networkMs/saltTickMs
	if now-s.sweptAt > keptTicks || now < s.sweptAt-keptTicks {
		// The rest stay, since network time can go back a little.
		maps.DeleteFunc(s.used, func(old saltParts, _ int64) bool { return old.tick < now-keptTicks })
		s.sweptAt = now
	}
	tick := now
	at := func(tick int64) saltParts { return saltParts{send.User, stem, tick} }
	for s.used[at(tick)] != 0 {
		tick = s.used[at(tick)]
	}
	s.used[at(now)], s.used[at(tick)] = tick+1, tick+1
	return binary.BigEndian.AppendUint32(stem[:], uint32(tick))
}

// Held reports whether an erased record provably held a payload, by a salt of its own or with the same stem.
func (r Record) Held(salt, payload []byte) bool {
	if len(salt) != SaltBytes {
		return false
	}
	for tried := range Redated([SaltBytes]byte(salt), r.FirstID().Stamp()) {
		if r.HasSalt(tried[:]) {
			return sha256.Sum256(append(tried[:], payload...)) == [sha256.Size]byte(r[r.saltOffset():])
		}
	}
	return false
}

// Redated yields a salt, and then each with the same stem that a message with a stamp can have.
func Redated(salt [SaltBytes]byte, stamp Stamp) iter.Seq[[SaltBytes]byte] {
	return func(yield func([SaltBytes]byte) bool) {
		tried, saved := salt, stamp.UnixMilli()/saltTickMs
		for tick := saved + nearTicks; yield(tried) && tick >= saved-nearTicks; tick-- {
			binary.BigEndian.PutUint32(tried[StemBytes:], uint32(tick))
		}
	}
}
