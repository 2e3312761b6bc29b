package admit

import (
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// keeping is the longest time for which messages have been kept since the cutoff's last leap, in milliseconds.
type keeping int64

func (k *keeping) leaps(progress *savepb.Progress) bool {
	now := keeping(chain.Stamp(progress.Stamp).UnixMilli() - chain.Stamp(progress.Cutoff).UnixMilli())
	leapt := progress.Cutoff != 0 && (*k == 0 || now+keeping(apply.CutoffLeap.Milliseconds()) < *k)
	if leapt || now > *k {
		*k = now
	}
	return leapt
}
