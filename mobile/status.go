package mobile

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/shardline/shardline"
)

// The states of a client.
const (
	// StateConnecting has no bridge that answers.
	StateConnecting = "connecting"
	// StateConnected is the ordinary state.
	StateConnected = "connected"
	// StateStale has a bridge, but some subscribed channel gets no news.
	StateStale = "stale"
	// StateBackground has no connection, and makes none until a call needs it.
	StateBackground = "background"
	// StateClosed is the last.
	StateClosed = "closed"
)

// Status is a client at one moment.
type Status struct {
	State string
	// Bridge names the bridge or gateway that serves the client, if one does.
	Bridge string
	// Problem is empty, or else for a developer to read: why the client cannot connect, or why a grant was turned down.
	Problem string
}

// StatusHandler hears of a client's status.
type StatusHandler interface {
	OnStatus(status *Status) error
}

// Status returns the present one.
func (c *Client) Status() *Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	peer := c.peer.Status()
	status := &Status{State: string(peer.State), Bridge: peer.Bridge, Problem: peer.Warning}
	if c.lifetime.Err() != nil {
		status = &Status{State: StateClosed}
	} else if c.resting {
		status = &Status{State: StateBackground}
	}
	if problem := c.statuses.problem.Load(); status.State == StateConnected {
		c.statuses.problem.Store(nil)
	} else if problem != nil && status.Problem == "" {
		status.Problem = *problem
	}
	return status
}

// OnStatus sets the handler, which gets the present status and then each change of its State or Problem. Quick changes merge.
func (c *Client) OnStatus(handler StatusHandler) {
	c.statuses.handler.Store(&handler)
	c.statuses.poke()
}

type statusReporter struct {
	handler atomic.Pointer[StatusHandler]
	problem atomic.Pointer[string]
	wake    chan struct{}
}

func (r *statusReporter) poke() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (r *statusReporter) run(c *Client) {
	var told Status
	var toldTo *StatusHandler
	for range r.wake {
		status, handler := *c.Status(), r.handler.Load()
		if handler != nil && *handler != nil && (handler != toldTo || status.State != told.State || status.Problem != told.Problem) {
			told, toldTo = status, handler
			_ = (*handler).OnStatus(new(status)) // There is nothing to end.
		}
		if status.State == StateClosed {
			return
		}
	}
}

// follow uses a watch of no channels, which yields only the peer's changes of state.
func (r *statusReporter) follow(peer *shardline.Peer) {
	watch, err := peer.Watch(nil, shardline.WatchOptions{})
	if r.poke(); err != nil {
		return
	}
	for _, err := range watch.Events(context.Background()) {
		if err == nil {
			r.poke()
		}
	}
}

// warnings makes the peer's latest warning the status's problem.
type warnings struct{ to *statusReporter }

func (warnings) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }
func (w warnings) WithAttrs([]slog.Attr) slog.Handler             { return w }
func (w warnings) WithGroup(string) slog.Handler                  { return w }

func (w warnings) Handle(_ context.Context, record slog.Record) error {
	text := record.Message
	for attribute := range record.Attrs {
		text += ": " + attribute.Value.String()
	}
	w.to.problem.Store(&text)
	w.to.poke()
	return nil
}
