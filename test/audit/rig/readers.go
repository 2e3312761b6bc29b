package rig

import (
	"fmt"
	"time"

	"github.com/shardline/shardline/test/audit/load"
	"github.com/shardline/shardline/test/audit/record"
)

// tailed plays other scenarios, with tails and with subscribers that want only the newest messages.
func tailed(plays ...func(*rig)) func(*rig) {
	return func(r *rig) {
		var backends []*load.Peer
		for i := range shards {
			backend := r.backend(fmt.Sprint("backend-", i), "audit/")
			backend.Tail = true
			backends = append(backends, r.openWith(backend.User, backend.Grant, i).Peer)
		}
		r.load.Tail(backends)
		r.load.Skim()
		for _, play := range plays {
			r.rest(outage / 2)
			play(r)
		}
	}
}

// asleep has one phone cancel its posts, online and cut off, while the others go to the background and back.
func asleep(r *rig) {
	waverer := r.openPhone(len(r.phones))
	r.load.Waver(waverer)
	stop, slept := make(chan struct{}), make(chan error)
	go func() {
		slept <- attempt(func() {
			for turn := 0; ; turn++ {
				must(r.load.Sleep(r.phones[turn%len(r.phones)], time.Duration(1+turn%5)*time.Second))
				select {
				case <-stop:
					return
				case <-time.After(outage / 2):
				}
			}
		})
	}()
	defer func() { close(stop); must(<-slept) }()
	singleFaults(r)
	defer r.note(record.Window{Kind: record.Away, Peers: []string{waverer.Name}})()
	must(waverer.Cut(true))
	r.rest(2 * outage)
	must(waverer.Cut(false))
}
