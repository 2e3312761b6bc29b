package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"
)

const (
	// connectTime is short because a new attempt finds a healed path sooner than TCP's own retries.
	connectTime  = 2 * time.Second
	connectSteps = 4
	// lookupTime outlasts two name servers that are silent.
	lookupTime = 15 * time.Second
	// headStart is how long an address, or a fresh lookup, has before the next best is tried.
	headStart = 250 * time.Millisecond
)

// DialFunc opens a TCP connection to a host and port.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// within gives a program's own dialler the time that an address needs.
func (dial DialFunc) within(ctx context.Context, address string) (net.Conn, error) {
	limit := cmp.Or(stepsOf(ctx).ConnectTime, connectTime)
	if _, err := netip.ParseAddrPort(address); err != nil {
		limit += lookupTime
	}
	return dial.limited(ctx, address, limit)
}

func (dial DialFunc) limited(ctx context.Context, address string, limit time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(limit/connectSteps, func() { giveUp(ctx, cancel, limit/connectSteps) }).Stop()
	conn, err := dial(ctx, address)
	if err != nil && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		err = fmt.Errorf("no answer from %s within %v: %w", address, limit, context.DeadlineExceeded)
	}
	return conn, err
}

// giveUp follows a dial's first step, and ends it after the last. Each step waits behind all else that needs a processor.
// With a plain deadline, a starved process throws away connections that it has yet to notice, and its new dials starve
// it further (journal/weak-bridges.md).
func giveUp(ctx context.Context, cancel context.CancelCauseFunc, step time.Duration) {
	for range connectSteps - 1 {
		runtime.Gosched()
		select {
		case <-time.After(step):
		case <-ctx.Done():
			return
		}
	}
	runtime.Gosched()
	cancel(context.DeadlineExceeded)
}

// dialler connects by name in spite of a name server, or an address, that is silent. The standard
// one waits for each in turn, for longer than a failover may take.
type dialler struct {
	resolve func(ctx context.Context, network, host string) ([]netip.Addr, error)
	connect DialFunc

	mu sync.Mutex
	// known holds each name's last answer. Names come only from the map and the seeds.
	known map[string][]netip.Addr
}

func connectTCP(ctx context.Context, address string) (net.Conn, error) {
	// newSocket sets the keep-alive.
	return (&net.Dialer{KeepAlive: -1, Control: delayFirstAcks}).DialContext(ctx, "tcp", address)
}

type attempt struct {
	conn net.Conn
	err  error
}

func (d *dialler) dial(ctx context.Context, address string) (net.Conn, error) {
	if _, err := netip.ParseAddrPort(address); err == nil {
		return d.connect(ctx, address)
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts, err := d.lookUp(ctx, host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, settled := make(chan attempt), make(chan struct{})
	defer close(settled)
	try := func(host netip.Addr) {
		conn, err := d.connect.within(ctx, net.JoinHostPort(host.Unmap().String(), port))
		select {
		case ended <- attempt{conn, err}:
		case <-settled:
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	for tried, failed := 0, 0; failed < len(hosts); {
		if tried < len(hosts) {
			go try(hosts[tried])
			tried++
		}
		select {
		case <-time.After(headStart):
		case a := <-ended:
			if a.err == nil {
				return a.conn, nil
			}
			failed, err = failed+1, errors.Join(err, a.err)
		}
	}
	return nil, err
}

// lookUp falls back on the last answer while a fresh one is slow or fails. A lookup outlives its
// dial, so that the next dial has the answer.
func (d *dialler) lookUp(ctx context.Context, host string) ([]netip.Addr, error) {
	looked := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookupTime)
		defer cancel()
		hosts, err := d.resolve(ctx, "ip", host)
		if err == nil {
			d.mu.Lock()
			d.known[host] = hosts
			d.mu.Unlock()
		}
		looked <- err
	}()
	for err := error(nil); ; {
		select {
		case err = <-looked:
		case <-time.After(headStart):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		d.mu.Lock()
		hosts := d.known[host]
		d.mu.Unlock()
		if len(hosts) > 0 {
			return hosts, nil
		} else if err != nil {
			return nil, err
		}
	}
}
