package link

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var silentHost, liveHost = netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")

// mockDialler has a name server that answers after a wait. Only liveHost takes connections.
func mockDialler(wait time.Duration, hosts ...netip.Addr) DialFunc {
	return (&dialler{
		known: map[string][]netip.Addr{},
		resolve: func(context.Context, string, string) ([]netip.Addr, error) {
			if time.Sleep(wait); len(hosts) == 0 {
				return nil, errors.New("no such host")
			}
			return hosts, nil
		},
		connect: func(ctx context.Context, address string) (net.Conn, error) {
			if address != "127.0.0.3:7400" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			conn, _ := net.Pipe()
			return conn, nil
		},
	}).dial
}

func TestADialByNameOutlastsWhatIsSilent(t *testing.T) {
	for name, c := range map[string]struct {
		dial          DialFunc
		first, second time.Duration
		fails         bool
	}{
		"the first name server": {mockDialler(5*time.Second, liveHost), 5 * time.Second, headStart, false},
		"the first address":     {mockDialler(0, silentHost, liveHost), headStart, headStart, false},
		"every address":         {mockDialler(0, silentHost, silentHost), connectTime + headStart, connectTime + headStart, true},
		"no address":            {mockDialler(time.Second), time.Second, time.Second, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			for _, want := range []time.Duration{c.first, c.second} {
				began := time.Now()
				if _, err := c.dial.within(t.Context(), "bridge.test:7400"); (err != nil) != c.fails || time.Since(began) != want {
					t.Errorf("%s: got %v after %v", name, err, time.Since(began))
				}
			}
			time.Sleep(lookupTime)
		})
	}
}

func TestALookupOutlivesTheDialThatGaveUpOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial, dials := mockDialler(5*time.Second, liveHost), 0
		for err := errors.New("untried"); err != nil && dials < 10; dials++ {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			_, err = dial.within(ctx, "bridge.test:7400")
			cancel()
		}
		if time.Sleep(lookupTime); dials != 2 {
			t.Errorf("it took %d dials", dials)
		}
	})
}

func TestADialDoesNotTimeOutWhileItWaitsForAProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var others sync.WaitGroup
	defer others.Wait()
	busy, stop := context.WithCancel(t.Context())
	defer stop()
	for range 20 {
		others.Go(func() {
			for ; busy.Err() == nil; runtime.Gosched() {
				for began, now := time.Now(), time.Now(); now.Sub(began) < 5*time.Millisecond; {
					now = time.Now()
				}
			}
		})
	}
	var connected DialFunc = func(ctx context.Context, _ string) (net.Conn, error) {
		runtime.Gosched()
		return nil, ctx.Err()
	}
	if _, err := connected.limited(t.Context(), "192.0.2.1:7400", 4*time.Millisecond); err != nil {
		t.Error(err)
	}
}

func TestAPatientDialWaitsForASlowAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, ctx := time.Now(), WatchSteps(t.Context(), Steps{ConnectTime: 12 * time.Second})
		if _, err := mockDialler(0, silentHost).within(ctx, "bridge.test:7400"); err == nil || time.Since(began) != 12*time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}
