package load

import (
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

// trespass tries to post, read and subscribe without a grant.
func (l *Load) trespass(random *rand.Rand) {
	s := l.newSubscriber(record.Stream{Name: "trespasses", Channels: l.Channels[:1], After: "start", Forbidden: true})
	for pause(l.talking, about(random, 300*time.Millisecond)) {
		lane := l.newLane(random, l.Stranger, pick(random, l.Channels))
		d := lane.draft(100)
		d.Want = record.Denied
		lane.attempt(l.settling, l.Stranger, d)
		l.Out.Write(record.Entry{Post: &d.Post})
		l.ask(l.settling, l.Stranger, &record.Query{Channel: lane.channel, Limit: 5, Forbidden: true})
		s.connect(l.talking, l.Stranger)
	}
}
