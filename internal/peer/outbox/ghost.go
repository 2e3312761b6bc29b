package outbox

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// ghostTime is how long sends that were given up are remembered.
const ghostTime = time.Minute

// ghost is a lane's sends that were given up together while they could still be saved. What follows them is
// saved only behind the last, or once their attempts have lapsed.
//
// A repeat of the first need not wait. If it is saved, the first's own attempts find their key used, and
// the others' can only be saved behind the first's salt, which the repeat does not have.
type ghost struct {
	// Later sends go behind last. They themselves went behind before.
	last, before *wire.Behind
	// keys are theirs, in order, from the first that no repeat has settled.
	keys     []string
	forgetAt time.Duration
}

func (g ghost) firstIs(send *wire.Content) bool { return len(g.keys) > 0 && g.keys[0] == send.Key }

type ghosts map[LaneKey]ghost

// ahead returns what a send that is first in its lane may only be saved behind.
func (all ghosts) ahead(now time.Duration, send *wire.Content) *wire.Behind {
	switch g := all[LaneKeyOf(send)]; {
	case now >= g.forgetAt:
		return nil
	case g.firstIs(send):
		return g.before
	default:
		return g.last
	}
}

// outlives reports whether a send with the same key was given up, and can still be saved at a time of the home's.
func (all ghosts) outlives(send *wire.Content, timeMs int64) bool {
	g := all[LaneKeyOf(send)]
	// The keys of those that were given up before these are not kept.
	return g.before != nil && g.before.LapsesMs >= timeMs || slices.Contains(g.keys, send.Key) && g.last.LapsesMs >= timeMs
}

// add remembers a lane's sends, up to the last that has an attempt open.
func (all ghosts) add(now time.Duration, l *lane) {
	maps.DeleteFunc(all, func(_ LaneKey, g ghost) bool { return now >= g.forgetAt })
	before := all[l.LaneKey].last
	lapsesMs := before.GetLapsesMs()
	var keys []string
	for _, send := range l.queue {
		if keys = append(keys, send.Content.Key); len(send.open) == 0 {
			continue
		}
		for _, made := range send.open {
			lapsesMs = max(lapsesMs, made.expiresMs)
		}
		last := &wire.Behind{Key: send.Content.Key, Salt: send.Content.Salt, LapsesMs: lapsesMs}
		all[l.LaneKey] = ghost{last, before, keys, now + ghostTime}
	}
}

// noteSaved takes the word that a send's key names a message.
func (all ghosts) noteSaved(send *wire.Content) {
	g := all[LaneKeyOf(send)]
	if !g.firstIs(send) {
		return
	}
	if g.keys = g.keys[1:]; len(g.keys) == 0 {
		g.last = g.before
	}
	all[LaneKeyOf(send)] = g
}
