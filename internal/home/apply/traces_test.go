package apply

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
)

func TestTheTraceOfAPostThatWasRecoveredInDoubtCoversIt(t *testing.T) {
	t.Parallel()
	fields := chain.Fields{ID: chain.NewID(200, 0, 1, 1), FirstID: chain.NewID(100, 0, 0, 0), User: "ada", Key: "k", Payload: []byte("text")}
	post, traces := chain.Record(chain.AppendRecord(nil, fields)), NewTraceIndex()
	traces.Add(NewTombstone("club", post, nil).Under(300))
	if !traces.Covers("club", post, 100) {
		t.Error("a restore would serve the deleted post")
	}
}

func TestTheTraceOfARecoveredPostCountsUntilItsLastIDHasExpired(t *testing.T) {
	t.Parallel()
	fields := chain.Fields{ID: chain.NewID(200, 0, 1, 1), FirstID: chain.NewID(100, 0, 0, 7), User: "ada", Key: "k", Payload: []byte("text")}
	trace := NewTombstone("club", chain.AppendRecord(nil, fields), nil).Under(300)
	if !trace.TracesAMessageFrom(150) || !trace.TracesAMessageFrom(200) || trace.TracesAMessageFrom(201) || trace.LacksClue() {
		t.Error("a restore under a longer retention would pass over it, or no cutoff does")
	}
}
