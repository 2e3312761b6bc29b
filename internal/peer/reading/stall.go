package reading

import (
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// Stall places channels whose homes gave no answer, as those come back. Every channel that is asked for counts against
// the user's reads, so one scout asks for each home until that is back. A channel that is denied cannot be the scout.
// A scout that others wait for asks only for its head, since its own position may fail where theirs would not.
type Stall struct {
	subscription *Subscription
	channels     []*channel
	// interrupt ends the present request, since other channels have become worth asking for.
	interrupt func()
	// back has the homes whose channels ask for themselves. It lasts until a request ends by itself, or two homes'
	// scouts could interrupt each other without end.
	back        map[uint32]bool
	interrupted bool
	appealed    map[*channel]bool
}

// Request returns the next download to run, whose outcome goes to End. Its callbacks reach the subscription through enter.
func (t *Stall) Request(live Live, interrupt func(), enter func(func(Live))) Request {
	t.interrupt, t.interrupted = interrupt, false
	asked, scouting := t.pick(live)
	request := Request{
		AwaitsGrant: true,
		Span: func(query int, span *wire.Span) error {
			enter(func(live Live) {
				if c := asked[query]; span.Problem != nil {
					t.subscription.refuse(live, c, span.Problem)
				} else if !scouting[c] {
					t.subscription.place(live, c, span, false)
				}
				t.relieve(live, asked[query], scouting)
			})
			return nil
		},
		Appealed: func(query int) {
			enter(func(live Live) {
				t.appealed[asked[query]] = true
				t.relieve(live, asked[query], scouting)
			})
		},
	}
	for _, c := range asked {
		c.noteAsking(live)
		from := c.from
		if scouting[c] {
			from = Position{From: FromHead}
		}
		request.Queries = append(request.Queries, from.Query(c.name))
	}
	return request
}

// pick returns the channels to ask for, and which of them others wait for.
func (t *Stall) pick(live Live) (asked []*channel, scouting map[*channel]bool) {
	scouts, scouting := map[uint32]*channel{}, map[*channel]bool{}
	for _, c := range t.channels {
		if c.denied != nil {
			t.appealed[c] = true
		}
		switch home, _ := live.Home(c.name); {
		case t.back[home] || t.appealed[c]:
			asked = append(asked, c)
		case scouts[home] == nil:
			asked, scouts[home] = append(asked, c), c
		default:
			scouting[scouts[home]] = true
		}
	}
	return asked, scouting
}

// relieve has the channels that waited for a scout ask for themselves.
func (t *Stall) relieve(live Live, c *channel, scouting map[*channel]bool) {
	if scouting[c] {
		home, _ := live.Home(c.name)
		t.back[home], t.interrupted = true, true
		t.interrupt()
	}
}

// End takes a download's outcome. It reports whether another is needed, and after what wait.
func (t *Stall) End(live Live, err error) (wait time.Duration, again bool) {
	if !t.interrupted {
		clear(t.back)
	}
	problem, _ := errors.AsType[*wire.Problem](err)
	for _, c := range t.channels {
		if problem.Permanent() && !c.placed {
			t.subscription.refuse(live, c, problem)
		}
	}
	t.channels = slices.DeleteFunc(t.channels, func(c *channel) bool { return c.placed || c.removed })
	return problem.Retry(), len(t.channels) > 0
}
