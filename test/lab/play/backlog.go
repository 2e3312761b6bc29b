//go:build linux

package play

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/site"
	"github.com/shardline/shardline/test/lab/trace"
)

const (
	// A loader has at most this much in flight.
	backlogWindow      = 1_000
	backlogWindowBytes = 2 << 20
	// backlogIndex keeps the backlog's payloads apart from those of the trace's sends.
	backlogIndex = 1 << 63
)

var errBacklogStalled = errors.New("no more of the backlog is being saved")

// saveBacklog returns once the backlog is saved, or no more of it has been for a while.
func (m *machine) saveBacklog(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Machine 0 may still be waiting for its own peers to join.
	giveUp := time.AfterFunc(m.setUpTime()+2*m.Patience, func() { cancel(errBacklogStalled) })
	defer giveUp.Stop()
	save := m.postBacklog
	if m.Index > 0 {
		save = m.awaitBacklog
	}
	if err := save(ctx, func() { giveUp.Reset(2 * m.Patience) }); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// postBacklog has machine 0 post every backlog. A channel has one sender, so the seq that each
// message must get is known, and no record needs to list them.
func (m *machine) postBacklog(ctx context.Context, progress func()) error {
	m.record.Backlog = m.plan.backlog
	lines := map[string][]int{}
	for i, backlog := range m.plan.Backlog {
		lines[backlog.Channel] = append(lines[backlog.Channel], i)
	}
	channels := make(chan string, len(lines))
	for _, channel := range slices.SortedFunc(maps.Keys(lines), func(a, b string) int { return cmp.Compare(m.plan.backlog[b], m.plan.backlog[a]) }) {
		channels <- channel
	}
	close(channels)
	loaders, ctx := errgroup.WithContext(ctx)
	for i := range min(site.Loaders, len(lines)) {
		loaders.Go(func() error {
			client, err := shardline.Open(ctx, node.Options(m.site, fmt.Sprint("loader-", i)))
			if err != nil {
				return err
			}
			defer client.Close()
			for channel := range channels {
				var posted uint64
				for _, line := range lines[channel] {
					if err := m.postLine(ctx, client, line, &posted, progress); err != nil {
						return fmt.Errorf("posting the backlog of %q: %w", channel, err)
					}
				}
			}
			return nil
		})
	}
	return loaders.Wait()
}

// postLine posts one backlog line behind the messages already posted, and counts them there.
func (m *machine) postLine(ctx context.Context, client *shardline.Peer, line int, posted *uint64, progress func()) error {
	backlog := m.plan.Backlog[line]
	end, window := *posted+uint64(backlog.Messages), min(backlogWindow, backlogWindowBytes/max(backlog.Bytes, 1))
	return node.Persist(ctx, func() error {
		var flying []*shardline.Pending
		for *posted < end {
			if seq := *posted + uint64(len(flying)) + 1; seq <= end && len(flying) < window {
				payload := trace.Payload(m.plan.Seed, backlogIndex|uint64(line)<<40|seq, backlog.Bytes)
				options := []shardline.SendOption{shardline.WithKey(node.BacklogKey(seq, payload).String())}
				if len(flying) > 0 {
					options = append(options, shardline.Behind(flying[len(flying)-1]))
				}
				flying = append(flying, client.SendAsync(backlog.Channel, payload, options...))
				continue
			}
			ack, err := flying[0].Wait(ctx)
			if err != nil {
				return err
			}
			if flying, *posted = flying[1:], *posted+1; ack.Seq != *posted {
				return fmt.Errorf("message %d was acknowledged as seq %d", *posted, ack.Seq)
			}
			progress()
		}
		return nil
	})
}

// awaitBacklog watches the heads until another machine has posted the whole backlog.
func (m *machine) awaitBacklog(ctx context.Context, progress func()) error {
	watcher, err := m.observe(ctx)
	if err != nil {
		return err
	}
	defer watcher.Close()
	missing := only(m.plan.backlog, channelsOf(slices.Concat(m.plan.casts...)))
	for {
		heads, err := watcher.heads(ctx, slices.Collect(maps.Keys(missing)))
		maps.DeleteFunc(missing, func(channel string, messages uint64) bool { return heads[channel] >= messages })
		if err != nil || len(missing) == 0 {
			return err
		}
		// These channels may come last. Machine 0 stops its bridges when it gives up.
		if get(ctx, m.site.Admin(0), "/livez", nil) == nil {
			progress()
		}
		if err := node.Sleep(ctx, 5*readyPoll); err != nil {
			return err
		}
	}
}
