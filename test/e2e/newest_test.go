package e2e

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAStreamThatWantsOnlyTheNewestIsToldOfEachGapAndCanFillIt(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 3}), cluster.NewLedger(t)
	post := func(count int) {
		for range count {
			ledger.Post(c.Peers[0], "talk")
		}
	}
	post(6)
	reader := cluster.NewReader(t, c.Peers[0], url.Values{"channel": {"talk"}, "last": {"3"}, "newest": {"3"}})
	awaitDeliveries(t, reader, 3)
	reader.Leave()
	post(3)
	reader.Resume(c.Peers[1])
	awaitDeliveries(t, reader, 6)
	reader.Leave()
	c.Bridges[0].Kill()
	post(20)
	reader.Resume(c.Peers[2])
	post(1)
	cluster.Eventually(t, func() error { return lastSeqIs(reader, 30) })

	gaps, got := reader.Notices(httpapi.EventGap), reader.Deliveries()
	if len(gaps) != 1 || gaps[0].Delivered != 6 || gaps[0].Cursor.Seq != 9+gaps[0].Skipped || len(got) > 6+3+1 {
		t.Fatalf("the stream gave %d messages, and the gaps %+v", len(got), gaps)
	}
	filling, _ := cluster.History(t, c.Peers[2], url.Values{
		"channel": {"talk"}, "order": {"desc"}, "before": {got[6].ID.String()}, "limit": {strconv.FormatUint(gaps[0].Skipped, 10)},
	})
	var seqs []uint64
	for _, delivery := range got {
		filling = append(filling, delivery.Message)
	}
	for _, message := range filling {
		seqs = append(seqs, message.Seq)
	}
	if slices.Sort(seqs); len(seqs) != 27 || len(slices.Compact(seqs)) != 27 || seqs[0] != 4 {
		t.Errorf("the stream and the filling of its gap have %v, want 4 to 30", seqs)
	}
}

func lastSeqIs(reader *cluster.Reader, seq uint64) error {
	if got := reader.Deliveries(); got[len(got)-1].Seq != seq {
		return fmt.Errorf("the stream is at #%d, not #%d", got[len(got)-1].Seq, seq)
	}
	return nil
}

func TestASubscriptionThatFallsFarBehindTakesOnlyTheNewest(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), patient(t)
	talker, phone := c.Open(c.Options("talker")), c.Open(c.Options("phone"))
	subscription := cluster.Must(phone.Subscribe(ctx, map[string]shardline.Position{"talk": shardline.Now().Newest(2)}))
	defer subscription.Close()
	// More than a peer's live window holds.
	const posts = 50
	// One user gets 6 MiB of the default burst, so a fast machine's last posts would be refused.
	c.Operate("network", "set", "--channel-byte-burst", fmt.Sprint(2*posts*shardline.MaxPayloadBytes))
	for range posts {
		cluster.Must(talker.Send(ctx, "talk", make([]byte, shardline.MaxPayloadBytes)))
	}
	var at, skipped uint64
	for event, err := range subscription.Events(ctx) {
		must(err)
		if event.Kind != shardline.EventGap && event.Kind != shardline.EventMessage {
			continue
		}
		if at, skipped = at+max(event.Skipped, 1), skipped+event.Skipped; event.Cursor.Seq != at {
			t.Fatalf("a %s event leads to #%d, want #%d", event.Kind, event.Cursor.Seq, at)
		}
		if at == posts {
			break
		}
	}
	if skipped != posts-2 {
		t.Errorf("it skipped %d of %d messages", skipped, posts)
	}
}
