package admit

import (
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// keeping has the longest time for which messages have been kept since a cutoff's last leap, in milliseconds.
type keeping struct {
	all int64
	own map[expiry.Scope]int64
}

func (k *keeping) leaps(step apply.Step) (leapt bool) {
	follow := func(longest int64, cutoff chain.Stamp) int64 {
		now := step.To.UnixMilli() - cutoff.UnixMilli()
		if cutoff != 0 && (longest == 0 || now+apply.CutoffLeap.Milliseconds() < longest) {
			leapt = true
			return now
		}
		return max(longest, now)
	}
	k.all = follow(k.all, step.Cutoff.All)
	for scope, cutoff := range step.Cutoff.Own.Each() {
		if k.own == nil {
			k.own = map[expiry.Scope]int64{}
		}
		k.own[scope] = follow(k.own[scope], cutoff)
	}
	return leapt
}
