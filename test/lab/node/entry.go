package node

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/site"
)

type dialFunc = func(context.Context, string) (net.Conn, error)

// entry follows a session until a bridge has welcomed it, through the peer's dialler and its log.
type entry struct {
	site *site.Site

	mu sync.Mutex
	// dials are those of servers, in order.
	dials []dial
	// server is the one that welcomed it.
	server   int
	welcomed time.Time
}

type dial struct {
	server           int
	began, connected time.Time
}

func (e *entry) dialler(next dialFunc) dialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		place := e.noteDial(address)
		conn, err := next(ctx, address)
		if place >= 0 && err == nil {
			e.mu.Lock()
			defer e.mu.Unlock()
			e.dials[place].connected = time.Now()
		}
		return conn, err
	}
}

// noteDial returns the dial's place, or -1 if it is no part of the entry.
func (e *entry) noteDial(address string) int {
	e.mu.Lock()
	defer e.mu.Unlock()
	target, err := netip.ParseAddrPort(address)
	if err != nil || !e.welcomed.IsZero() {
		return -1
	}
	node := e.site.NodeAt(target)
	if !node.Bridge {
		return -1
	}
	e.dials = append(e.dials, dial{server: node.Number, began: time.Now()})
	return len(e.dials) - 1
}

// noteWelcome takes a server's name, which ends in its number.
func (e *entry) noteWelcome(name string, at time.Time) {
	server, err := strconv.Atoi(name[strings.LastIndex(name, "-")+1:])
	e.mu.Lock()
	defer e.mu.Unlock()
	if err == nil && e.welcomed.IsZero() {
		e.server, e.welcomed = server, at
	}
}

// split divides the time from began until done. It reports false if the peer had not got through to a bridge by then.
func (e *entry) split(began, subscribed, done time.Time) (wait record.Wait, server int, ok bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	var won dial
	for _, d := range e.dials {
		if d.server == e.server && !d.connected.IsZero() && !d.connected.After(e.welcomed) {
			won = d
		}
	}
	if won.began.IsZero() || won.connected.After(done) {
		return wait, 0, false
	}
	passed, whole := int64(0), done.Sub(began)
	for stage, end := range [...]time.Time{record.Opening: e.dials[0].began, record.Retrying: won.began, record.Connecting: won.connected,
		record.AtDoor: e.welcomed, record.Subscribing: subscribed, record.Fetching: done} {
		wait.Stages[stage] = max(min(end.Sub(began), whole).Milliseconds()-passed, 0)
		passed += wait.Stages[stage]
	}
	wait.Dials = int64(len(e.dials))
	return wait, e.server, true
}

// entryLog hears of the welcome, which a peer tells in no other way until it has a subscription.
type entryLog struct {
	slog.Handler
	entry *entry
}

func (l entryLog) Enabled(ctx context.Context, level slog.Level) bool {
	return level == slog.LevelInfo || l.Handler.Enabled(ctx, level)
}

func (l entryLog) Handle(ctx context.Context, line slog.Record) error {
	if line.Message == "state changed" {
		line.Attrs(func(attr slog.Attr) bool {
			if attr.Key == "bridge" {
				l.entry.noteWelcome(attr.Value.String(), line.Time)
			}
			return true
		})
	}
	return l.Handler.Handle(ctx, line)
}

func (l entryLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	return entryLog{l.Handler.WithAttrs(attrs), l.entry}
}

// start is a peer's first session, once that has subscribed.
type start struct {
	entry         *entry
	began, joined time.Time
}

func (a *actor) reportStart() {
	if s := a.start; s.entry != nil && !a.Offline {
		a.addEntry(s.entry, record.ColdStart, 0, s.began, s.joined, s.joined)
	}
}

// addEntry counts a start or a return. The caller holds the lock.
func (a *actor) addEntry(e *entry, phase, bytes int64, began, subscribed, done time.Time) {
	wait, server, ok := e.split(began, subscribed, done)
	if !ok {
		return
	}
	wait.Phase, wait.Bytes = phase, bytes
	if record.AddWait(&a.figures.EntryWaits, wait); phase != record.Lone {
		a.figures.AddDoor(record.Door{Phase: phase, Bridge: server, Peers: 1, AtDoor: wait.Stages[record.AtDoor], Slowest: wait.Stages.Sum()})
	}
}
