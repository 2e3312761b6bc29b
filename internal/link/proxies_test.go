package link

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/pires/go-proxyproto"

	"github.com/shardline/shardline/internal/link/schedule"
)

func TestOnlyListedProxiesNameTheCaller(t *testing.T) {
	here, elsewhere := Proxies{netip.MustParsePrefix("127.0.0.0/8")}, Proxies{netip.MustParsePrefix("10.0.0.0/8")}
	const text = "PROXY TCP4 192.0.2.7 192.0.2.1 5000 443\r\n"
	from := net.TCPAddrFromAddrPort(netip.MustParseAddrPort("[2001:db8::7]:5000"))
	binary, _ := proxyproto.HeaderProxyFromAddrs(2, from, from).Format()
	for name, c := range map[string]struct {
		protocol, forwarders Proxies
		preface, forwarded   string
		// want is empty if there must be no link.
		want string
	}{
		"version 1":                {protocol: here, preface: text, want: "192.0.2.7"},
		"version 2":                {protocol: here, preface: string(binary), want: "2001:db8::7"},
		"a health check":           {protocol: here, preface: "PROXY UNKNOWN\r\n", want: "127.0.0.1"},
		"a missing header":         {protocol: here},
		"an endless header":        {protocol: here, preface: "PROXY " + strings.Repeat("x", 200)},
		"a stranger's header":      {protocol: elsewhere, preface: text},
		"a direct caller":          {protocol: elsewhere, want: "127.0.0.1"},
		"forwarded":                {forwarders: here, forwarded: "192.0.2.7", want: "192.0.2.7"},
		"a made-up start":          {forwarders: here, forwarded: "198.51.100.1, 192.0.2.7:80, 127.0.0.9", want: "192.0.2.7"},
		"no address":               {forwarders: here, forwarded: "192.0.2.7, unknown", want: "127.0.0.1"},
		"forwarded by a stranger":  {forwarders: elsewhere, forwarded: "192.0.2.7", want: "127.0.0.1"},
		"forged through a TCP one": {protocol: here, forwarders: here, preface: text, forwarded: "198.51.100.1", want: "192.0.2.7"},
	} {
		t.Run(name, func(t *testing.T) {
			address, seen := serveBehindProxies(t, c.protocol, c.forwarders)
			conn, err := net.Dial("tcp", address)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			fmt.Fprintf(conn, "%sGET / HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"+
				"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nX-Forwarded-For: %s\r\n\r\n", c.preface, c.forwarded)
			_, _ = io.Copy(io.Discard, conn)
			got := ""
			if len(seen) > 0 {
				got = <-seen
			}
			if got != c.want {
				t.Errorf("the link is from %q, not %q", got, c.want)
			}
		})
	}
}

// serveBehindProxies reports where a link comes from, and closes it.
func serveBehindProxies(t *testing.T, protocol, forwarders Proxies) (address string, seen chan string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	seen = make(chan string, 1)
	door := NewDoor(DoorLimits{Scheduler: NewScheduler(schedule.Fixed(300, 40), func() {}), Connections: 10})
	server := &http.Server{Handler: WithForwardedFor(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		l, err := upgrade(w, r)
		if err != nil {
			return
		}
		defer l.Close()
		remote := parseRemote(l.RemoteAddr().String()).Addr()
		seen <- remote.String()
		door.mu.Lock()
		defer door.mu.Unlock()
		if counts := door.sources.counts; len(counts) != 1 || counts[netip.PrefixFrom(remote, min(remote.BitLen(), 64)).Masked()] != 1 {
			t.Errorf("the door counts %v for a caller from %v", counts, remote)
		}
	}), forwarders)}
	go func() {
		_ = server.Serve(WebListener(door.Listener(context.Background(), WithProxyProtocol(listener, protocol))))
	}()
	t.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String(), seen
}
