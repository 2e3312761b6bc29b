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
				if claim(s.Web(i)); s.Web(i).Addr() != s.Address(node).Addr() {
					t.Fatalf("%s: a phone cannot reach the senders' port of %v", name, node)
				}
				if back := s.NodeAt(s.Web(i)); back != node {
					t.Fatalf("%s: the WebSocket address of %v leads to %v", name, node, back)
				}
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

func TestEachZoneHasOneSeatOfEveryShard(t *testing.T) {
	for bridges, shards := range map[int]int{3: 1, 4: 4, 6: 4, 10: 13, 192: 128} {
		s := &Site{Peers: 1, Bridges: bridges, Port: 7000, Zoned: true}
		m, err := s.Map(shards, false)
		if err != nil {
			t.Fatal(err)
		}
		for _, shard := range m.Shards {
			zones := map[int]bool{}
			for _, seat := range shard.Seats {
				zones[s.NodeAt(netip.MustParseAddrPort(m.Named(seat).Address)).Number%3] = true
			}
			if len(zones) != 3 {
				t.Errorf("of %d bridges, one shard has %v", bridges, shard.Seats)
			}
		}
	}
}
