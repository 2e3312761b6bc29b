// Package bans is the set of revocations that every bridge holds. It only grows, apart from bans that
// end, so bridges agree by fetching what they lack from each other, in any order. It does no IO.
package bans

import (
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	buckets = 256
	// FrameBans is about as many as one frame takes. It ends an answer, with the bucket that passes it.
	FrameBans = 1000
)

// Set is a bridge's bans. The zero value is empty.
type Set struct {
	buckets [buckets]ordered.Map[uint64, *wire.Ban]
	digests [buckets]uint64
	// byUser has a []*wire.Ban for each name.
	byUser  sync.Map
	trusted atomic.Pointer[[]identity.Key]
	// firstEndsMs has the earliest end among each bucket's bans, or 0.
	firstEndsMs [buckets]int64
	// shelved have ended, and so neither count nor are passed on. They are kept since the network's time can go back.
	shelved ordered.Map[uint64, *wire.Ban]
	// shelvedUntilMs is when the last of those ended.
	shelvedUntilMs int64
}

// id is the same for one revocation, whichever bridge took it.
func id(ban *wire.Ban) uint64 {
	text := append(append([]byte{byte(len(ban.User))}, ban.User...), ban.Channel...)
	text = append(strconv.AppendBool(strconv.AppendBool(text, ban.AnyClock), ban.Exact), ban.Issuer...)
	if ban.Prefix {
		text = append(text, "prefix"...)
	}
	return xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(text, uint64(ban.ThroughMs)), uint64(ban.UntilMs)))
}

// Add keeps the bans that are new and have not ended, and returns them. If the time has gone back, shelved ones are among them.
func (s *Set) Add(bans []*wire.Ban, networkMs int64) (added []*wire.Ban) {
	if networkMs < s.shelvedUntilMs {
		bans = slices.Concat(s.shelved.Values(), bans)
		s.shelved, s.shelvedUntilMs = ordered.Map[uint64, *wire.Ban]{}, 0
	}
	for _, ban := range bans {
		if id := id(ban); access.Ended(ban, networkMs) {
			s.shelve(ban)
		} else if s.buckets[id%buckets].Get(id) == nil {
			s.buckets[id%buckets].Put(id, ban)
			s.digests[id%buckets] ^= id
			s.noteEnd(id%buckets, ban)
			s.byUser.Store(ban.User, append(slices.Clip(s.EverOf(ban.User)), ban))
			added = append(added, ban)
		}
	}
	return added
}

// Trust says whose pending bans count. The set keeps the others too, so that bridges with different maps agree on it.
func (s *Set) Trust(issuers []identity.Key) { s.trusted.Store(&issuers) }

// Lapsed reports whether a ban is pending, and its issuer is not trusted.
func (s *Set) Lapsed(ban *wire.Ban) bool {
	trusted := s.trusted.Load()
	return trusted != nil && !access.Counts(ban, *trusted)
}

// Of returns a user's bans that count, in a list that never changes. It may be called beside the other methods.
func (s *Set) Of(user string) []*wire.Ban {
	bans := s.EverOf(user)
	if slices.ContainsFunc(bans, s.Lapsed) {
		return slices.DeleteFunc(slices.Clone(bans), s.Lapsed)
	}
	return bans
}

// EverOf is Of with the lapsed bans too.
func (s *Set) EverOf(user string) []*wire.Ban {
	stored, _ := s.byUser.Load(user)
	bans, _ := stored.([]*wire.Ban)
	return bans
}

func (s *Set) noteEnd(bucket uint64, ban *wire.Ban) {
	if first := &s.firstEndsMs[bucket]; ban.UntilMs != 0 && (*first == 0 || ban.UntilMs < *first) {
		*first = ban.UntilMs
	}
}

// Sweep shelves the bans that have ended.
func (s *Set) Sweep(networkMs int64) {
	for bucket, firstEndMs := range &s.firstEndsMs {
		if firstEndMs != 0 && firstEndMs <= networkMs {
			s.sweep(uint64(bucket), networkMs)
		}
	}
}

func (s *Set) sweep(bucket uint64, networkMs int64) {
	s.firstEndsMs[bucket] = 0
	for ban := range s.buckets[bucket].All {
		if !access.Ended(ban, networkMs) {
			s.noteEnd(bucket, ban)
			continue
		}
		s.buckets[bucket].Delete(id(ban))
		s.digests[bucket] ^= id(ban)
		s.shelve(ban)
		if left := slices.DeleteFunc(slices.Clone(s.EverOf(ban.User)), func(other *wire.Ban) bool { return other == ban }); len(left) > 0 {
			s.byUser.Store(ban.User, left)
		} else {
			s.byUser.Delete(ban.User)
		}
	}
}

func (s *Set) shelve(ban *wire.Ban) {
	s.shelved.Put(id(ban), ban)
	s.shelvedUntilMs = max(s.shelvedUntilMs, ban.UntilMs)
}

// Forget drops for good the shelved bans that had ended by a time.
func (s *Set) Forget(endedByMs int64) {
	for ban := range s.shelved.All {
		if access.Ended(ban, endedByMs) {
			s.shelved.Delete(id(ban))
		}
	}
}

// All returns every ban, the shelved ones too.
func (s *Set) All() []*wire.Ban {
	return append(s.Lacking(make([]uint64, buckets)), s.shelved.Values()...)
}

// Digest is the same for equal sets, and 0 for an empty one.
func (s *Set) Digest() (digest uint64) {
	for _, part := range s.digests {
		digest ^= part
	}
	return digest
}

// Buckets returns the digests of the set's parts.
func (s *Set) Buckets() []uint64 { return slices.Clone(s.digests[:]) }

// Lacking returns all the bans that a set with those Buckets may lack.
func (s *Set) Lacking(theirs []uint64) (bans []*wire.Ban) {
	for i := range min(len(theirs), buckets) {
		if theirs[i] != s.digests[i] {
			bans = append(bans, s.buckets[i].Values()...)
		}
	}
	return bans
}

// Query asks another bridge for its bans. It takes the answer to the last query, or nil at first.
func (s *Set) Query(last *wire.BanAnswer) *wire.BanQuery {
	query := &wire.BanQuery{Digest: s.Digest()}
	if last != nil {
		query.Buckets, query.From = s.Buckets(), last.Next
	}
	return query
}

// Answer gives the bans of the buckets in which the asker differs.
func (s *Set) Answer(query *wire.BanQuery) *wire.BanAnswer {
	answer := &wire.BanAnswer{Id: query.Id, Whole: query.Digest == s.Digest()}
	if answer.Whole || len(query.Buckets) != buckets {
		return answer
	}
	for answer.Next = query.From; answer.Next < buckets && len(answer.Bans) < FrameBans; answer.Next++ {
		if query.Buckets[answer.Next] != s.digests[answer.Next] {
			answer.Bans = append(answer.Bans, s.buckets[answer.Next].Values()...)
		}
	}
	answer.Whole = answer.Next >= buckets
	return answer
}
