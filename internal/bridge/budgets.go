package bridge

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// A user's bursts are those of two devices that join all that they may, and read it twice.
	joinBurst = 2 * wire.MaxChannels
	readBurst = 4 * wire.MaxChannels
	// A link whose join would wait over longestJoinWait for the budget is closed.
	longestJoinWait = 5 * time.Second
	maxBudgets      = 1 << 16
)

// userBudget is what all of a user's devices may ask of this bridge. Each channel that is joined can
// start a feed, and each that is read costs a lookup at its home.
type userBudget struct{ joins, reads, signals *rate.Limiter }

// userBudgets outlast links, so that dialling again gains nothing.
type userBudgets struct {
	*lru.Cache[string, userBudget]
}

func newUserBudgets() userBudgets {
	// New fails only for a size below 1.
	cache, _ := lru.New[string, userBudget](maxBudgets)
	return userBudgets{cache}
}

func (b userBudgets) of(user string) userBudget {
	budget, known := b.Get(user)
	if !known {
		budget = userBudget{rate.NewLimiter(1, joinBurst), rate.NewLimiter(1, readBurst), rate.NewLimiter(signalRate, signalBurst)}
		if earlier, raced, _ := b.PeekOrAdd(user, budget); raced {
			return earlier
		}
	}
	return budget
}

// payForJoins charges little for the channels that have a feed already, as most have when a peer fails over.
// It returns how long a Join, a Watch or a Listen must wait.
func (s *session) payForJoins(frame *wire.Frame) (time.Duration, *wire.Problem) {
	if listenings := len(frame.GetListen().GetAdds()); listenings > 0 {
		// They touch no disk.
		const listeningsPerJoin = 16
		return pay(s.budget.joins, s.netmap.Load().Limits.Filled().UserJoinRate, 1+listenings/listeningsPerJoin, longestJoinWait, "joins")
	}
	wants, interests := frame.GetJoin().GetWants(), frame.GetWatch().GetInterests()
	if len(wants)+len(interests) == 0 {
		return 0, nil
	}
	// A short list is not worth a turn at the lock, while its full price leaves enough for all of a device's channels.
	const short, fedPerJoin = 64, 32
	channels, fed := len(wants)+len(interests), 0
	if channels > short || s.budget.joins.Tokens() < float64(wire.MaxChannels+channels) {
		s.hub.DoBehind(func(time.Duration) {
			for _, want := range wants {
				if s.feeds.Follows(want.Channel) {
					fed++
				}
			}
			for _, interest := range interests {
				if s.feeds.Watches(interest.Channel) {
					fed++
				}
			}
		})
	}
	channels = max(channels-fed+fed/fedPerJoin, 1)
	return pay(s.budget.joins, s.netmap.Load().Limits.Filled().UserJoinRate, channels, longestJoinWait, "joins")
}

func (s *session) payForReads(channels int) *wire.Problem {
	_, problem := pay(s.budget.reads, s.netmap.Load().Limits.Filled().UserReadRate, channels, 0, "reads")
	return problem
}

func pay(budget *rate.Limiter, perSecond int64, channels int, longest time.Duration, what string) (time.Duration, *wire.Problem) {
	budget.SetLimit(rate.Limit(perSecond))
	turn := budget.ReserveN(time.Now(), min(channels, budget.Burst()))
	wait := turn.Delay()
	if wait > longest {
		turn.Cancel()
		return 0, wire.Problemf(wire.Code_CODE_OVERLOADED, "the user's devices are over the limit of %s a second", what).WithRetry(wait)
	}
	return wait, nil
}
