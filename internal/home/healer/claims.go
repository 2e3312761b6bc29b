package healer

import (
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
)

// claims has, for one shard, the latest record that each bridge has told of or signed, while that is not believed.
type claims map[identity.Key]replica.Record

func (cs claims) note(by identity.Key, record replica.Record) {
	if record.Newer(cs[by]) {
		cs[by] = record
	}
}

// seconded reports whether two bridges claim a record.
func (cs claims) seconded(record replica.Record) bool {
	count := 0
	for _, claim := range cs {
		if claim == record {
			count++
		}
	}
	return count >= 2
}
