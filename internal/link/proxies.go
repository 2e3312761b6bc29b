package link

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/pires/go-proxyproto"
)

const (
	// longestTextHeader is the PROXY protocol's own limit in version 1.
	longestTextHeader = 107
	// longestBinaryHeader leaves room for what cloud balancers append in version 2.
	longestBinaryHeader = 4 << 10
)

var errBadProxyHeader = errors.New("a listed proxy sent no sound PROXY header")

// Proxies are the hosts that may say whose connection they pass on. Nobody else is believed.
type Proxies []netip.Prefix

func (p Proxies) include(address netip.Addr) bool {
	return slices.ContainsFunc(p, func(listed netip.Prefix) bool { return listed.Contains(address.Unmap().WithZone("")) })
}

// WithProxyProtocol has a Door's Listener demand a PROXY header from those proxies. The door reads it, so that a
// connection counts against the door's limits while it waits, and stays a bare TCP socket afterwards.
func WithProxyProtocol(listener net.Listener, from Proxies) net.Listener {
	return proxiedListener{listener, from}
}

type proxiedListener struct {
	net.Listener
	from Proxies
}

// hearProxy reads the PROXY header, if the caller's listener wants one from it.
func (c *caller) hearProxy(listener net.Listener) error {
	proxied, _ := listener.(proxiedListener)
	if len(proxied.from) == 0 || !proxied.from.include(parseRemote(c.Conn.RemoteAddr().String()).Addr()) {
		return nil
	}
	_ = c.SetReadDeadline(time.Now().Add(HandshakeTime))
	raw, err := readProxyHeader(c.Conn)
	if err != nil {
		return err
	}
	header, err := proxyproto.Read(bufio.NewReader(bytes.NewReader(raw)))
	if err != nil {
		return err
	}
	// A balancer's own health check names nobody.
	if source, _, ok := header.TCPAddrs(); ok && header.Command.IsProxy() {
		c.callsFrom(source.AddrPort())
	}
	return c.SetReadDeadline(time.Time{})
}

// readProxyHeader takes no byte after the header. The library's own reader would keep those in a buffer.
func readProxyHeader(from io.Reader) (header []byte, err error) {
	take := func(count int) {
		if header = append(header, make([]byte, count)...); err == nil {
			_, err = io.ReadFull(from, header[len(header)-count:])
		}
	}
	switch take(len(proxyproto.SIGV2)); {
	case bytes.Equal(header, proxyproto.SIGV2):
		take(4)
		rest := int(binary.BigEndian.Uint16(header[len(header)-2:]))
		if rest > longestBinaryHeader {
			return nil, errBadProxyHeader
		}
		take(rest)
	case bytes.HasPrefix(header, proxyproto.SIGV1):
		for err == nil && header[len(header)-1] != '\n' && len(header) < longestTextHeader {
			take(1)
		}
	default:
		return nil, errBadProxyHeader
	}
	return header, err
}

// WithForwardedFor gives a request from one of those proxies the address in its X-Forwarded-For header. Each proxy
// appends to that, and the client may have made up its start. So the last address that is no listed proxy's counts.
func WithForwardedFor(handler http.Handler, from Proxies) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hops := strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")
		remote := parseRemote(r.RemoteAddr)
		for _, hop := range slices.Backward(hops) {
			earlier := parseRemote(strings.TrimSpace(hop))
			if !from.include(remote.Addr()) || !earlier.IsValid() {
				break
			}
			remote, r.RemoteAddr = earlier, earlier.String()
		}
		handler.ServeHTTP(w, r)
	})
}

// parseRemote takes an address with or without a port, and returns the zero one for anything else.
func parseRemote(text string) netip.AddrPort {
	remote, err := netip.ParseAddrPort(text)
	if err != nil {
		address, _ := netip.ParseAddr(text)
		remote = netip.AddrPortFrom(address, 0)
	}
	// A zone is free text, which would reach logs and terminals.
	return netip.AddrPortFrom(remote.Addr().WithZone(""), remote.Port())
}

// callsFrom puts a caller's own address in place of its proxy's.
func (c *caller) callsFrom(remote netip.AddrPort) {
	if c == nil || !remote.IsValid() || remote == parseRemote(c.RemoteAddr().String()) {
		return
	}
	c.behindProxy.Store(net.TCPAddrFromAddrPort(remote))
	d := c.door
	d.mu.Lock()
	defer d.mu.Unlock()
	was := c.source
	if c.source = sourceOf(c); c.in == &d.unproved {
		d.sources.remove(was)
		d.sources.add(c.source)
	}
}

func (c *caller) RemoteAddr() net.Addr {
	if remote := c.behindProxy.Load(); remote != nil {
		return remote
	}
	return c.Conn.RemoteAddr()
}
