package serving

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Local is all that a server knows of the seats and the disk beside it. Any part may be left out.
type Local struct {
	Seats Seats
	Maps  MapStore
	Bans  BanStore
	Marks Marks
	Fleet Fleet
}

func (l Local) filled() Local {
	none := seatless{}
	return Local{cmp.Or[Seats](l.Seats, none), cmp.Or[MapStore](l.Maps, none), cmp.Or[BanStore](l.Bans, none), cmp.Or[Marks](l.Marks, none), cmp.Or[Fleet](l.Fleet, none)}
}

// Fleet is what a gateway has in place of seats: its way to the other gateways.
type Fleet interface {
	// Tell is called under the hub's lock.
	Tell(partner string, message wire.Message)
	// HearCards and HearHolders take a bridge's word.
	HearCards(cards []*wire.Gateway)
	HearHolders(bridge string, holders *wire.Holders)
	// GreetOther serves a link that is no peer's.
	GreetOther(l *link.Link, hello *wire.Hello, m *netmap.Map)
}

// Seats are those that the server's own bridge holds.
type Seats interface {
	// Leader is "" unless a seat knows its shard's.
	Leader(shard uint32) string
	Page(channel string, epoch uint32, after, through uint64) (chain.Run, *wire.Problem)
	// Announce puts a ban or a dropped key ahead of every later entry of a log.
	Announce(news wire.Message)
	// SetMap is called while Maps.Adopting is locked, and Tick under the hub's lock.
	SetMap(m *netmap.Map)
	Tick(now time.Duration)
	// HearVitals takes nil for a bridge that has been retired.
	HearVitals(from *netmap.Bridge, vitals *wire.Vitals)
	// Greet serves a link that is no peer's. isBridge is whether m lists its key.
	Greet(l *link.Link, hello *wire.Hello, m *netmap.Map, isBridge bool)
}

// MapStore keeps the map over a restart.
type MapStore interface {
	// StoreMap comes before the server acts on a map, and returns that with the seats' real holders. Adopted comes after.
	StoreMap(m *netmap.Map) (*netmap.Map, error)
	Adopted(m *netmap.Map)
	// AwaitsLostMap reports whether the stored data has run under a map that is missing now.
	AwaitsLostMap() bool
}

// BanStore keeps the bans over a restart.
type BanStore interface {
	StoreBans(bans []*wire.Ban) (stored bool)
}

// Marks remembers how far each shard has come, and hears the signs that one has gone back.
// All but NoteLostCursor are called under the hub's lock.
type Marks interface {
	NoteWord(now time.Duration, from string, word *wire.Fresh)
	NoteGaps(from string, news *wire.Summaries)
	// NoteUndone says that a home lacks what it has fed, and NoteLostCursor what a peer claims to have had.
	NoteUndone(channel string)
	NoteLostCursor(shard uint32, channel string)
}

// seatless is each part of an empty Local.
type seatless struct{}

var errSeatless = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "this server holds no seat, and serves only peers")

func (seatless) Page(string, uint32, uint64, uint64) (chain.Run, *wire.Problem) {
	return chain.Run{}, errSeatless
}

func (seatless) Leader(uint32) string                                     { return "" }
func (seatless) Announce(wire.Message)                                    {}
func (seatless) SetMap(*netmap.Map)                                       {}
func (seatless) Tick(time.Duration)                                       {}
func (seatless) HearVitals(*netmap.Bridge, *wire.Vitals)                  {}
func (seatless) Greet(l *link.Link, _ *wire.Hello, _ *netmap.Map, _ bool) { l.Refuse(errSeatless) }
func (seatless) StoreMap(m *netmap.Map) (*netmap.Map, error)              { return m, nil }
func (seatless) Adopted(*netmap.Map)                                      {}
func (seatless) AwaitsLostMap() bool                                      { return false }
func (seatless) StoreBans([]*wire.Ban) bool                               { return false }
func (seatless) NoteWord(time.Duration, string, *wire.Fresh)              {}
func (seatless) NoteGaps(string, *wire.Summaries)                         {}
func (seatless) Tell(string, wire.Message)                                {}
func (seatless) HearCards([]*wire.Gateway)                                {}
func (seatless) HearHolders(string, *wire.Holders)                        {}
func (seatless) GreetOther(l *link.Link, _ *wire.Hello, _ *netmap.Map)    { l.Refuse(errSeatless) }
func (seatless) NoteUndone(string)                                        {}
func (seatless) NoteLostCursor(uint32, string)                            {}
