package store

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/test/baselines/internal/report"
	"github.com/shardline/shardline/test/lab/trace"
)

// settleTime lets followers and compactions finish with a load before it is read.
const settleTime = 2 * time.Second

// loadBacklog saves a trace's backlog with its channels mixed, as live traffic would leave them.
func (d *driver) loadBacklog(ctx context.Context, script *trace.Trace) error {
	var posts []*trace.Backlog
	for i, backlog := range script.Backlog {
		posts = append(posts, slices.Repeat([]*trace.Backlog{&script.Backlog[i]}, backlog.Messages)...)
	}
	rand.New(rand.NewPCG(uint64(d.seed), 0)).Shuffle(len(posts), func(a, b int) { posts[a], posts[b] = posts[b], posts[a] })
	_, err := d.load(ctx, func(index int) (string, int, bool) {
		if index >= len(posts) {
			return "", 0, false
		}
		return posts[index].Channel, posts[index].Bytes, true
	})
	time.Sleep(settleTime)
	return err
}

func (d *driver) fetch(ctx context.Context, client Client, channels []string, limit int) error {
	var readers []*Reader
	for _, channel := range channels {
		if reader := d.ledger.reader(channel, limit); reader.Left() > 0 {
			readers = append(readers, reader)
		}
	}
	if err := client.Fetch(ctx, readers); err != nil {
		return err
	}
	return checkDone(readers)
}

// CatchUp loads a trace's backlog and connects its offline peers. Then they all fetch their
// channels at once. It returns the time until the last is done, and the servers' CPU in that time.
func CatchUp(ctx context.Context, cluster Cluster, script *trace.Trace) (elapsed, serverCPU time.Duration, err error) {
	d := newDriver(cluster, script)
	if err := d.loadBacklog(ctx, script); err != nil {
		return 0, 0, err
	}
	returning := slices.DeleteFunc(slices.Clone(script.Peers), func(peer trace.Peer) bool { return !peer.Offline })
	fetchers, err := d.connect(ctx, len(returning))
	if err != nil {
		return 0, 0, err
	}
	defer fetchers.close()
	group, ctx := errgroup.WithContext(ctx)
	start, before := time.Now(), d.serverCPU()
	for number, peer := range returning {
		group.Go(func() error { return d.fetch(ctx, fetchers[number], peer.Channels, math.MaxInt) })
	}
	err = group.Wait()
	return time.Since(start), d.serverCPU() - before, err
}

// Newest loads a trace's backlog. Then, one after another, fresh clients connect and fetch the newest
// messages of all its channels. The waits include connecting.
func Newest(ctx context.Context, cluster Cluster, script *trace.Trace, messages, tries int) (report.Spread, error) {
	d := newDriver(cluster, script)
	if err := d.loadBacklog(ctx, script); err != nil {
		return report.Spread{}, err
	}
	var channels []string
	for _, backlog := range script.Backlog {
		channels = append(channels, backlog.Channel)
	}
	var waits []time.Duration
	for try := range tries {
		start := time.Now()
		client, err := cluster.Connect(ctx, try)
		if err != nil {
			return report.Spread{}, err
		}
		err = d.fetch(ctx, client, channels, messages)
		waits = append(waits, time.Since(start))
		if client.Close(); err != nil {
			return report.Spread{}, err
		}
	}
	return report.SpreadOf(waits), nil
}
