package roster

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// restingGap is the least time between two pushes to a peer that rests. Its beats can ride on every one.
const restingGap = wire.BeatEvery / 2

// spacing is the peers that rest and have been pushed to lately, in the order of their pushes.
type spacing struct {
	recent []*spaced
	byPeer map[*member]*spaced
}

type spaced struct {
	peer     *member
	pushedAt time.Duration
	owed     bool
}

// putOff reports whether a push to a peer that rests must wait for the end of its gap.
func (s *spacing) putOff(now time.Duration, peer *member) bool {
	last := s.byPeer[peer]
	if last == nil {
		s.begin(now, peer)
		return false
	}
	last.owed = now > last.pushedAt
	return last.owed
}

func (s *spacing) begin(now time.Duration, peer *member) {
	if s.byPeer == nil {
		s.byPeer = map[*member]*spaced{}
	}
	s.byPeer[peer] = &spaced{peer: peer, pushedAt: now}
	s.recent = append(s.recent, s.byPeer[peer])
}

// pushOwed sends one write to each peer whose gap has ended, with all that was put off.
func (f *fanout) pushOwed(now time.Duration) {
	s, networkMs := &f.spacing, f.Feeds.NetworkMs(now)
	for len(s.recent) > 0 && now >= s.recent[0].pushedAt+restingGap {
		ended := s.recent[0]
		s.recent[0], s.recent = nil, s.recent[1:]
		if delete(s.byPeer, ended.peer); !ended.owed || ended.peer.joined.Len() == 0 {
			continue
		}
		budget := answerBytes
		for m := range ended.peer.joined.All {
			if m.eager && f.rights.stillAllowed(m, networkMs) {
				f.Counters.Pushed += f.serve(m, &budget)
			}
		}
		s.begin(now, ended.peer)
		f.wrote(now, ended.peer)
	}
}
