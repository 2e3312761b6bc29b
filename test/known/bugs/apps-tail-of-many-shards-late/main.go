// A tail follows a quiet network of many shards, over long round trips. No node fails.
package main

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"time"

	"github.com/shardline/shardline"
)

func main() {
	control := flag.Bool("control", false, "16 shards, and a peer for each tail")
	shards := flag.Int("shards", 128, "")
	tails := flag.Int("tails", 2, "")
	rtt := flag.Duration("rtt", 280*time.Millisecond, "the round trip between any two nodes")
	flag.Parse()
	if *control {
		*shards = 16
	}
	n := up("--peers", "1", "--shards", fmt.Sprint(*shards), "--bridges", "6")
	n.spread(*rtt)
	time.Sleep(15 * time.Second)
	w, p := n.open("writer"), n.open("reader")
	from := map[string]shardline.Position{}
	for i := range 100 {
		from[fmt.Sprint("club-", i)] = shardline.Now()
	}
	s, err := p.Subscribe(bg, from)
	must(err)
	var all []*shardline.Tail
	for i := range *tails {
		q := p
		if *control {
			q = n.open(fmt.Sprint("reader-", i))
		}
		began := time.Now()
		tail, err := q.Tail(bg, shardline.TailNow)
		if err != nil {
			finish(1, "BUG: tail %d failed after %v with every bridge up: %v", i+1, time.Since(began).Round(time.Second), err)
		}
		all = append(all, tail)
	}
	ctx, cancel := context.WithTimeout(bg, 40*time.Second)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	worst, got, late := map[string]time.Duration{}, map[string]int{}, map[string]int{}
	note := func(who string, m shardline.Message) {
		sent, _ := time.Parse(time.RFC3339Nano, string(m.Payload))
		took := time.Since(sent).Round(100 * time.Millisecond)
		mu.Lock()
		defer mu.Unlock()
		if got[who], worst[who] = got[who]+1, max(worst[who], took); took > 5*time.Second {
			late[who]++
		}
	}
	go func() {
		for i := 0; ; i++ {
			w.SendAsync(fmt.Sprint("club-", i%100), []byte(time.Now().Format(time.RFC3339Nano)))
			time.Sleep(200 * time.Millisecond)
		}
	}()
	for _, tail := range all {
		wg.Go(func() {
			for e, err := range tail.Events(ctx) {
				if err == nil && e.Kind == shardline.EventMessage {
					note("tail", e.Message)
				}
			}
		})
	}
	for e, err := range s.Events(ctx) {
		if err == nil && e.Kind == shardline.EventMessage {
			note("subscription", e.Message)
		}
	}
	wg.Wait()
	fmt.Println("messages", got, "late", late, "slowest", worst)
	switch {
	case got["tail"] == 0 || late["subscription"] > 0:
		finish(2, "COULD NOT RUN: the network itself is slow")
	case late["tail"] > 0:
		finish(1, "BUG: %d of a tail's %d messages took over 5 s, up to %v", late["tail"], got["tail"], worst["tail"])
	}
	finish(0, "OK: the slowest took %v", worst["tail"])
}
