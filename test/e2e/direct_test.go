package e2e

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestOneSmallGrantCoversAUsersDirectMessagesAndNoOthers(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	options := func(user string) shardline.Options {
		options := c.Options(user)
		options.Identity, options.Listener = identity.Generate(), cluster.Listen()
		grant := c.Operate("grant", user, "--identity", identity.Of(options.Identity).String(), "--member", "dm/")
		options.Grant = func(context.Context, string) (string, error) { return grant, nil }
		return options
	}
	const channel = "dm/ada/bob"
	var devices []*member
	for i := range 8 {
		devices = append(devices, join(t, c, options([]string{"ada", "bob"}[i%2]), channel))
	}
	crier := &speaker{Peer: devices[0].Peer, channel: channel}
	cluster.Eventually(t, func() error {
		crier.post(t, 1)
		for _, device := range devices {
			if device.Status().Counters.FromPeers > 0 {
				return nil
			}
		}
		return errors.New("no relay has honoured a ticket")
	})
	crier.awaitHeard(t, devices)
	for _, user := range []string{"eve", "ada/bob", "ad", "dm"} {
		outsider := c.Open(options(user))
		_, posting := outsider.Send(patient(t), channel, nil)
		_, reading := outsider.Heads(patient(t), []string{channel})
		wantText(t, fmt.Sprint(posting, reading), "denied: no current grant allows posting", "denied: no current grant allows reading")
	}
}
