package play

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/lab/bridgenode"
	"github.com/shardline/shardline/test/lab/node"
)

const (
	// leaderTimeout bounds the wait for a frozen bridge's view of who leads.
	leaderTimeout = 200 * time.Millisecond
	readyPoll     = 200 * time.Millisecond
	clockSamples  = 12
)

// adminClient never goes through a proxy.
var adminClient = &http.Client{Transport: new(http.Transport), Timeout: 5 * time.Second}

// get reads a path of a bridge's admin handler, and decodes the answer unless into is nil.
func (m *machine) get(ctx context.Context, number int, path string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.site.Admin(number).String()+path, nil)
	if err != nil {
		return err
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s", path, response.Status)
	}
	if into == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(into)
}

// awaitReady waits for this machine's bridges, and for bridge 0, which keeps the time.
func (m *machine) awaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, m.setUpTime())
	defer cancel()
	for number := range m.site.Bridges {
		for m.bridges[number] != nil || number == 0 {
			err := m.get(ctx, number, "/readyz", nil)
			if err == nil {
				break
			}
			for _, local := range m.bridges {
				if !local.child.running() {
					return local.child.failure
				}
			}
			if node.Sleep(ctx, readyPoll) != nil {
				return fmt.Errorf("bridge %d did not become ready: %w", number, err)
			}
		}
	}
	return nil
}

// measureClock returns how far this machine's clock is behind bridge 0's, by the quickest of
// several round trips. Machines can differ by more than a delivery takes.
func (m *machine) measureClock(ctx context.Context) (behind time.Duration) {
	defer adminClient.CloseIdleConnections()
	quickest := time.Duration(math.MaxInt64)
	for range clockSamples {
		var theirs int64
		sent := time.Now()
		if m.bridges[0] != nil || m.get(ctx, 0, bridgenode.TimePath, &theirs) != nil {
			break
		}
		if took := time.Since(sent); took < quickest {
			quickest, behind = took, time.Unix(0, theirs).Sub(sent.Add(took/2))
		}
	}
	return behind
}

// leaderOf returns the bridge that most seats of a channel's home name as their leader, or the
// first seat if none names any.
func (m *machine) leaderOf(ctx context.Context, channel string, limit time.Duration) int {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	seats := m.netmap.Shards[m.netmap.Home(channel)].Seats
	var views [netmap.Seats]bridge.Status
	var asking sync.WaitGroup
	for seat, name := range seats {
		asking.Go(func() {
			_ = m.get(ctx, m.bridgeNumber(name), "/status?channel="+url.QueryEscape(channel), &views[seat])
		})
	}
	asking.Wait()
	votes := map[string]int{}
	for _, view := range views {
		if view.Channel != nil {
			votes[view.Channel.Leader]++
		}
	}
	return m.bridgeNumber(slices.MaxFunc(seats[:], func(a, b string) int { return votes[a] - votes[b] }))
}

func (m *machine) bridgeNumber(name string) int {
	return slices.IndexFunc(m.netmap.Bridges, func(b netmap.Bridge) bool { return b.Name == name })
}
