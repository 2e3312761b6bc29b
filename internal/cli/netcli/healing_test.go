package netcli

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// surveyOfB has a shard for each of the leaders. Only the bridge b has answered.
func surveyOfB(holders [netmap.Seats]string, leaders ...string) (*netmap.Map, operate.Survey) {
	m, status := new(netmap.Map), new(bridge.Status)
	for shard, leader := range leaders {
		m.Shards = append(m.Shards, netmap.Shard{Seats: [netmap.Seats]string{"a", "b", "c"}})
		status.Shards = append(status.Shards, bridge.ShardStatus{Status: group.Status{Shard: uint32(shard), Leader: leader, Holders: holders, Applied: 1}})
	}
	return m, operate.Survey{{Name: "b", Status: status}}
}

func TestStatusPromisesNoHealingToAShardWhoseLeaderHasJustDied(t *testing.T) {
	m, survey := surveyOfB([netmap.Seats]string{"a", "b", ""}, "b", "")
	survey[0].Status.Healing.Notes = []string{
		"shard 0: the seat of c is vacant, and another bridge gets it in 9m47s",
		"shard 1: the seat of c is vacant, and another bridge gets it in 9m47s",
	}
	var shown strings.Builder
	table := cli.NewTable(&shown)
	withdrawPromises(m, survey)
	showHealing(table, survey)
	want := `
healing: shard 0: the seat of c is vacant, and another bridge gets it in 9m47s
healing: shard 1: the seat of c is vacant, and healing waits for the shard to have a leader, since it never forces
`
	if err := table.Flush(); err != nil || shown.String() != want {
		t.Errorf("the status says %s(%v)", &shown, err)
	}
}
