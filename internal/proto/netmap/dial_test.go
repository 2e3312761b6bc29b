package netmap_test

import (
	"net/netip"
	"testing"

	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAWideDialRangeLeavesOutLocalAddresses(t *testing.T) {
	var m netmap.Map
	for _, allowed := range []string{"0.0.0.0/0", "::/0", "10.1.0.0/16"} {
		m.DialRanges = append(m.DialRanges, netip.MustParsePrefix(allowed))
	}
	for host, want := range map[string]bool{
		"198.51.100.1": true, "[2001:db8::1]": true, "10.1.2.3": true, "10.2.0.1": false, "127.0.0.1": false, "0.0.0.0": false,
		"[::ffff:127.0.0.1]": false, "[::1]": false, "[::]": false, "192.168.1.1": false, "172.31.0.1": false, "169.254.1.1": false,
		"100.64.0.1": false, "[fd00::1]": false, "[fe80::1]": false, "[fe80::1%eth0]": false, "255.255.255.255": false,
	} {
		if m.MayDial(host+":80") != want {
			t.Errorf("MayDial(%s) is %v", host, !want)
		}
	}
}
