package peer

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/peer/watching"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// anyChannel is the key of those who watch the peer's state. No channel has this name.
const anyChannel = ""

// Watcher is told of changes under the peer's lock, so it must only take note.
type Watcher interface {
	Advanced(channel string)
	// Denied also ends the watch on that channel.
	Denied(channel string, problem *wire.Problem)
	StateChanged(state uplink.State)
}

// Live is the peer's channels, for use while Locked runs.
type Live struct {
	peer *Peer
	now  time.Duration
	// left are the channels that nobody watches any more.
	left []string
}

// Locked runs use under the peer's lock, which watchers may also use to guard their own state.
func (p *Peer) Locked(use func(*Live)) {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	p.live.now = now
	use(&p.live)
	p.core.Mesh.Leave(now, p.live.left)
	p.live.left = nil
}

// OnlyChannels says that this use of the lock does no more than read, join, leave or restart channels.
func (l *Live) OnlyChannels() { l.peer.deadlines.keep() }

// WatchState has a watcher told of changes of state.
func (l *Live) WatchState(watcher Watcher) {
	l.peer.watchers[anyChannel] = append(l.peer.watchers[anyChannel], watcher)
}

// UnwatchState undoes WatchState.
func (l *Live) UnwatchState(watcher Watcher) { l.remove(watcher, anyChannel) }

// Watch joins channels for a watcher that does not watch them yet.
func (l *Live) Watch(watcher Watcher, channels []string) error {
	watchers := l.peer.watchers
	total := len(watchers) - 1
	for _, channel := range channels {
		if watchers[channel] == nil {
			total++
		}
	}
	if total > wire.MaxChannels {
		return fmt.Errorf("a peer can join %d channels, not %d", wire.MaxChannels, total)
	}
	for _, channel := range channels {
		watchers[channel] = append(watchers[channel], watcher)
	}
	l.peer.core.Mesh.Join(slices.DeleteFunc(slices.Clone(channels), l.peer.renewal.Holds))
	return nil
}

// Unwatch ends a watch, and leaves the channel if it was the last.
func (l *Live) Unwatch(watcher Watcher, channel string) {
	if l.remove(watcher, channel) {
		l.peer.renewal.Forget(channel)
		l.left = append(l.left, channel)
	}
}

func (l *Live) remove(watcher Watcher, channel string) (last bool) {
	watchers := l.peer.watchers
	watchers[channel] = slices.DeleteFunc(watchers[channel], func(other Watcher) bool { return other == watcher })
	if last = len(watchers[channel]) == 0; last {
		delete(watchers, channel)
	}
	return last
}

// State returns what watchers were last told.
func (l *Live) State() uplink.State { return l.peer.state }

// Watches returns the channels of which the peer follows only the heads.
func (l *Live) Watches() *watching.List { return l.peer.core.Watches }

// NoteRequest must come with channels that are added to Watches or Listenings, so that an old refusal does not end them.
func (l *Live) NoteRequest() { l.peer.noteRequest(l.now) }

// Window returns a channel's live window and its home's epoch.
func (l *Live) Window(channel string) (*follow.Window, uint32) {
	return l.peer.core.Mesh.Window(channel)
}

// StartAfresh empties a channel's window, which the home has refuted, and joins the channel again.
func (l *Live) StartAfresh(channel string) { l.peer.core.Mesh.StartAfresh(l.now, channel) }
