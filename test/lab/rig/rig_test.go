//go:build linux

package rig

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestANarrowLinkKeepsItsRateAndOrderAndDropsTheRest(t *testing.T) {
	var link direction
	link.limit(500)
	var passed []uint16
	for ms := range uint16(4000) {
		link.add(binary.BigEndian.AppendUint16(nil, ms))
		for _, packet := range link.take(time.UnixMilli(int64(ms))) {
			passed = append(passed, binary.BigEndian.Uint16(packet))
		}
	}
	if len(passed) < 2000 || len(passed) > 2000+burst || !slices.IsSorted(passed) {
		t.Errorf("%d packets passed in 4 s at 500 a second; in order: %v", len(passed), slices.IsSorted(passed))
	}
	if want := (Packets{len(passed), 4000 - len(passed) - len(link.waiting)}); link.counts != want || len(link.waiting) < queueLength-1 {
		t.Errorf("counted %+v with %d waiting, want %+v and a full queue", link.counts, len(link.waiting), want)
	}
}

func packetFor(host int, fromPort, toPort uint16) []byte {
	packet := append(append([]byte{0x45}, make([]byte, 15)...), address(host).AsSlice()...)
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(packet, fromPort), toPort)
}

func TestPathsDelayEachConnectionAlikeBothWaysAndLoseOnlyBetweenRegions(t *testing.T) {
	paths := Paths{Hosts: 6, BridgeHosts: 3, RoundTrip: 70 * time.Millisecond, Loss: 0.1, LastMile: 200 * time.Millisecond}
	random := rand.New(rand.NewPCG(1, 1))
	var roundTrips []time.Duration
	lost := 0
	for port := uint16(40_000); port < 42_000; port++ {
		to, there, arrives := paths.route(4, packetFor(0, port, 7000), random)
		_, back, _ := paths.route(0, packetFor(4, 7000, port), random)
		_, near, arrivesNear := paths.route(3, packetFor(0, port, 7000), random)
		if to != 0 || there != back || near != there-35*time.Millisecond || !arrivesNear {
			t.Fatalf("to host %d in %v, back in %v; inside a region in %v, arriving: %v", to, there, back, near, arrivesNear)
		}
		if !arrives {
			lost++
		}
		roundTrips = append(roundTrips, there+back)
	}
	slices.Sort(roundTrips)
	if median, most := roundTrips[1000].Milliseconds(), roundTrips[1999].Milliseconds(); median < 90 || median > 100 || most < 260 || most > 270 || lost < 160 || lost > 240 {
		t.Errorf("round trips of %d ms at the median and %d at most, and %d of 2,000 lost", median, most, lost)
	}
	if _, delay, _ := paths.route(1, packetFor(0, 40_001, 7000), random); delay != 35*time.Millisecond {
		t.Errorf("between bridges a packet takes %v", delay)
	}
	if _, _, arrives := paths.route(0, packetFor(6, 1, 2), random); arrives {
		t.Error("a packet has reached a host that does not exist")
	}
}

func TestTheSchedule(t *testing.T) {
	paths := Paths{Hosts: 6, BridgeHosts: 3}
	var load Load
	for second := range faultAt + 1 {
		load = append(load, slices.Repeat([]Sample{{In: Packets{Passed: 1000 * second}, ProcessorS: float64(second)}}, paths.Hosts))
	}
	narrow, slow := Limits{Packets: 3000}, Limits{Cores: 0.5}
	choke, weak := hardCase{seconds: 30, chokeS: 4}, hardCase{seconds: 30, weakShare: 0.6}
	for _, c := range []struct {
		what string
		hardCase
		bridge       Limits
		host, second int
		want         Limits
	}{
		{"a cold start has wide links", choke, narrow, 0, -1, Limits{}},
		{"but no more processor time", choke, slow, 0, -1, slow},
		{"a choke", choke, narrow, 0, faultAt + 3, Limits{Packets: 300}},
		{"spares the peers", choke, narrow, 3, faultAt + 3, Limits{}},
		{"and ends", choke, narrow, 0, faultAt + 4, narrow},
		{"limits outlast the last post's 5 s", choke, narrow, 0, 35, narrow},
		{"and are then lifted", choke, slow, 0, 30 + liftedAfter, Limits{}},
		{"a weak host's packets", weak, narrow, 5, faultAt, Limits{Packets: 600}},
		{"a weak host's processor", weak, slow, 4, faultAt, Limits{Cores: 0.6}},
		{"its neighbour", weak, narrow, 3, faultAt, Limits{}},
		{"its bridge", weak, narrow, 0, faultAt, Limits{}},
	} {
		if got := (schedule{hardCase: c.hardCase, paths: paths, bridge: c.bridge}).limits(c.host, c.second, load); got != c.want {
			t.Errorf("%s: got %+v, want %+v", c.what, got, c.want)
		}
	}
}

func TestAnAilmentStrikesOneHostFromTheFaultUntilTheLimitsAreLifted(t *testing.T) {
	var load Load
	for second := range faultAt + 1 {
		load = append(load, slices.Repeat([]Sample{{ProcessorS: 0.75 * float64(second)}}, 6))
	}
	narrow := Limits{Packets: 3000}
	s := schedule{hardCase: hardCase{seconds: 30}, paths: Paths{Hosts: 6, BridgeHosts: 3}, bridge: narrow,
		slowBridge: bridgeAilments["processor"], slowPeers: peerAilments["loss"]}
	for at, want := range map[[2]int]Limits{
		{1, faultAt - 1}: narrow, {1, faultAt}: {Packets: 3000, Cores: 0.25, Bursts: true}, {2, faultAt}: narrow,
		{4, faultAt}: {}, {5, faultAt}: {Loss: 0.12}, {5, 30 + liftedAfter}: {},
	} {
		if got := s.limits(at[0], at[1], load); got != want {
			t.Errorf("host %d in second %d has %+v, want %+v", at[0], at[1], got, want)
		}
	}
}

func TestBadArgumentsAreNamed(t *testing.T) {
	for args, want := range map[string]string{
		"strom":                   `"strom" is none of the cases`,
		"storm freeze":            "one case",
		"storm --short-of disk":   "packets or processor",
		"storm --slow-peers disk": "processor or loss",
		"storm --loss 3":          "--loss",
		"storm --peer-hosts 1":    "--peer-hosts",
		"storm --peer-cores -1":   "negative",
	} {
		command := Command()
		command.SetArgs(strings.Fields(args))
		command.SilenceErrors, command.SilenceUsage = true, true
		if err := command.Execute(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("rig %s: got %v, want %q", args, err, want)
		}
	}
}
