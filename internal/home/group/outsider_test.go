package group

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// openFollowing begins a following backup's link, and reads the seat's first answer.
func openFollowing(t *testing.T, h *Host, user string) (stream, error) {
	near, far := link.Pipe(identity.Key{})
	t.Cleanup(near.Close)
	go h.ServeFollower(far, user, func() *wire.Problem { return nil }, func() {})
	st := stream{link: near, until: t.Context()}
	if err := st.send(&savepb.Packet{Kind: &savepb.Packet_Inquiry{Inquiry: true}}); err != nil {
		return st, err
	}
	_, err := st.receive()
	return st, err
}

func TestAFollowingBackupCannotMakeASeatHoldWithoutBound(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save("club", "key", nil)
	h := c.awaitLeader().host.Load()
	for marks, refusal := range map[int]string{store.MarksPerPage: "more channels", 100_000: "parts"} {
		st, some := must(openFollowing(t, h, "hostile")), new(savepb.Marks)
		for range marks {
			some.Marks = append(some.Marks, new(savepb.Mark))
		}
		for range 100_000 / marks {
			st.link.Queue(wire.Group(savepb.Encode(&savepb.Packet{Kind: &savepb.Packet_Marks{Marks: some}})))
		}
		st.link.Flush()
		if _, err := st.receive(); err == nil || !strings.Contains(err.Error(), refusal) {
			t.Errorf("packets of %d marks ended the link with %v", marks, err)
		}
	}
	for i := range maxFollowers + 1 {
		if _, err := openFollowing(t, h, "greedy"); (err == nil) != (i < maxFollowers) {
			t.Errorf("link %d of one user got %v", i+1, err)
		}
	}
	if _, err := openFollowing(t, h, "backup"); err != nil {
		t.Errorf("another user was kept out: %v", err)
	}
}
