package netcli

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// certificatePoll is how often the files are read. That also notices a link which is swapped, as in a mounted Secret.
const certificatePoll = time.Second

// certificateFiles serves the latest usable certificate that two files have held.
type certificateFiles struct {
	chainFile, keyFile string
	served             atomic.Pointer[certificate]
}

// certificate is a chain, with the time in which all of it is valid.
type certificate struct {
	tls.Certificate
	begins, ends time.Time
}

func (c *certificate) checkDates() error {
	if now := time.Now(); now.Before(c.begins) || now.After(c.ends) {
		return fmt.Errorf("the certificate is valid only from %s to %s", c.begins.Format(time.RFC3339), c.ends.Format(time.RFC3339))
	}
	return nil
}

// openCertificate accepts one that has expired, since the bridge's shards need it to start all the same.
func openCertificate(chainFile, keyFile string) (*certificateFiles, error) {
	f := &certificateFiles{chainFile: chainFile, keyFile: keyFile}
	first, err := f.read()
	f.served.Store(first)
	return f, err
}

func (f *certificateFiles) read() (*certificate, error) {
	pair, err := tls.LoadX509KeyPair(f.chainFile, f.keyFile)
	if err != nil {
		return nil, fmt.Errorf("--web-cert and --web-key: %w", err)
	}
	chain, err := x509.ParseCertificates(slices.Concat(pair.Certificate...))
	if err != nil {
		return nil, fmt.Errorf("--web-cert: %w", err)
	}
	return &certificate{
		Certificate: pair,
		begins:      slices.MaxFunc(chain, func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) }).NotBefore,
		ends:        slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter,
	}, nil
}

func (f *certificateFiles) config() *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &f.served.Load().Certificate, nil }}
}

func (f *certificateFiles) metric() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_web_certificate_expiry_timestamp_seconds", Help: "When the certificate chain that browsers are served ends, in Unix time.",
	}, func() float64 { return float64(f.served.Load().ends.Unix()) })
}

// keepReloading logs each problem once.
func (f *certificateFiles) keepReloading(ctx context.Context, logger *slog.Logger) {
	for logged := ""; ctx.Err() == nil; {
		err := f.reload(logger)
		if err != nil && err.Error() != logged {
			logger.Warn("the files hold no certificate that browsers can use", "error", err, "served_until", f.served.Load().ends)
		}
		logged = fmt.Sprint(err)
		select {
		case <-ctx.Done():
		case <-time.After(certificatePoll):
		}
	}
}

// reload never gives up a valid certificate for one that is not.
func (f *certificateFiles) reload(logger *slog.Logger) error {
	next, err := f.read()
	if err != nil {
		return err
	}
	if err := next.checkDates(); err != nil {
		return err
	}
	if !slices.EqualFunc(next.Certificate.Certificate, f.served.Load().Certificate.Certificate, bytes.Equal) {
		f.served.Store(next)
		logger.Info("serving a new certificate", "ends", next.ends)
	}
	return nil
}
