package link

import (
	"net/netip"
	"strings"
	"testing"
)

func FuzzNoAddressLeadsOffTheMachineInTheClear(f *testing.F) {
	for _, address := range []string{"ws://localhost:80/a", "ws://[::1]", "wss://chat.example", "ws://localhost@chat.example"} {
		f.Add(address)
	}
	f.Fuzz(func(t *testing.T, address string) {
		target, err := ParseURL(address, false)
		if err != nil || target.Scheme == "wss" {
			return
		}
		if ip, _ := netip.ParseAddr(target.Hostname()); !ip.IsLoopback() && strings.ToLower(target.Hostname()) != "localhost" {
			t.Fatalf("%q would be dialled", target)
		}
	})
}
