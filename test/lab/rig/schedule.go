//go:build linux

package rig

// schedule says what each host has in each second of the trace. Seconds before its start are negative.
type schedule struct {
	hardCase
	paths Paths
	// bridge and peers are the limits of the two kinds of host.
	bridge, peers Limits
	// One bridge has slowBridge, and the last host of peers slowPeers.
	slowBridge, slowPeers ailment
}

func (s schedule) usual(host int) Limits {
	if host < s.paths.BridgeHosts {
		return s.bridge
	}
	return s.peers
}

func (s schedule) isWeak(host int) bool { return s.weakShare > 0 && host >= s.paths.Hosts-weakHosts }

func (s schedule) ailmentOf(host int) ailment {
	switch host {
	case slowBridge:
		return s.slowBridge
	case s.paths.Hosts - 1:
		return s.slowPeers
	}
	return ailment{}
}

func (s schedule) limits(host, second int, load Load) Limits {
	limits := s.limitsOfCase(host, second, load)
	if second < faultAt || second >= s.seconds+liftedAfter {
		return limits
	}
	return s.ailmentOf(host).strike(limits, load.used(host, calmFrom, faultAt), second-faultAt)
}

func (s schedule) limitsOfCase(host, second int, load Load) Limits {
	isBridge, usual := host < s.paths.BridgeHosts, s.usual(host)
	switch {
	case second >= s.seconds+liftedAfter:
		return Limits{}
	case second >= faultAt && s.isWeak(host):
		return s.shareOfCalm(host, s.weakShare, load)
	case second >= faultAt && s.othersShare > 0:
		return s.shareOfCalm(host, s.othersShare, load)
	case s.weakShare > 0 && isBridge:
		return Limits{}
	case second < narrowFrom:
		return Limits{Cores: usual.Cores}
	case second < faultAt:
		return usual
	case isBridge && second < faultAt+s.chokeS:
		return usual.times(0.1)
	}
	return usual
}

func (s schedule) shareOfCalm(host int, share float64, load Load) Limits {
	used := load.used(host, calmFrom, faultAt).times(share)
	if s.bridge.Cores > 0 {
		return Limits{Cores: used.Cores}
	}
	return Limits{Packets: used.Packets}
}

func (l Limits) times(share float64) Limits {
	return Limits{Packets: int(float64(l.Packets) * share), Cores: l.Cores * share}
}
