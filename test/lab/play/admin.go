//go:build linux

package play

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/netip"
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
	// readyGap spaces the questions of all machines to bridge 0, which syncs its disk to answer.
	readyGap       = 2 * time.Millisecond
	clockSamples   = 12
	maxReasonBytes = 1 << 10
)

// adminClient never goes through a proxy.
var adminClient = &http.Client{Transport: new(http.Transport), Timeout: 5 * time.Second}

// get reads a path, and decodes the answer unless into is nil.
func get(ctx context.Context, address netip.AddrPort, path string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address.String()+path, nil)
	if err != nil {
		return err
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(response.Body, maxReasonBytes))
		return fmt.Errorf("%s answers %s: %q", path, response.Status, why)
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
	for number := range m.site.Servers() {
		for m.bridges[number] != nil || number == 0 {
			err := get(ctx, m.site.Admin(number), "/readyz", nil)
			if err == nil {
				break
			}
			for _, local := range m.bridges {
				if !local.child.running() {
					return local.child.failure
				}
			}
			if node.Sleep(ctx, max(readyPoll, time.Duration(m.site.Machines())*readyGap)) != nil {
				return fmt.Errorf("%s did not become ready: %w", m.site.ServerName(number), err)
			}
		}
	}
	return nil
}

// explainStall notes what this machine's bridges are waiting for.
func (m *machine) explainStall(ctx context.Context) {
	for _, number := range slices.Sorted(maps.Keys(m.bridges)) {
		if err := get(ctx, m.site.Admin(number), "/readyz", nil); err != nil {
			m.say("bridge %d: %v", number, err)
			m.record.Notes = append(m.record.Notes, fmt.Sprintf("bridge %d: %v", number, err))
		}
	}
}

// measureClock returns how far this machine's clock is behind bridge 0's, by the quickest of
// several round trips. Machines can differ by more than a delivery takes.
func (m *machine) measureClock(ctx context.Context) (behind time.Duration) {
	defer adminClient.CloseIdleConnections()
	quickest := time.Duration(math.MaxInt64)
	for range clockSamples {
		var theirs int64
		sent := time.Now()
		if m.bridges[0] != nil || get(ctx, m.site.Admin(0), bridgenode.TimePath, &theirs) != nil {
			break
		}
		if took := time.Since(sent); took < quickest {
			quickest, behind = took, time.Unix(0, theirs).Sub(sent.Add(took/2))
		}
	}
	return behind
}

// leaderOf returns the bridge that most seats of a channel's home name as their leader, or the
// first seat if none names any. It takes another seat in place of the spared bridge.
func (m *machine) leaderOf(ctx context.Context, channel string, spared int, limit time.Duration) int {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	seats := m.netmap.Shards[m.netmap.Home(channel)].Seats
	var views [netmap.Seats]bridge.Status
	var asking sync.WaitGroup
	for seat, name := range seats {
		asking.Go(func() {
			_ = get(ctx, m.site.Admin(m.bridgeNumber(name)), "/status?channel="+url.QueryEscape(channel), &views[seat])
		})
	}
	asking.Wait()
	votes := map[string]int{}
	for _, view := range views {
		if view.Channel != nil {
			votes[view.Channel.Leader]++
		}
	}
	if spared != nobody {
		votes[m.netmap.Bridges[spared].Name] = -1
	}
	return m.bridgeNumber(slices.MaxFunc(seats[:], func(a, b string) int { return votes[a] - votes[b] }))
}

func (m *machine) bridgeNumber(name string) int {
	return slices.IndexFunc(m.netmap.Bridges, func(b netmap.Bridge) bool { return b.Name == name })
}
