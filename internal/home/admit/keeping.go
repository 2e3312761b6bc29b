package admit

import "github.com/shardline/shardline/internal/home/apply"

// keeping is the longest time for which messages have been kept since the cutoff's last leap, in milliseconds.
type keeping int64

func (k *keeping) leaps(step apply.Step) bool {
	now := keeping(step.To.UnixMilli() - step.Cutoff.UnixMilli())
	leapt := step.Cutoff != 0 && (*k == 0 || now+keeping(apply.CutoffLeap.Milliseconds()) < *k)
	if leapt || now > *k {
		*k = now
	}
	return leapt
}
