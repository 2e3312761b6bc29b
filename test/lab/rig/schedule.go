package rig

// schedule says what each host has in each second of the trace. Seconds before its start are negative.
type schedule struct {
	hardCase
	paths Paths
	// bridge and peers are the limits of the two kinds of host.
	bridge, peers Limits
}

func (s schedule) usual(host int) Limits {
	if host < s.paths.BridgeHosts {
		return s.bridge
	}
	return s.peers
}

func (s schedule) isWeak(host int) bool { return s.weakPeers && host >= s.paths.Hosts-weakHosts }

func (s schedule) limits(host, second int, load Load) Limits {
	isBridge, usual := host < s.paths.BridgeHosts, s.usual(host)
	switch {
	case second >= s.seconds+liftedAfter, s.weakPeers && isBridge:
		return Limits{}
	case second < narrowFrom:
		return Limits{Cores: usual.Cores}
	case second < faultAt:
		return usual
	case isBridge && second < faultAt+s.chokeS:
		return usual.times(0.1)
	case s.isWeak(host):
		used := load.used(host, calmFrom, faultAt).times(weakShare)
		if s.bridge.Cores > 0 {
			return Limits{Cores: used.Cores}
		}
		return Limits{Packets: used.Packets}
	}
	return usual
}

func (l Limits) times(share float64) Limits {
	return Limits{Packets: int(float64(l.Packets) * share), Cores: l.Cores * share}
}
