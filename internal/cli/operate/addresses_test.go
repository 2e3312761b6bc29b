package operate

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestOnlyAddressesThatLeadToOneBridgeAreTaken(t *testing.T) {
	first := netmap.Bridge{Name: "first", Address: "10.0.0.1:7400", Web: "wss://chat.example.org"}
	for line, refusal := range map[string]string{
		"10.0.0.1:7401 wss://chat.example.org/second": "",
		"bridge_2:7400 ws://[2001:db8::1]:7402":       "",
		"0.0.0.0:7400":                                "own address",
		"[::]:7400":                                   "own address",
		"224.0.0.1:7400":                              "many hosts",
		"255.255.255.255:7400":                        "many hosts",
		"10.0.0.256:7400":                             "neither",
		"*.example.org:7400":                          "neither",
		"[::ffff:10.0.0.1]:07400":                     "first and second",
		"b:7400 WSS://Chat.Example.org.:443/":         "first and second",
		"b:7400 ws://b:7400":                          "listed twice",
		"b:7400 wss://b:74320":                        "65535",
		"b:7400 wss://:7402":                          "neither",
		"b:7400 wss://0.0.0.0":                        "own address",
		"b:7400 wss://ada:secret@b":                   "user name",
	} {
		second := netmap.Bridge{Name: "second"}
		second.Address, second.Web, _ = strings.Cut(line, " ")
		err := CheckAddresses([]netmap.Bridge{second}, []netmap.Bridge{first, second})
		if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("%s: got %v, want %q", line, err, refusal)
		}
	}
}

func TestANameThatAlsoLeadsToAnotherBridgeFailsTheCheck(t *testing.T) {
	m, port := new(netmap.Map), "0"
	var ips []netip.Addr
	for _, ip := range []string{"127.0.0.1", "127.0.0.2"} {
		listener, err := net.Listen("tcp", net.JoinHostPort(ip, port))
		if err != nil {
			t.Skip("no second loopback address: ", err)
		}
		_, port, _ = net.SplitHostPort(listener.Addr().String())
		key := identity.Of(identity.Generate())
		server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = link.AcceptWebSocket(t.Context(), w, r, &wire.Challenge{Bridge: key[:]}, nil)
		})}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { _ = server.Close() })
		m.Bridges, ips = append(m.Bridges, netmap.Bridge{Name: "at-" + ip, Key: key}), append(ips, netip.MustParseAddr(ip))
	}
	m.Bridges[0].Web = "ws://both.test:" + port
	faults, _ := Reach(t.Context(), m, func(_ context.Context, _, host string) ([]netip.Addr, error) {
		return map[string][]netip.Addr{"both.test": ips}[host], nil
	})
	if len(faults) != 1 || !strings.Contains(faults[0], "at-127.0.0.2 answers there") {
		t.Errorf("got %q", faults)
	}
}
