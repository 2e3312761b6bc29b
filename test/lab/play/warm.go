//go:build linux

package play

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/site"
)

// keepWarm sends each host a datagram every so often, until the context ends. Tunnels let an idle
// path lapse, and the first packet after that would be timed as the product's. It closes warm
// after the first pass.
func keepWarm(ctx context.Context, layout *site.Site, index int, every time.Duration) (warm <-chan struct{}, err error) {
	// Others' datagrams end in this socket's buffer, and so draw no answer.
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(site.Bound(netip.AddrPortFrom(layout.Hosts[index], layout.Port))))
	if err != nil {
		return nil, err
	}
	passed, hosts := make(chan struct{}), len(layout.Hosts)
	go func() {
		defer conn.Close()
		for sent := 0; node.Sleep(ctx, every/time.Duration(hosts)) == nil; sent++ {
			_, _ = conn.WriteToUDPAddrPort([]byte{0}, netip.AddrPortFrom(layout.Hosts[(index+sent)%hosts], layout.Port))
			if sent == hosts-1 {
				close(passed)
			}
		}
	}()
	return passed, nil
}
