package serving

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/shardline/shardline/internal/bridge/fleet"
	"github.com/shardline/shardline/internal/home/intake"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/netmap"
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
type userBudget struct {
	user string
	of   [fleet.Budgets]*rate.Limiter
	// pass is one for all the devices, which would otherwise take all that a congested bridge gives.
	pass *intake.Pass
}

// UserLimits returns what one user may have of a bridge, or of all gateways together.
func UserLimits(m *netmap.Map) fleet.Limits {
	l := m.Limits.Filled()
	return fleet.Limits{
		Places: int(l.UserPlaces), Bursts: bursts,
		Rates: [...]float64{fleet.Joins: float64(l.UserJoinRate), fleet.Reads: float64(l.UserReadRate), fleet.Signals: signalRate},
	}
}

var bursts = [...]float64{fleet.Joins: joinBurst, fleet.Reads: readBurst, fleet.Signals: signalBurst}

// userBudgets outlast links, so that dialling again gains nothing.
type userBudgets struct {
	*lru.Cache[string, userBudget]
}

func newUserBudgets() userBudgets {
	// New fails only for a size below 1.
	cache, _ := lru.New[string, userBudget](maxBudgets)
	return userBudgets{cache}
}

func (all userBudgets) of(user string) userBudget {
	budget, known := all.Get(user)
	if !known {
		budget.user, budget.pass = user, new(intake.Pass)
		for kind, burst := range bursts {
			budget.of[kind] = rate.NewLimiter(1, int(burst))
		}
		if earlier, raced, _ := all.PeekOrAdd(user, budget); raced {
			return earlier
		}
	}
	return budget
}

// payForJoins charges little for the channels that have a feed already, as most have when a peer fails over.
// It returns how long a Join, a Watch or a Listen must wait.
func (s *session) payForJoins(frame *wire.Frame) (time.Duration, *wire.Problem) {
	// A drop is only a lookup, but under the lock.
	const dropsPerAdd = 4
	if listenings := len(frame.GetListen().GetAdds()) + len(frame.GetListen().GetDrops())/dropsPerAdd; listenings > 0 {
		// They touch no disk.
		const listeningsPerJoin = 16
		return s.server.pay(s.budget, fleet.Joins, 1+listenings/listeningsPerJoin, longestJoinWait)
	}
	wants, interests := frame.GetJoin().GetWants(), frame.GetWatch().GetInterests()
	if len(wants)+len(interests) == 0 {
		return 0, nil
	}
	// A short list is not worth a turn at the lock, while its full price leaves enough for all of a device's channels.
	const short, fedPerJoin = 64, 32
	channels, fed := len(wants)+len(interests), 0
	if channels > short || s.budget.of[fleet.Joins].Tokens() < float64(wire.MaxChannels+channels) {
		s.server.Hub.Do(hub.Behind, func(time.Duration) {
			for _, want := range wants {
				if s.server.Feeds.Follows(want.Channel) {
					fed++
				}
			}
			for _, interest := range interests {
				if s.server.Feeds.Watches(interest.Channel) {
					fed++
				}
			}
		})
	}
	channels = max(channels-fed+fed/fedPerJoin, 1)
	return s.server.pay(s.budget, fleet.Joins, channels, longestJoinWait)
}

func (s *session) payForReads(channels int) *wire.Problem {
	_, problem := s.server.pay(s.budget, fleet.Reads, channels, 0)
	return problem
}

func (srv *Server) pay(user userBudget, kind fleet.Budget, count int, longest time.Duration) (time.Duration, *wire.Problem) {
	budget := user.of[kind]
	budget.SetLimit(rate.Limit(UserLimits(srv.Maps.Current()).Rates[kind]))
	count = min(count, budget.Burst())
	turn := budget.ReserveN(time.Now(), count)
	wait := turn.Delay()
	if wait > longest {
		turn.Cancel()
		return 0, wire.Problemf(wire.Code_CODE_OVERLOADED, "the user's devices are over the limit of %s a second", kind).WithRetry(wait)
	}
	srv.meter.spend(user.user, kind, count)
	return wait, nil
}
