package operate

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/coder/websocket"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// certificateNotice is how long before a certificate's end the check warns of it.
const certificateNotice = 14 * 24 * time.Hour

// Resolver returns the addresses of a host.
type Resolver func(ctx context.Context, network, host string) ([]netip.Addr, error)

// Reach dials every address and URL of a map as a client would, and sees that the right bridge answers.
// A client may get any address of a name, so it tries them all.
func Reach(ctx context.Context, m *netmap.Map, resolve Resolver) (faults, warnings []string) {
	ctx, cancel := context.WithTimeout(ctx, visitTime)
	defer cancel()
	endpoint, err := link.NewEndpoint(identity.Generate(), nil)
	if err != nil {
		return []string{err.Error()}, nil
	}
	r := &reach{resolve: resolve}
	var dials sync.WaitGroup
	for _, bridge := range m.Bridges {
		host, port, _ := net.SplitHostPort(bridge.Address)
		dials.Go(func() {
			r.atEachAddress(ctx, bridge.Name, bridge.Address, host, func(ip string) error {
				l, err := endpoint.Dial(ctx, net.JoinHostPort(ip, port), bridge.Key)
				if err == nil {
					l.Close()
				}
				return err
			})
		})
		if web, err := url.Parse(bridge.Web); err != nil {
			r.note(&r.faults, "clients cannot reach %s: %v", bridge.Name, err)
		} else if bridge.Web != "" {
			dials.Go(func() {
				r.atEachAddress(ctx, bridge.Name, bridge.Web, web.Hostname(), func(ip string) error { return r.browse(ctx, m, bridge, ip) })
			})
		}
	}
	dials.Wait()
	slices.Sort(r.faults)
	slices.Sort(r.warnings)
	return r.faults, slices.Compact(r.warnings)
}

type reach struct {
	resolve Resolver

	mu               sync.Mutex
	faults, warnings []string
}

func (r *reach) note(list *[]string, format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, fmt.Sprintf(format, args...))
}

func (r *reach) atEachAddress(ctx context.Context, name, listed, host string, dial func(ip string) error) {
	ips, err := r.resolve(ctx, "ip", host)
	if err != nil {
		r.note(&r.faults, "clients cannot reach %s at %s: %v", name, listed, err)
	}
	failures := make([]error, len(ips))
	var dials sync.WaitGroup
	for i, ip := range ips {
		dials.Go(func() { failures[i] = dial(ip.Unmap().String()) })
	}
	dials.Wait()
	oneAnswers := slices.Contains(failures, nil)
	for i, err := range failures {
		switch ip := ips[i].Unmap(); {
		case err == nil:
		case oneAnswers && clientsPassOver(err):
			r.note(&r.warnings, "%s, the address of %s, also leads to %s, which this machine cannot connect to: %v", listed, name, ip, err)
		default:
			r.note(&r.faults, "clients cannot reach %s at %s (%s): %v", name, listed, ip, err)
		}
	}
}

// clientsPassOver reports whether a dial failed at once, as one to an IPv6 address does on a machine without IPv6.
func clientsPassOver(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ECONNREFUSED, syscall.ENETUNREACH, syscall.EADDRNOTAVAIL, syscall.EAFNOSUPPORT}, errno)
}

// browse opens a WebSocket as a browser does: it trusts this machine's authorities, and follows no redirect.
func (r *reach) browse(ctx context.Context, m *netmap.Map, bridge netmap.Bridge, ip string) error {
	transport := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		_, port, _ := net.SplitHostPort(address)
		return new(net.Dialer).DialContext(ctx, network, net.JoinHostPort(ip, port))
	}}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	socket, response, err := websocket.Dial(ctx, bridge.Web, &websocket.DialOptions{HTTPClient: client}) //nolint:bodyclose // Dial does.
	if err != nil {
		return err
	}
	defer func() { _ = socket.CloseNow() }()
	frame, err := firstFrame(websocket.NetConn(ctx, socket, websocket.MessageBinary))
	if err != nil {
		return fmt.Errorf("no bridge speaks there: %w", err)
	}
	key, _ := identity.FromBytes(frame.GetChallenge().GetBridge())
	if other := m.WithKey(key); other == nil {
		return errors.New("what answers there is no bridge of this network")
	} else if key != bridge.Key {
		return fmt.Errorf("%s answers there", other.Name)
	}
	if response.TLS != nil {
		if end := trustedUntil(response.TLS); time.Until(end) < certificateNotice {
			r.note(&r.warnings, "the certificate of %s at %s ends on %s", bridge.Name, bridge.Web, end.UTC().Format(time.RFC3339))
		}
	}
	return nil
}

func firstFrame(from io.Reader) (*wire.Frame, error) {
	const maxChallengeBytes = 1 << 10
	var size uint32
	if err := binary.Read(from, binary.BigEndian, &size); err != nil {
		return nil, err
	} else if size > maxChallengeBytes {
		return nil, errors.New("its first bytes are no challenge")
	}
	body, frame := make([]byte, size), new(wire.Frame)
	if _, err := io.ReadFull(from, body); err != nil {
		return nil, err
	}
	return frame, frame.UnmarshalVTUnsafe(body)
}

// trustedUntil returns the end of the chain that lasts longest.
func trustedUntil(state *tls.ConnectionState) (latest time.Time) {
	for _, chain := range state.VerifiedChains {
		end := chain[0].NotAfter
		for _, certificate := range chain {
			if certificate.NotAfter.Before(end) {
				end = certificate.NotAfter
			}
		}
		if end.After(latest) {
			latest = end
		}
	}
	return latest
}
