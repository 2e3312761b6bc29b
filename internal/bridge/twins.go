package bridge

import (
	"net"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	// twinOverlap is how long two processes must have spoken side by side. A restarted bridge's last frames can come after its next Hello.
	twinOverlap = 2 * time.Second
	// twinSilence outlasts the time between a bridge's vitals. A dead host's links stay open for a while.
	twinSilence = 12 * time.Second
)

// twins finds a bridge's key that two processes use at once, as when its host has been cloned.
type twins struct {
	mu     sync.Mutex
	byLink map[*link.Link]*caller
}

// caller is the process at the other end of a bridge's link to this one.
type caller struct {
	key               identity.Key
	process, host     string
	openedAt, heardAt time.Time
}

// watch returns a function for the link's end. A bridge of 0.8.4 or earlier names no process, which tells it from any that does.
func (t *twins) watch(l *link.Link, process string) (forget func()) {
	host, _, _ := net.SplitHostPort(l.RemoteAddr().String())
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byLink == nil {
		t.byLink = map[*link.Link]*caller{}
	}
	t.byLink[l] = &caller{key: l.Remote, process: process, host: host, openedAt: time.Now()}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.byLink, l)
	}
}

func (t *twins) hear(l *link.Link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byLink[l].heardAt = time.Now()
}

// hosts returns, by name, where the processes of each bridge that has a twin call from.
func (t *twins) hosts(m *netmap.Map) map[string][]string {
	t.mu.Lock()
	defer t.mu.Unlock()
	byKey, found := map[identity.Key][]*caller{}, map[string][]string{}
	for _, c := range t.byLink {
		if time.Since(c.heardAt) < twinSilence {
			byKey[c.key] = append(byKey[c.key], c)
		}
	}
	for key, callers := range byKey {
		var hosts []string
		for _, c := range callers {
			if slices.ContainsFunc(callers, c.overlaps) {
				hosts = append(hosts, c.host)
			}
		}
		if listed := m.WithKey(key); listed != nil && len(hosts) > 0 {
			found[listed.Name] = slices.Compact(slices.Sorted(slices.Values(hosts)))
		}
	}
	return found
}

func (c *caller) overlaps(other *caller) bool {
	return c.process != other.process && c.heardAt.Sub(other.openedAt) > twinOverlap && other.heardAt.Sub(c.openedAt) > twinOverlap
}
