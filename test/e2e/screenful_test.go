package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
	"github.com/shardline/shardline/test/lab/netem"
)

const screenful = 50

// catchUp reads a subscription until all its channels have caught up, and returns how many messages came.
func catchUp(ctx context.Context, peer *shardline.Peer, channels []string, position shardline.Position) (messages int, err error) {
	from, behind := map[string]shardline.Position{}, len(channels)
	for _, channel := range channels {
		from[channel] = position
	}
	s, err := peer.Subscribe(ctx, from)
	if err != nil {
		return 0, err
	}
	defer s.Close()
	for event, err := range s.Events(ctx) {
		switch event.Kind {
		case shardline.EventMessage:
			messages++
		case shardline.EventCaughtUp:
			behind--
		}
		if err != nil || behind == 0 {
			return messages, err
		}
	}
	return messages, nil
}

func screenBySubscription(ctx context.Context, peer *shardline.Peer, channels []string) int {
	return cluster.Must(catchUp(ctx, peer, channels, shardline.Last(screenful)))
}

func screenBesideCatchUp(ctx context.Context, peer *shardline.Peer, channels []string) (messages int) {
	go func() { _, _ = catchUp(ctx, peer, channels, shardline.Start()) }()
	var queries sync.WaitGroup
	var mu sync.Mutex
	for _, channel := range channels {
		queries.Go(func() {
			for _, err := range peer.History(ctx, shardline.Query{Channel: channel, Limit: screenful, Descending: true}).Messages() {
				must(err)
				mu.Lock()
				messages++
				mu.Unlock()
			}
		})
	}
	queries.Wait()
	return messages
}

// BenchmarkScreenful times a phone from Open to the newest 50 messages of 20 channels, on a link of
// 100 Mbit/s with 80 ms round trips. The bridges are close together.
func BenchmarkScreenful(b *testing.B) {
	c := cluster.Up(b, cluster.Size{Shards: 4, Bridges: 4})
	liftBudgets(c)
	options := c.Options("phone")
	options.Dir = b.TempDir()
	first := c.Open(options)
	var channels []string
	for i := range 20 {
		channels = append(channels, fmt.Sprint("club-", i))
		fill(b, first, channels[i], 1000+7*i, noise)
	}
	must(first.Close())
	options.NoWait = true
	for name, show := range map[string]func(context.Context, *shardline.Peer, []string) int{
		"subscription": screenBySubscription, "history-beside-catch-up": screenBesideCatchUp,
	} {
		b.Run(name, func(b *testing.B) {
			var waits []time.Duration
			for b.Loop() {
				options.Dial = netem.Phone(80*time.Millisecond, 100e6/8)
				began := time.Now()
				phone := cluster.Must(shardline.Open(b.Context(), options))
				if got := show(b.Context(), phone, channels); got != screenful*len(channels) {
					b.Fatalf("%d messages came", got)
				}
				waits = append(waits, time.Since(began))
				must(phone.Close())
			}
			slices.Sort(waits)
			b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "median-ms")
			b.ReportMetric(float64(waits[len(waits)-1].Milliseconds()), "slowest-ms")
		})
	}
}
