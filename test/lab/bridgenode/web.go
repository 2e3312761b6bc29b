package bridgenode

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/site"
)

// servePhones serves wss:// as the bridge command does with --web-cert.
func servePhones(p *node.Process, running *bridge.Bridge) error {
	listener, err := site.Listen(p.Site.Web(p.Bridge))
	if err != nil {
		return err
	}
	config, err := WebTLS()
	if err != nil {
		return err
	}
	cli.ServeHTTP(tls.NewListener(running.WebListener(listener), config), running.WebHandler(), p.Logger)
	cli.ServeHTTP(running.SendersListener(config), running.WebHandler(), p.Logger)
	return nil
}

// WebTLS returns a server's settings with a new self-signed certificate. Its key is P-256, as a public one's would be.
func WebTLS() (*tls.Config, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}, err
}
