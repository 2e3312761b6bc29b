package admit

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// mostNamed is how many of each kind Busiest names.
const mostNamed = 5

// Load is what a user or a channel has had of a shard in about the last ten seconds.
type Load struct {
	Name              string  `json:"name"`
	BytesPerSecond    float64 `json:"bytes_per_second"`
	RefusalsPerSecond float64 `json:"refusals_per_second"`
}

// Busiest has the few users and channels that saved most, and the few that were refused most.
type Busiest struct {
	Users    []Load `json:"users,omitempty"`
	Channels []Load `json:"channels,omitempty"`
}

// Busiest is empty unless the seat leads. It takes a few milliseconds.
func (d *Desk) Busiest(now time.Duration) Busiest {
	if !d.serving {
		return Busiest{}
	}
	return Busiest{
		Users:    Heaviest(d.users.loads(now, func(u *user) *account { return &u.account })),
		Channels: Heaviest(d.channels.loads(now, func(c *channel) *account { return &c.account })),
	}
}

func (a accounts[T]) loads(now time.Duration, of func(*T) *account) (loads []Load) {
	values := a.Values()
	for i, name := range a.Keys() {
		const noticeable = 0.5
		if use, refusals := of(values[i]).use.value(now), of(values[i]).refusals.value(now); max(use, refusals) > noticeable {
			loads = append(loads, Load{wire.ShownName(name), use / useLife.Seconds(), refusals / useLife.Seconds()})
		}
	}
	return loads
}

// Heaviest keeps the loads that saved most, heaviest first, and then those of the rest that were refused most.
func Heaviest(loads []Load) []Load {
	slices.SortFunc(loads, func(a, b Load) int { return cmp.Compare(b.BytesPerSecond, a.BytesPerSecond) })
	saved := min(len(loads), mostNamed)
	refused := slices.DeleteFunc(loads[saved:], func(l Load) bool { return l.RefusalsPerSecond == 0 })
	slices.SortFunc(refused, func(a, b Load) int { return cmp.Compare(b.RefusalsPerSecond, a.RefusalsPerSecond) })
	return slices.Concat(loads[:saved], refused[:min(len(refused), mostNamed)])
}
