package outbox

import (
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

type farRig struct{ *rig }

func (farRig) RTT() time.Duration { return 300 * time.Millisecond }

// What a cut held up arrives from the bridge at once, and from the leader's quorum two round trips later.
func TestAFarPeerTellsTheAnswersAfterACutFromAQueue(t *testing.T) {
	const healed = 6 * time.Second
	for apart, queue := range map[time.Duration]bool{600 * time.Millisecond: false, 2 * time.Second: true} {
		r := &rig{granted: true}
		r.Outbox = New(r, farRig{r})
		r.CheckLinks(0)
		for key := range 2 {
			r.Add(0, &Send{Frame: &wire.Send{Channel: "c", Key: strconv.Itoa(key)}, Done: func(*wire.Ack) {}})
		}
		r.Ack(healed, &wire.Ack{Attempt: r.sent[0].Attempt})
		r.Ack(healed+apart, &wire.Ack{Attempt: r.sent[1].Attempt})
		if got := r.congested(healed+apart, Home{}); got != queue {
			t.Errorf("after late answers %v apart, congested is %v", apart, got)
		}
	}
}
