package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/audit/record"
	"github.com/shardline/shardline/test/rig/launch"
)

// operate runs an operator's command, which must succeed.
func (r *rig) operate(args ...string) string {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	cmd := launch.Command(ctx, r.program(), args...)
	cmd.Env = append(os.Environ(), "SHARDLINE_DIR="+r.dir)
	output, err := cmd.CombinedOutput()
	if err != nil {
		must(fmt.Errorf("shardline %s: %w\n%s", strings.Join(args, " "), err, output))
	}
	return string(output)
}

// begin runs an operator's command in the background, and returns the function that waits for its success.
func (r *rig) begin(args ...string) (finish func()) {
	done := make(chan error, 1)
	go func() { done <- attempt(func() { r.operate(args...) }) }()
	return func() { must(<-done) }
}

func (r *rig) note(window record.Window) (end func()) { return r.out.Note(window) }

func (r *rig) label(format string, args ...any) (end func()) {
	return r.note(record.Window{Kind: record.Fault, Name: fmt.Sprintf(format, args...)})
}

// sharedBy returns the channels whose home seats all of the bridges.
func (r *rig) sharedBy(bridges ...*node) []string {
	m := r.netmap()
	return slices.DeleteFunc(slices.Clone(r.channels), func(channel string) bool { return !seatsAll(m, m.Home(channel), bridges) })
}

func seatsAll(m *netmap.Map, shard uint32, bridges []*node) bool {
	return !slices.ContainsFunc(bridges, func(b *node) bool { return !m.HasSeat(b.Name, shard) })
}

// rest waits for a time, and up to half a second more, so that faults fall anywhere among the product's timers.
func (r *rig) rest(d time.Duration) {
	time.Sleep(d + time.Duration(r.random.Int64N(int64(500*time.Millisecond))))
}

// shuffled returns the bridges in a seeded order.
func (r *rig) shuffled() []*node {
	bridges := slices.Clone(r.bridges)
	r.random.Shuffle(len(bridges), func(i, j int) { bridges[i], bridges[j] = bridges[j], bridges[i] })
	return bridges
}

// busiest returns a bridge that leads a shard and is some peer's own. Every peer posts and listens
// in every shard, so that bridge is at once a sender's, the leader and a subscriber's.
func (r *rig) busiest() (found *node) {
	candidates := r.shuffled()
	await("a leader with peers", func() error {
		for _, found = range candidates {
			if status, err := found.status(); err == nil && status.leads() && status.hasPeers() {
				return nil
			}
		}
		return errors.New("there is none")
	})
	return found
}

// others returns the rest of the bridges, in a seeded order.
func (r *rig) others(but ...*node) []*node {
	return slices.DeleteFunc(r.shuffled(), func(n *node) bool { return slices.Contains(but, n) })
}

func await(what string, done func() error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		err := done()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			must(fmt.Errorf("waited %v for %s: %w", patience, what, err))
		}
	}
}
