package netcli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/base/keyfile"
)

// certificatePoll is how often the files are read. That also notices a link which is swapped, as in a mounted Secret.
const certificatePoll = time.Second

const (
	maxCertificateFileBytes = 1 << 20
	beginLine               = "-----BEGIN CERTIFICATE-----"
)

var errNoPair = errors.New("--web-cert and --web-key hold no certificate with its key")

// certificateFiles serves the latest usable certificate that two files have held. Until the first, it has an empty one.
type certificateFiles struct {
	chainFile, keyFile string
	served             atomic.Pointer[certificate]
}

// certificate is a chain, with the time in which all of it is valid.
type certificate struct {
	tls.Certificate
	issuers      []*x509.Certificate
	begins, ends time.Time
	// incomplete is whether a part of the chain is missing, or could not be read.
	incomplete bool
}

func (c *certificate) check() error {
	if c.incomplete {
		return errors.New("a certificate of the chain is cut short, or does not begin on a line of its own")
	}
	if now := time.Now(); now.Before(c.begins) || now.After(c.ends) {
		return fmt.Errorf("the certificate is valid only from %s to %s", c.begins.Format(time.RFC3339), c.ends.Format(time.RFC3339))
	}
	return nil
}

// lacksIntermediateOf finds a file that ends exactly after its leaf, which only the chain before it can show.
func (c *certificate) lacksIntermediateOf(earlier *certificate) bool {
	return len(c.issuers) == 0 && slices.ContainsFunc(earlier.issuers, func(issuer *x509.Certificate) bool {
		return bytes.Equal(issuer.RawSubject, c.Leaf.RawIssuer) && !bytes.Equal(issuer.RawSubject, issuer.RawIssuer)
	})
}

// openCertificate accepts whatever a failed renewal can leave in the files, since the bridge's shards need it to start all the same.
func openCertificate(chainFile, keyFile string) (*certificateFiles, error) {
	f := &certificateFiles{chainFile: chainFile, keyFile: keyFile}
	first, err := f.read()
	if errors.Is(err, errNoPair) {
		first, err = new(certificate), nil
	}
	f.served.Store(first)
	return f, err
}

func (f *certificateFiles) read() (*certificate, error) {
	text, chainErr := keyfile.ReadText(f.chainFile, maxCertificateFileBytes)
	key, keyErr := keyfile.ReadText(f.keyFile, maxCertificateFileBytes)
	if err := cmp.Or(chainErr, keyErr); err != nil {
		return nil, fmt.Errorf("--web-cert and --web-key: %w", err)
	}
	pair, err := tls.X509KeyPair([]byte(text), []byte(key))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoPair, err)
	}
	chain, err := x509.ParseCertificates(slices.Concat(pair.Certificate...))
	if err != nil {
		return nil, fmt.Errorf("%w: an issuer is damaged: %w", errNoPair, err)
	}
	text = strings.TrimSpace(text)
	lastLine := text[strings.LastIndexByte(text, '\n')+1:]
	return &certificate{
		Certificate: pair,
		issuers:     chain[1:],
		incomplete:  len(chain) < strings.Count(text, beginLine) || strings.HasPrefix(beginLine, lastLine),
		begins:      slices.MaxFunc(chain, func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) }).NotBefore,
		ends:        slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter,
	}, nil
}

func (f *certificateFiles) config() *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return f.current() }}
}

func (f *certificateFiles) current() (*tls.Certificate, error) {
	if served := f.served.Load(); served.Leaf != nil {
		return &served.Certificate, nil
	}
	return nil, errNoPair
}

// problem keeps the bridge from being ready, which stops a rolling restart at the first one that can serve no browser.
func (f *certificateFiles) problem() string {
	if _, err := f.current(); err != nil {
		return err.Error()
	}
	return ""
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
	next.incomplete = next.incomplete || next.lacksIntermediateOf(f.served.Load())
	// Some authorities' bundles end in a root that has expired, which browsers pass over. That must not hold up a renewal.
	now, invalid := time.Now(), next.check()
	if invalid != nil && (f.served.Load().check() == nil || now.Before(next.Leaf.NotBefore) || now.After(next.Leaf.NotAfter)) {
		return invalid
	}
	if !slices.EqualFunc(next.Certificate.Certificate, f.served.Load().Certificate.Certificate, bytes.Equal) {
		f.served.Store(next)
		logger.Info("serving a new certificate", "ends", next.ends)
	}
	return invalid
}
