package site

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"net"
	"time"
)

var endOfCertificates = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// authority vouches for the bridges' wss:// URLs. Every machine derives the same one.
func (s *Site) authority() (*x509.Certificate, ed25519.PrivateKey, error) {
	key := s.Key("authority")
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "lab"}, NotAfter: endOfCertificates,
		IsCA: true, BasicConstraintsValid: true}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return certificate, key, err
}

// WebRoots returns what phones trust.
func (s *Site) WebRoots() (*x509.CertPool, error) {
	authority, _, err := s.authority()
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	return roots, nil
}

// WebTLS returns a bridge's settings with a new certificate. Its key is P-256, as a public one's would be.
func (s *Site) WebTLS(bridge int) (*tls.Config, error) {
	authority, signer, err := s.authority()
	if err != nil {
		return nil, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(2), NotAfter: endOfCertificates, IPAddresses: []net.IP{s.Web(bridge).Addr().AsSlice()}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority, key.Public(), signer)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}, err
}
