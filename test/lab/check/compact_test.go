package check_test

import (
	"testing"

	"github.com/shardline/shardline/test/lab/record"
)

func TestCompactRecordsGetTheSameVerdicts(t *testing.T) {
	for _, verdict := range verdicts {
		r := newRun()
		verdict.spoil(r)
		r.receiver.Watched = append(r.receiver.Watched, record.Heads{Channel: channel + "-è"}, record.Heads{Channel: channel + "-é"})
		r.receiver.Watched = append([]record.Heads{{Channel: channel[:2]}}, r.receiver.Watched...)
		r.sender.Compact, r.receiver.Compact = true, true
		if got := r.check(t); got.Broken != verdict.want {
			t.Errorf("%s: got %+v, want %+v: %q", verdict.name, got.Broken, verdict.want, got.Findings)
		}
	}
}
