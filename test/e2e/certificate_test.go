package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/test/e2e/cluster"
)

// issueCertificate writes a self-signed one for an IP address into a folder, and returns its text.
func issueCertificate(dir, ip string, end time.Time) string {
	key := cluster.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "test"}, NotBefore: time.Now().Add(-48 * time.Hour), NotAfter: end, IPAddresses: []net.IP{net.ParseIP(ip)}}
	signed := cluster.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	text := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}))
	cluster.WriteFile(filepath.Join(dir, "cert.pem"), text)
	cluster.WriteFile(filepath.Join(dir, "key.pem"), string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: cluster.Must(x509.MarshalPKCS8PrivateKey(key))})))
	return text
}

func restartWithCertificate(bridge *cluster.Node, dir string) {
	bridge.Terminate()
	bridge.Argv = append(bridge.Argv, "--web-cert", filepath.Join(dir, "cert.pem"), "--web-key", filepath.Join(dir, "key.pem"))
	bridge.Start()
}

func TestTheCheckMeetsWhatABrowserDoesAndARenewalNeedsNoRestart(t *testing.T) {
	t.Parallel()
	c, dir := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), t.TempDir()
	bridge, listed, trusted := c.Bridges[0], c.Map().Bridges, ""
	renew := func(ip string, life time.Duration) (metric string) {
		end := time.Now().Add(life)
		trusted += issueCertificate(dir, ip, end)
		cluster.WriteFile(filepath.Join(dir, "trusted.pem"), trusted)
		return fmt.Sprintln("shardline_web_certificate_expiry_timestamp_seconds", float64(end.Unix()))
	}
	awaitServed := func(metric string) {
		cluster.Eventually(t, func() error { return containing(cluster.Must(bridge.Get("/metrics")), metric) })
	}
	check := func(wait string) cluster.Result {
		return cluster.TryProgram(t, "", "env", "SSL_CERT_FILE="+filepath.Join(dir, "trusted.pem"), cluster.Binary(t), "network", "check", "--dir", c.Dir, "--wait", wait)
	}
	listAs := func(url string) cluster.Result {
		cluster.WriteFile(filepath.Join(dir, "hosts.txt"), fmt.Sprintln(listed[0].Name, listed[0].Address, listed[0].Key, "web="+url))
		return networkIn(t, c.Dir, "add", filepath.Join(dir, "hosts.txt"))
	}
	wantFailure(t, listAs(listed[1].Web), "listed twice, for bridge-0 and bridge-1")
	must(listAs(listed[1].Web + "/elsewhere").Err)
	wantFailure(t, check("0"), "bridge-1 answers there")

	renew("127.0.0.1", -time.Hour)
	restartWithCertificate(bridge, dir)
	must(listAs(strings.Replace(listed[0].Web, "ws:", "wss:", 1)).Err)
	wantFailure(t, check("0"), "certificate has expired")
	awaitLogged(t, bridge, "the certificate is valid only from")

	awaitServed(renew("127.0.0.2", time.Hour))
	wantFailure(t, check("0"), "certificate is valid for 127.0.0.2")

	awaitServed(renew("127.0.0.1", 24*time.Hour))
	cluster.WriteFile(filepath.Join(dir, "key.pem"), "half written")
	awaitLogged(t, bridge, "PEM data in key input")
	passed := check("30s")
	must(passed.Err)
	wantText(t, passed.Stdout, "the certificate of bridge-0")
}

func TestABridgeWhoseKeyDoesNotMatchStartsAndIsNotReady(t *testing.T) {
	t.Parallel()
	c, dir := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), t.TempDir()
	bridge, end := c.Bridges[0], time.Now().Add(time.Hour)
	issueCertificate(dir, "127.0.0.1", end)
	restartWithCertificate(bridge, dir)
	cluster.WriteFile(filepath.Join(dir, "cert.pem"), issueCertificate(t.TempDir(), "127.0.0.1", end))
	bridge.Kill()
	bridge.Launch()
	cluster.Eventually(t, func() error {
		answer, err := bridge.Get("/readyz")
		return containing(fmt.Sprint(answer, err), "no certificate with its key")
	})
	// Only the certificate is left to keep it from being ready.
	cluster.Eventually(t, func() error { return containing(c.Operate("status"), "3 of 3") })
	wantText(t, cluster.Must(bridge.Get("/metrics")), "shardline_ready 0\n")
	wantText(t, c.Operate("status"), bridge.Name+" serves no browser")
	issueCertificate(dir, "127.0.0.1", end)
	bridge.AwaitReady()
	cluster.Eventually(t, func() error { return containing(cluster.Must(bridge.Get("/metrics")), "shardline_ready 1\n") })
}
