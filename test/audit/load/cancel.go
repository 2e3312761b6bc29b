package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/test/audit/phone"
	"github.com/shardline/shardline/test/audit/record"
)

// lapseOfDoubt is how long a channel's later posts may wait for one that was cancelled in doubt.
const lapseOfDoubt = 15 * time.Second

// Waver has a phone, which is none of the load's peers, take back each of its posts a moment after it has sent it.
func (l *Load) Waver(p *Phone) {
	for _, channel := range l.Channels {
		l.spawn(&l.talkers, func(random *rand.Rand) {
			for lane := l.newLane(random, p.Peer, channel); pause(l.talking, about(random, time.Second)); {
				if lane.waver(p) == record.MaybeSaved {
					pause(l.talking, lapseOfDoubt)
				}
			}
		})
	}
}

func (l *lane) waver(p *Phone) record.Outcome {
	d, after := l.draft(1000), pick(l.random, []time.Duration{0, 2 * time.Millisecond, 20 * time.Millisecond, 2 * time.Second})
	request := phone.Request{"kind": "cancel", "channel": d.Channel, "key": d.Key, "payload": d.payload, "afterMs": about(l.random, after).Milliseconds()}
	attempt := record.Attempt{Patient: true}
	p.call(l.settling, &attempt.Call, func(ctx context.Context) error {
		return ask(p.process.Load(), request, func(r reply) { attempt.ID, attempt.Seq, attempt.SavedBy = r.ID, r.Seq, r.SavedBy })(ctx)
	})
	l.note(d, attempt)
	l.Out.Write(record.Entry{Post: &d.Post})
	return attempt.Outcome
}

// Sleep has a phone's app go to the background for a time.
func (l *Load) Sleep(p *Phone, lasts time.Duration) error {
	defer l.Out.Note(record.Window{Kind: record.Away, Peers: []string{p.Name}})()
	move := func(background bool) error {
		return ask(p.process.Load(), phone.Request{"kind": "background", "background": background}, func(reply) {})(context.Background())
	}
	err := move(true)
	time.Sleep(lasts)
	return errors.Join(err, move(false))
}
