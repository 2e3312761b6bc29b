package statefeed

import (
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/shardline/shardline/internal/proto/chain"
)

// cursorKind says what a bridge knows of a cursor.
type cursorKind int

const (
	// foreign is any that the bridge has not just given out. It may be of another history.
	foreign cursorKind = iota
	// behind had more changes after it at the home.
	behind
	// amidWindow ended an answer that had no room for the rest of a window.
	amidWindow
	// latest had none after it.
	latest
)

// given remembers the cursors of the last windowTime's answers.
type given struct {
	cursors *lru.Cache[givenCursor, givenAs]
}

type givenCursor struct {
	channel string
	era     uint64
	cursor  chain.ID
}

type givenAs struct {
	kind cursorKind
	at   time.Time
}

func newGiven(reads int) given {
	// Each is needed for only a round trip, and a crowd's are mostly equal.
	const perRead = 4
	// New fails only for a size below 1.
	cursors, _ := lru.New[givenCursor, givenAs](perRead * reads)
	return given{cursors}
}

func (g given) note(of subject, cursor []byte, kind cursorKind) {
	g.cursors.Add(givenCursor{strings.Clone(of.channel), of.era, chain.IDFromBytes(cursor)}, givenAs{kind, time.Now()})
}

func (g given) kindOf(of subject, cursor chain.ID) cursorKind {
	if as, found := g.cursors.Peek(givenCursor{of.channel, of.era, cursor}); found && time.Since(as.at) <= windowTime {
		return as.kind
	}
	return foreign
}
