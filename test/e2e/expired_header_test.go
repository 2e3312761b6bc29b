package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestALongAnswerHasItsExpiryInAHeader(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	peer := c.Peers[0]
	cluster.NewLedger(t).Post(peer, "talk")
	c.Operate("network", "set", "--retention", "1s", "--yes")
	cluster.Eventually(t, func() error {
		_, end := cluster.History(t, peer, url.Values{"channel": {"talk"}})
		return containing(fmt.Sprint(end.ExpiredThrough), "1")
	})
	c.Operate("network", "set", "--retention", "0")
	cluster.Eventually(t, func() error {
		_, err := peer.Client.Send(patient(t), "talk", "long", make([]byte, shardline.MaxPayloadBytes))
		return err
	})
	request := cluster.Must(http.NewRequestWithContext(patient(t), http.MethodGet, peer.Client.API+"/v1/messages?channel=talk", nil))
	request.Header.Set("Authorization", "Bearer "+peer.Client.Token)
	response, err := http.DefaultClient.Do(request)
	must(err)
	defer response.Body.Close()
	if got := response.Header.Get("Shardline-Expired-Through"); got != "1" {
		t.Errorf("%s, with an expiry through %q", response.Status, got)
	}
}
