package model

import (
	"fmt"
	"math/bits"
)

const (
	// A, B and C begin with the seats. D and E are other bridges.
	maxHosts = 5
	maxTerm  = 4
	perTerm  = 8
)

// An entry is named by its term and its place in that term. It also stands for the log that ends there,
// so comparing entries is Raft's comparison of logs. Zero is the empty log.
type entry uint8

const first = entry(perTerm)

func (e entry) term() uint8    { return uint8(e / perTerm) }
func (e entry) String() string { return fmt.Sprintf("%d.%d", e.term(), uint8(e%perTerm)) }

// A kind is post, or else vacate or fill plus a host.
type kind uint8

const (
	post   kind = 1
	vacate kind = 8
	fill   kind = 16
)

func (k kind) host() int { return int(k % vacate) }

// A set has a bit for each host.
type set uint8

const founders set = 0b111

func only(h int) set         { return 1 << h }
func (s set) has(h int) bool { return s&only(h) != 0 }
func (s set) size() int      { return bits.OnesCount8(uint8(s)) }

type phase uint8

const (
	seatless phase = iota
	calling
	belowFloor
	cleared
)

type role uint8

const (
	follower role = iota
	candidate
	leader
)

// disk outlasts a restart, and goes back in a rollback.
type disk struct {
	term  uint8
	voted bool
	last  entry
	// record is the newest change of seats that the host knows to be committed.
	record entry
	mark   entry
}

// office is what a candidate or a leader counts.
type office struct {
	role   role
	votes  set
	match  [maxHosts]entry
	commit entry
}

// roll is what the answers to a roll call have said.
type roll struct {
	answered set
	// invited hosts are named by a fill that is logged, and not known to be committed.
	invited      set
	metUncleared bool
	// cold is set in a cold start's second round.
	cold    bool
	floor   entry
	topTerm uint8
}

type host struct {
	disk
	office
	roll
	phase phase

	// The rest is the checker's. overwritten is a tail that an old copy of the disk may still have.
	overwritten entry
	// behind is set from a rollback until the host is cleared.
	behind bool
}

// A state's fields are all one byte wide, so that it has no padding and can be hashed as it lies.
type state struct {
	hosts [maxHosts]host
	// base is the entry before each term's first.
	base  [maxTerm + 1]entry
	kinds [(maxTerm + 1) * perTerm]kind

	// acked is the newest entry that a sender was told is saved, and marked the newest that every outsider has stored.
	acked, marked entry
	// published is the newest seat record.
	published entry

	posts, changes, copies, restarts, rollbacks uint8
}

func (s *state) parent(e entry) entry {
	if e%perTerm == 0 {
		return s.base[e.term()]
	}
	return e - 1
}

func (s *state) holds(log, e entry) bool {
	for log > e {
		log = s.parent(log)
	}
	return log == e
}

func (s *state) lastChange(log entry) entry {
	for log != 0 && s.kinds[log] < vacate {
		log = s.parent(log)
	}
	return log
}

func (s *state) changeBefore(record entry) entry { return s.lastChange(s.parent(record)) }

func (s *state) holders(record entry) set {
	switch k := s.kinds[record]; {
	case record == 0:
		return founders
	case k >= fill:
		return s.holders(s.changeBefore(record)) | only(k.host())
	default:
		return s.holders(s.changeBefore(record)) &^ only(k.host())
	}
}

// pending returns the hosts that a host's log vacates and fills beyond its record.
func (s *state) pending(h *host) (vacated, filled set) {
	for e := s.lastChange(h.last); e > h.record; e = s.changeBefore(e) {
		if k := s.kinds[e]; k >= fill {
			filled |= only(k.host())
		} else {
			vacated |= only(k.host())
		}
	}
	return vacated, filled
}
