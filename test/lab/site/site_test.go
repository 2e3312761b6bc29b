package site

import (
	"net/netip"
	"testing"
)

func TestEveryNodeHasAnAddressThatLeadsBackToIt(t *testing.T) {
	var hosts []netip.Addr
	for _, host := range []string{"192.0.2.9", "192.0.2.1", "192.0.2.130", "192.0.2.4", "192.0.2.5"} {
		hosts = append(hosts, netip.MustParseAddr(host))
	}
	for name, s := range map[string]*Site{
		"one machine":  {Peers: 70_000, Bridges: 300, Port: 7000},
		"mixed hosts":  {Peers: 1001, Bridges: 12, Port: 7000, Hosts: hosts},
		"bridge hosts": {Peers: 1001, Bridges: 5, Port: 7000, Hosts: hosts, BridgeHosts: 2},
	} {
		if err := s.Check(); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		taken := map[netip.AddrPort]bool{}
		claim := func(address netip.AddrPort) {
			if taken[address] || !s.Range().Contains(address.Addr()) {
				t.Fatalf("%s: %v is taken, or outside %v", name, address, s.Range())
			}
			taken[address] = true
		}
		for i := range s.Bridges + s.Peers {
			node := PeerNode(i - s.Bridges)
			if i < s.Bridges {
				node = BridgeNode(i)
				claim(s.Admin(i))
			}
			claim(s.Address(node))
			if back := s.NodeAt(s.Address(node)); back != node {
				t.Fatalf("%s: the address of %v leads to %v", name, node, back)
			}
			if s.BridgeHosts > 0 && node.Bridge != (s.MachineOf(node) < s.BridgeHosts) {
				t.Fatalf("%s: %v is on machine %d", name, node, s.MachineOf(node))
			}
		}
	}
}

func TestShardCapLeavesRoomForTheLabsOwnPeers(t *testing.T) {
	for _, test := range []struct{ peers, shards, bridges, want int }{
		{2_000, 4, 4, 625},
		{36_000, 4, 4, 10_000},
		{10_000, 1, 3, 10_010},
	} {
		m, err := (&Site{Peers: test.peers, Bridges: test.bridges, Port: 7000}).Map(test.shards, false)
		if err != nil {
			t.Fatal(err)
		}
		if m.Limits.ShardPeers != test.want {
			t.Errorf("%+v: the cap is %d", test, m.Limits.ShardPeers)
		}
	}
}
