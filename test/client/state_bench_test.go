package client_test

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

// react has so many users each add one of four reactions to one of some messages, the newest most often.
func react(b *testing.B, agent *shardline.Peer, messages []shardline.ID, users int, gap time.Duration) {
	var writers sync.WaitGroup
	room, began := make(chan struct{}, 512), time.Now()
	for i := range users {
		time.Sleep(time.Until(began.Add(time.Duration(i) * gap)))
		room <- struct{}{}
		writers.Go(func() {
			key := shardline.StateKey{Name: fmt.Sprint("react/", i/50%4), About: messages[len(messages)-1-i%50*(i%7)/6%len(messages)]}
			if err := agent.SetState(b.Context(), "square", key, nil, shardline.As(fmt.Sprint("fan-", i))); err != nil {
				b.Error(err)
			}
			<-room
		})
	}
	writers.Wait()
}

func squareWithAScreen(b *testing.B) (*testnet.Network, *shardline.Peer, []shardline.ID) {
	n := testnet.Start(b, testnet.Config{Shards: 1, Bridges: 3, Limits: unlimited})
	agent, screen := n.Peer(b, holding(n, "backend", agentRights)), make([]shardline.ID, 50)
	for i := range screen {
		ack, err := agent.Send(b.Context(), "square", nil)
		if screen[i] = ack.ID; err != nil {
			b.Fatal(err)
		}
	}
	return n, agent, screen
}

func BenchmarkStateReads(b *testing.B) {
	for _, reactions := range []int{200, 150_000} {
		_, agent, screen := squareWithAScreen(b)
		began := time.Now()
		react(b, agent, screen, reactions, 0)
		rate := float64(reactions) / time.Since(began).Seconds()
		for name, query := range map[string]shardline.StateQuery{"counts": {Count: true, User: "fan-1"}, "entries": {}} {
			query.Channel, query.About = "square", screen
			b.Run(fmt.Sprint(name, "-of-", reactions), func(b *testing.B) {
				for b.Loop() {
					if _, err := agent.State(b.Context(), query); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(rate, "writes/s")
			})
		}
	}
}

// BenchmarkPostsBesideReactions times 15 posts a second to 600 subscribers, who all follow the counts.
func BenchmarkPostsBesideReactions(b *testing.B) {
	const readers, seconds = 600, 10
	for _, rate := range []int{0, 250} {
		b.Run(fmt.Sprint(rate, "-a-second"), func(b *testing.B) {
			n, agent, screen := squareWithAScreen(b)
			delays, answers := make(chan time.Duration, readers*seconds*15), new(atomic.Int64)
			for range readers {
				readSquare(b, n.Peer(b), delays, answers)
			}
			time.Sleep(3 * time.Second)
			answers.Store(0)
			var senders sync.WaitGroup
			before := processorTime()
			senders.Go(func() { react(b, agent, screen, rate*seconds, time.Second/250) })
			for range seconds * 15 {
				time.Sleep(time.Second / 15)
				agent.SendAsync("square", fmt.Append(nil, time.Now().UnixNano()))
			}
			senders.Wait()
			all := make([]time.Duration, cap(delays))
			for i := range all {
				all[i] = <-delays
			}
			slices.Sort(all)
			b.ReportMetric(all[len(all)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(all[len(all)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(answers.Load())/readers/seconds, "answers/reader-s")
			b.ReportMetric((processorTime()-before).Seconds()/seconds, "cores")
		})
	}
}

func readSquare(b *testing.B, peer *shardline.Peer, delays chan<- time.Duration, answers *atomic.Int64) {
	query := shardline.StateQuery{Channel: "square", Count: true}
	state, err := peer.State(b.Context(), query)
	subscription, failure := peer.Subscribe(b.Context(), map[string]shardline.Position{"square": shardline.Now()})
	if err != nil || failure != nil {
		b.Fatal(err, failure)
	}
	go func() {
		for _, err := range peer.FollowState(b.Context(), query, state.Cursor) {
			if err == nil {
				answers.Add(1)
			}
		}
	}()
	go func() {
		for event, err := range subscription.Events(b.Context()) {
			if sent, garbled := strconv.ParseInt(string(event.Message.Payload), 10, 64); err == nil && garbled == nil {
				delays <- time.Since(time.Unix(0, sent))
			}
		}
	}()
}
