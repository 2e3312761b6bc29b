package operate

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAVerdictThatSeveralSeatsHoldIsListedOnce(t *testing.T) {
	holds := func(slow string, finding wire.Finding) Report {
		return Report{Status: &bridge.Status{Shards: []bridge.ShardStatus{{Status: group.Status{Shard: 4, Slow: slow, Finding: finding.Label()}}}}}
	}
	got := Survey{holds("b2", wire.Finding_FINDING_SLOW_DISK), {}, holds("b2", wire.Finding_FINDING_SLOW_DISK), holds("", wire.Finding_FINDING_SOUND)}.SlowSeats()
	if len(got) != 1 || !strings.HasPrefix(got[0], "b2 has a far slower disk than the other two bridges of shard 4") {
		t.Errorf("the verdicts are %q", got)
	}
}
