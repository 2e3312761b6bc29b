package e2e

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestBadInputNamesItsCauseAndHarmsNothing(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 2})
	ledger := cluster.NewLedger(t)
	subscribeAll(ledger, c.Peers, "talk")
	stop := ledger.Load(c.Peers, []string{"talk"}, pace)

	t.Run("requests", func(t *testing.T) { badRequests(t, c.Peers[0]) })
	t.Run("nodes", func(t *testing.T) { badNodes(t, c) })
	t.Run("frames", func(t *testing.T) { badFrames(t, c.Bridges[0]); badFrames(t, c.Peers[0]) })

	ledger.AwaitPosts(20)
	stop()
	ledger.Check(c.Peers...)
	c.AwaitHealthy()
	if strings.Contains(c.Output(), "died") {
		t.Error(c.Output())
	}
}

func badRequests(t *testing.T, peer *cluster.Node) {
	cluster.Run(t, "send", "--peer", peer.Dir, "--key", "used", "other", "first")
	for cause, args := range map[string][]string{
		"channel name is empty": {"send", "", "hello"},
		"over the limit of 128": {"send", strings.Repeat("n", 129), "hello"},
		"not UTF-8":             {"tail", "\xff"},
		"the send key is empty": {"send", "--key", "", "talk", "hello"},
		"a space at either end": {"send", "--key", "used ", "other", "first"},
		"control character":     {"send", "--key", "used\r", "talk", "hello"},
		"another payload":       {"send", "--key", "used", "other", "second"},
		"not a message ID":      {"history", "talk", "--after", "yesterday"},
		"not an RFC 3339 time":  {"history", "talk", "--since", "2027-13-01"},
		"at least 1":            {"history", "talk", "--limit", "-1"},
		"128 KiB":               {"send", "talk"},
		"number of arguments":   {"history"},
	} {
		wantFailure(t, cluster.Try(t, strings.Repeat("x", 128<<10+1), append(args, "--peer", peer.Dir)...), cause)
	}
	wantFailure(t, cluster.Try(t, "", "send", "--peer", t.TempDir(), "talk", "hello"), "no peer has run in")
}

func badNodes(t *testing.T, c *cluster.Cluster) {
	scratch := t.TempDir()
	file := func(name, text string) string {
		cluster.WriteFile(filepath.Join(scratch, name), text)
		return filepath.Join(scratch, name)
	}
	stranger := filepath.Join(scratch, "stranger.pem")
	strangerKey := strings.TrimSpace(cluster.Run(t, "key", stranger))
	signed := c.Map().Signed
	tampered := signed[:len(signed)-8] + strings.Repeat("A", 8)
	// The last of a repeated flag counts, so each case spoils one thing in a node that would start.
	bridge := slices.Concat(c.Bridges[0].Argv, []string{
		"--dir", filepath.Join(scratch, "bridge"), "--map", file("copy.map", signed),
		"--listen", cluster.FreeAddress(t), "--admin", cluster.FreeAddress(t), "--web", cluster.FreeAddress(t),
	})
	peer := slices.Concat(c.Peers[0].Argv, []string{
		"--dir", filepath.Join(scratch, "peer"), "--listen", cluster.FreeAddress(t), "--api", cluster.FreeAddress(t),
	})
	for _, bad := range []struct {
		node        []string
		flag, value string
		cause       string
	}{
		{bridge, "--key", stranger, "is not a bridge's"},
		{bridge, "--key", file("junk.pem", "junk"), "not an Ed25519 private key"},
		{bridge, "--map", file("tampered.map", tampered), "not a signed network map"},
		{bridge, "--map", filepath.Join(scratch, "none.map"), "no such file"},
		{bridge, "--listen", c.Bridges[0].Address, "address already in use"},
		{bridge, "--dir", c.Bridges[0].Dir, "in use"},
		{peer, "--network", strangerKey, "network"},
		{peer, "--network", "abc", "not a public key"},
		{peer, "--key", stranger, "it is for identity"},
		{peer, "--grant", file("junk.grant", "junk"), "bad grant"},
		{peer, "--grant", filepath.Join(scratch, "none.grant"), "no such file"},
		{peer, "--shard", "9", "shard 9"},
		{peer, "--listen", c.Peers[0].Address, "address already in use"},
		{peer, "--api", "0.0.0.0:0", "loopback"},
		{peer, "--dir", c.Peers[0].Dir, "in use"},
	} {
		t.Run(bad.node[1]+bad.flag, func(t *testing.T) {
			wantFailure(t, cluster.TryProgram(t, "", slices.Concat(bad.node, []string{bad.flag, bad.value})...), bad.cause)
		})
	}
	endless := file("hosts.txt", strings.Repeat("#", wire.MaxFrameBytes+1))
	wantFailure(t, cluster.Try(t, "", "network", "create", endless, "--shards", "1", "--dial-range", "127.0.0.1/32",
		"--dir", filepath.Join(scratch, "network")), "hosts.txt is over the limit")
	wantFailure(t, cluster.Try(t, "", "up", "--dir", filepath.Join(scratch, "new"), "--bridges", "2"), "--bridges must be 3")
	if _, err := os.Stat(filepath.Join(scratch, "new")); err == nil {
		t.Error("a refused up has made its folder")
	}
}

// badFrames speaks TLS by itself, since a link cannot be made to send a malformed frame.
func badFrames(t *testing.T, node *cluster.Node) {
	key := identity.Generate()
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate := cluster.Must(x509.CreateCertificate(nil, template, template, key.Public(), key))
	config := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}
	for cause, frame := range map[string][]byte{
		"over the limit": binary.BigEndian.AppendUint32(nil, wire.MaxFrameBytes+1),
		"garbled frame":  {0, 0, 0, 3, 0xff, 0xff, 0xff},
	} {
		if answer := exchange(t, cluster.Must(tls.Dial("tcp", node.Address, config)), frame); !bytes.Contains(answer, []byte(cause)) {
			t.Errorf("%s answered %q, and not with %q", node.Name, answer, cause)
		}
	}
	exchange(t, cluster.Must(net.Dial("tcp", node.Address)), []byte("GET / HTTP/1.1\r\n\r\n"))
}

// exchange sends bytes, and returns what comes back before the other end hangs up, as it must.
func exchange(t *testing.T, conn net.Conn, input []byte) []byte {
	defer conn.Close()
	must(conn.SetDeadline(time.Now().Add(cluster.Patience)))
	cluster.Must(conn.Write(input))
	answer, err := io.ReadAll(conn)
	if os.IsTimeout(err) {
		t.Errorf("%s kept the connection open after %q", conn.RemoteAddr(), input)
	}
	return answer
}
