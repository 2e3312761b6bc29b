package shardline

import (
	"slices"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/peer/listening"
	"github.com/shardline/shardline/internal/proto/wire"
)

// EventOnline has a watched channel's count of users who are Online. Only a [Watch] that asks for it yields it.
const EventOnline EventKind = "online"

// add gives the channels to both of the watch's cores, or to neither.
func (w *Watch) add(live *peer.Live, channels []string) error {
	if !w.countsOnline {
		return w.core.Add(channels)
	}
	fresh := slices.DeleteFunc(slices.Clone(channels), w.online.Has)
	if err := w.online.Add(live.Now(), fresh); err != nil {
		return err
	}
	err := w.core.Add(channels)
	if err != nil {
		w.online.Remove(fresh)
	}
	return err
}

// nextOnline leaves stalls and denials to the heads, so a count that is denied is asked for again while those go on.
func (w *Watch) nextOnline(live *peer.Live) WatchEvent {
	for {
		if event, ready := w.online.Next(live.Now()); !ready {
			return WatchEvent{}
		} else if event.Kind == listening.Counted {
			return WatchEvent{Kind: EventOnline, Channel: event.Channel, Online: event.Count}
		} else if event.Problem.GetCode() == wire.Code_CODE_DENIED && w.core.Has(event.Channel) {
			_ = w.online.Add(live.Now(), []string{event.Channel}) // It has just left room.
		}
	}
}
