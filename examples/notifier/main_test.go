package main

import (
	"reflect"
	"testing"

	"github.com/shardline/shardline"
)

func TestTheQueueTellsOfEveryGap(t *testing.T) {
	through := shardline.ID{1}
	for kind, want := range map[shardline.EventKind]entry{
		shardline.EventReset:   {Reset: &boundary{2, through}},
		shardline.EventExpired: {Expired: &boundary{2, through}},
	} {
		if got, due := entryFor(shardline.TailEvent{Kind: kind, Shard: 2, Through: through}); !due || !reflect.DeepEqual(got, want) {
			t.Errorf("%v gave %+v", kind, got)
		}
	}
}
