package trace

import (
	"cmp"
	"errors"
)

// Share is the peers from From up to To, for whose machine a trace was made. Such a trace leaves out what the
// other peers do that concerns nobody else. The zero Share is everyone.
type Share struct{ From, To int }

// Has reports whether the trace has all that a peer does.
func (s Share) Has(peer int) bool { return s == Share{} || peer >= s.From && peer < s.To }

func (s *Spec) peersPerHost() int { return (s.Peers + s.PeerHosts - 1) / s.PeerHosts }

func (s *Spec) share() (Share, error) {
	switch {
	case s.ForHost == nil:
		return Share{}, nil
	case s.PeerHosts == 0:
		return Share{}, errors.New("a trace for one host needs the number of hosts that carry peers")
	}
	from := *s.ForHost * s.peersPerHost()
	return Share{from, from + s.peersPerHost()}, within("the host", *s.ForHost, 0, s.PeerHosts-1)
}

func (s Share) field() *[2]int { return unlessZero([2]int{s.From, s.To}) }

func (s Share) check() error {
	return cmp.Or(within("the start of the share", s.From, 0, s.To), within("the end of the share", s.To, 0, 2*MaxPeers))
}
