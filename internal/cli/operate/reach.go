package operate

import (
	"bytes"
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
		dials.Go(func() {
			r.atURL(ctx, bridge.Name, bridge.Web, func(challenge *wire.Challenge) error {
				return expectServer(m, challenge, bytes.Equal(challenge.GetBridge(), bridge.Key[:]))
			})
		})
	}
	dials.Wait()
	slices.Sort(r.faults)
	slices.Sort(r.warnings)
	return r.faults, slices.Compact(r.warnings)
}

// ReachGateways does the same for the credentials' URLs and the gateways' own. It gives only warnings, since gateways come and go.
func ReachGateways(ctx context.Context, m *netmap.Map, gateways []GatewayReport, resolve Resolver) (warnings []string) {
	ctx, cancel := context.WithTimeout(ctx, visitTime)
	defer cancel()
	r := &reach{resolve: resolve}
	var dials sync.WaitGroup
	for _, credential := range m.Credentials {
		dials.Go(func() {
			r.atURL(ctx, "the gateways of "+credential.Name, credential.Web, func(challenge *wire.Challenge) error {
				return expectServer(m, challenge, challenge.GetGateway() != nil)
			})
		})
	}
	for _, report := range gateways {
		if report.Status == nil {
			continue
		}
		dials.Go(func() {
			r.atURL(ctx, report.Name, report.Status.Web, func(challenge *wire.Challenge) error {
				return expectServer(m, challenge, challenge.GetGateway().GetName() == report.Name)
			})
		})
	}
	dials.Wait()
	return slices.Compact(slices.Sorted(slices.Values(append(r.faults, r.warnings...))))
}

// expectServer names the server that has sent a challenge, unless it is of the network and is the right one.
func expectServer(m *netmap.Map, challenge *wire.Challenge, isRight bool) error {
	switch key, _ := identity.FromBytes(challenge.GetBridge()); {
	case !m.Serves(key):
		return errors.New("what answers there is no bridge of this network")
	case isRight:
		return nil
	case m.WithKey(key) != nil:
		return fmt.Errorf("%s answers there", m.WithKey(key).Name)
	}
	return fmt.Errorf("the gateway %.140q answers there", challenge.GetGateway().GetName())
}

// atURL does nothing for an empty one.
func (r *reach) atURL(ctx context.Context, name, listed string, judge func(*wire.Challenge) error) {
	if web, err := url.Parse(listed); err != nil {
		r.note(&r.faults, "clients cannot reach %s: %v", name, err)
	} else if listed != "" {
		r.atEachAddress(ctx, name, listed, web.Hostname(), func(ip string) error { return r.browse(ctx, name, listed, ip, judge) })
	}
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
func (r *reach) browse(ctx context.Context, name, listed, ip string, judge func(*wire.Challenge) error) error {
	transport := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		_, port, _ := net.SplitHostPort(address)
		return new(net.Dialer).DialContext(ctx, network, net.JoinHostPort(ip, port))
	}}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	socket, response, err := websocket.Dial(ctx, listed, &websocket.DialOptions{HTTPClient: client}) //nolint:bodyclose // Dial does.
	if err != nil {
		return err
	}
	defer func() { _ = socket.CloseNow() }()
	frame, err := firstFrame(websocket.NetConn(ctx, socket, websocket.MessageBinary))
	if err != nil {
		return fmt.Errorf("no bridge speaks there: %w", err)
	}
	if err := judge(frame.GetChallenge()); err != nil {
		return err
	}
	if response.TLS != nil {
		if end := trustedUntil(response.TLS); time.Until(end) < certificateNotice {
			r.note(&r.warnings, "the certificate of %s at %s ends on %s", name, listed, end.UTC().Format(time.RFC3339))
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
