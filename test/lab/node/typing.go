package node

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/shardline/shardline/test/lab/trace"
)

const (
	// A user types for two signals before each post.
	typingGapMS    = 3000
	typingLifetime = 6 * time.Second
	// meanVisit is how long a user stays in one channel.
	meanVisit = 50 * time.Second
)

// typeBeforePosts puts its time in each signal.
func (a *actor) typeBeforePosts(s *session, _ *rand.Rand) {
	next := max(a.clock().Now(), 0)
	for _, line := range a.Lines {
		for at := line.At - 2*typingGapMS; line.Op == trace.OpSend && at < line.At; at += typingGapMS {
			if at < next {
				continue
			} else if !a.sleepUntil(s.ctx, at) {
				return
			}
			next = at + typingGapMS
			if s.client.signal(s.ctx, line.Channel, strconv.AppendInt(nil, at, 10)) == nil {
				a.mu.Lock()
				a.figures.Counters.Add(map[string]int64{"signals_sent": 1})
				a.mu.Unlock()
			}
		}
	}
}

// seeTyping listens in the channel that is on the screen.
func (a *actor) seeTyping(s *session, random *rand.Rand) {
	for s.ctx.Err() == nil && a.clock().Now() < a.cast.DurationMS {
		channel, last := a.Channels[random.IntN(len(a.Channels))], map[string]int64{}
		visit, leave := context.WithTimeout(s.ctx, time.Duration(random.ExpFloat64()*float64(meanVisit)))
		enteredAt := a.clock().Now()
		for heard := range s.client.listen(visit, channel) {
			sentAt, err := strconv.ParseInt(string(heard.Payload), 10, 64)
			if err != nil {
				continue // It had ended on its way.
			}
			a.mu.Lock()
			if before, known := last[heard.User]; known && sentAt <= before {
				a.fail("heard the signal that %s made at %d ms after that of %d ms", heard.User, sentAt, before)
			} else if sentAt > enteredAt {
				a.figures.Signal.Add(a.clock().NowUS()-sentAt*1000, 1)
			}
			a.mu.Unlock()
			last[heard.User] = sentAt
		}
		<-visit.Done()
		leave()
	}
}
