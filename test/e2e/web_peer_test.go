package e2e

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// secureBridges gives every bridge a certificate and a wss:// URL, and returns the file of the authority.
func secureBridges(t *testing.T, c *cluster.Cluster) (urls []string, authority string) {
	dir, hosts := t.TempDir(), ""
	issueCertificate(dir, "127.0.0.1", time.Now().Add(time.Hour))
	for _, listed := range c.Map().Bridges {
		restartWithCertificate(c.Node(listed.Name), dir)
		urls = append(urls, strings.Replace(listed.Web, "ws:", "wss:", 1))
		hosts += fmt.Sprintln(listed.Name, listed.Address, listed.Key, "web="+urls[len(urls)-1])
	}
	cluster.WriteFile(filepath.Join(dir, "hosts.txt"), hosts)
	c.Operate("network", "add", filepath.Join(dir, "hosts.txt"))
	authority = filepath.Join(dir, "cert.pem")
	awaitHealthyUnder(t, c, authority)
	return urls, authority
}

func awaitHealthyUnder(t *testing.T, c *cluster.Cluster, authority string) {
	cluster.Eventually(t, func() error {
		return cluster.TryProgram(t, "", "env", "SSL_CERT_FILE="+authority, cluster.Binary(t), "network", "check", "--dir", c.Dir).Err
	})
}

func restartOnWeb(peer *cluster.Node, urls []string, flags ...string) {
	peer.Terminate()
	peer.Argv = slices.DeleteFunc(peer.Argv, func(word string) bool {
		return strings.HasPrefix(word, "--bridge=") || strings.HasPrefix(word, "--listen=")
	})
	peer.Argv = append(append(peer.Argv, "--bridge="+strings.Join(urls, ",")), flags...)
	peer.Start()
}

func awaitBothBridges(t *testing.T, status func() shardline.Status) (now shardline.Status) {
	t.Helper()
	cluster.Eventually(t, func() error {
		if now = status(); now.Bridge == "" || now.Standby == "" {
			return fmt.Errorf("the peer has not both its bridges: %+v", now)
		}
		return nil
	})
	return now
}

func TestPeersOnWebSocketsGetEveryPostThroughAKillAndAFreeze(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 3})
	urls, authority := secureBridges(t, c)
	for _, peer := range c.Peers[:2] {
		restartOnWeb(peer, urls, "--web-ca", authority)
	}
	ledger := cluster.NewLedger(t)
	subscribeAll(ledger, c.Peers, "club")
	stop := ledger.Load(c.Peers, []string{"club"}, 200*time.Millisecond)
	for _, fault := range [][2]func(*cluster.Node){{(*cluster.Node).Kill, (*cluster.Node).Start}, {(*cluster.Node).Pause, (*cluster.Node).Resume}} {
		victim := c.Node(awaitBothBridges(t, func() shardline.Status { return statusOf(t, c.Peers[0]) }).Bridge)
		fault[0](victim)
		cluster.Eventually(t, func() error {
			if bridge := statusOf(t, c.Peers[0]).Bridge; bridge == "" || bridge == victim.Name {
				return errors.New("the peer has not moved")
			}
			return nil
		})
		ledger.AwaitPosts(20)
		fault[1](victim)
		awaitHealthyUnder(t, c, authority)
	}
	stop()
	t.Log("the slowest delivery took", ledger.Check(c.Peers...))
}

func TestAGoPeerNeedsOnlyTheWebPortsAndARightCertificate(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	urls, authority := secureBridges(t, c)
	options := c.Options("ada")
	options.Bridges, options.Dir, options.RootCAs = urls, t.TempDir(), x509.NewCertPool()
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if !slices.ContainsFunc(urls, func(web string) bool { return cluster.Must(url.Parse(web)).Host == address }) {
			// A firewall drops the packets.
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	cluster.Eventually(t, func() error {
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := shardline.Open(brief, options)
		if err == nil {
			t.Fatal("the peer has trusted an unknown authority")
		}
		return containing(err.Error(), "unknown authority")
	})

	options.RootCAs = x509.NewCertPool()
	options.RootCAs.AppendCertsFromPEM(cluster.Must(os.ReadFile(authority)))
	first := c.Open(options)
	awaitBothBridges(t, first.Status)
	must(first.Close())
	// With a post in hand, it returns by way of the senders' port, which is shut here.
	options.NoWait = true
	wantPostsBack(t, c.Open(options))
}

func TestAGoPeerTakesSignedReceiptsWithoutTLS(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	options := c.Options("ada")
	options.Bridges = []string{c.Map().Bridges[0].Web}
	wantPostsBack(t, c.Open(options))
}

// wantPostsBack posts enough for whole pages, which come compressed.
func wantPostsBack(t *testing.T, peer *shardline.Peer) {
	var sent, got []string
	for i := range 20 {
		sent = append(sent, strings.Repeat(fmt.Sprintln("post", i), 5000))
		cluster.Must(peer.Send(patient(t), "club", []byte(sent[i])))
	}
	for message, err := range peer.History(patient(t), shardline.Query{Channel: "club"}).Messages() {
		must(err)
		got = append(got, string(message.Payload))
	}
	if !slices.Equal(got, sent) {
		t.Errorf("history has %d posts, which are not the %d sent", len(got), len(sent))
	}
}
