package e2e

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// TestFromBareHostsToAFirstMessage follows docs/operations.md, with a folder for each host.
func TestFromBareHostsToAFirstMessage(t *testing.T) {
	t.Parallel()
	root, binary := t.TempDir(), cluster.Binary(t)
	in := func(parts ...string) string { return filepath.Join(append([]string{root}, parts...)...) }
	launch := func(name string, argv ...string) {
		t.Cleanup(cluster.Must(localnet.Launch(argv, in(name+".log"))).Stop)
	}
	succeeds := func(args ...string) func() error {
		return func() error { return cluster.Try(t, "", args...).Err }
	}
	hosts, addresses := "# NAME HOST:PORT KEY\r\n", map[string]string{}
	for _, host := range []string{"b1", "b2", "b3"} {
		addresses[host] = cluster.FreeAddress(t)
		hosts += fmt.Sprintf("%s %s %s zone=%[1]s\r\n", host, addresses[host], strings.TrimSpace(cluster.Run(t, "key", in(host, "bridge.pem"))))
	}
	cluster.WriteFile(in("hosts.txt"), hosts)
	create := []string{"network", "create", in("hosts.txt"), "--dir", in("net"), "--dial-range", "127.0.0.0/8", "--shards"}
	wantFailure(t, cluster.Try(t, "", append(create, "16")...), "or lower --shard-peers, or spread its seats over more bridges")
	networkKey := strings.Fields(cluster.Run(t, append(create, "3")...))[1]

	wantFailure(t, cluster.Try(t, "", "network", "check", "--dir", in("net"), "--wait", "500ms"), "b1 does not answer")

	certificate, secureWeb := writeCertificate(in("cert.pem"), in("key.pem")), map[string]string{}
	for host, address := range addresses {
		secureWeb[host] = cluster.FreeAddress(t)
		cluster.WriteFile(in(host, "network.map"), string(cluster.Must(os.ReadFile(in("net", "network.map")))))
		launch(host, binary, "bridge", "--key", in(host, "bridge.pem"), "--map", in(host, "network.map"), "--dir", in(host, "data"), "--log-json",
			"--listen", address, "--admin", cluster.FreeAddress(t), "--web", secureWeb[host], "--web-cert", in("cert.pem"), "--web-key", in("key.pem"))
	}
	cluster.Run(t, "network", "check", "--dir", in("net"), "--wait", "30s")
	wantText(t, cluster.Run(t, "network", "publish", "--dir", in("net")), "b3 holds map version")
	wantText(t, string(cluster.Must(os.ReadFile(in("b1.log")))), `"msg":"started"`)
	browser, _, err := websocket.Dial(patient(t), "wss://"+secureWeb["b1"], &websocket.DialOptions{HTTPClient: certificate}) //nolint:bodyclose // Dial does.
	if err != nil {
		t.Fatal(err)
	}
	defer browser.CloseNow() //nolint:errcheck // The test is over.
	if _, challenge, err := browser.Read(patient(t)); err != nil || len(challenge) == 0 {
		t.Errorf("a browser got no challenge: %v", err)
	}

	// The grant comes from the example backend, which has only a stock JWT library.
	backend, holder := cluster.FreeAddress(t), strings.TrimSpace(cluster.Run(t, "key", in("ada", "identity.pem")))
	launch("backend", cluster.Build(t, "../../examples/grant-server"), "-issuer", in("net", "issuer.pem"), "-password", "secret", "-listen", backend)
	cluster.Eventually(t, func() error {
		response, err := http.Get("http://ada:secret@" + backend + "/grant?identity=" + holder)
		if err == nil {
			defer response.Body.Close()
			cluster.WriteFile(in("ada", "grant.jwt"), string(cluster.Must(io.ReadAll(response.Body))))
		}
		return err
	})
	launch("ada", cluster.Build(t, "../../cmd/shardline-peer"), "peer", "--network", networkKey, "--bridge", addresses["b1"], "--dir", in("ada"), "--grant", in("ada", "grant.jwt"))
	cluster.Eventually(t, succeeds("status", "--peer", in("ada")))
	cluster.Run(t, "send", "--peer", in("ada"), "general", "Hello, Commonhall")
	wantText(t, cluster.Run(t, "history", "--peer", in("ada"), "general"), "#1 <ada> Hello, Commonhall")
	wantFailure(t, cluster.Try(t, "", "send", "--peer", in("ada"), "announcements", "read only"), "denied")
}

// writeCertificate stores the standard library's certificate for loopback, and returns a client that trusts it.
func writeCertificate(certFile, keyFile string) *http.Client {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	pair := server.TLS.Certificates[0]
	cluster.WriteFile(certFile, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]})))
	cluster.WriteFile(keyFile, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: cluster.Must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))})))
	return server.Client()
}
