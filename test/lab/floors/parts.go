//go:build linux

package floors

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	"net"
	"slices"
	"syscall"
	"unsafe"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

var (
	signer          = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	errBadSignature = errors.New("a true signature did not verify")
)

func signerKey() ed25519.PublicKey { return ed25519.PublicKey(signer[ed25519.SeedSize:]) }

type verifier func(message, signature []byte) bool

// tableVerifier checks that R is S·B − H(R, A, M)·A, with a table of multiples for both B and A.
func tableVerifier() verifier {
	var key curve.EdwardsPoint
	_ = key.UnmarshalBinary(signerKey()) // A key that was just made is a point.
	minusKey := curve.NewEdwardsBasepointTable(key.Neg(&key))
	return func(message, signature []byte) bool {
		var s, hash scalar.Scalar
		if _, err := s.SetCanonicalBytes(signature[32:]); err != nil {
			return false
		}
		digest := sha512.Sum512(slices.Concat(signature[:32], signerKey(), message))
		_, _ = hash.SetBytesModOrderWide(digest[:])
		var left, right curve.EdwardsPoint
		left.Add(left.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &s), right.MulBasepoint(minusKey, &hash))
		return *new(curve.CompressedEdwardsY).SetEdwardsPoint(&left) == curve.CompressedEdwardsY(signature)
	}
}

// tlsConfig is TLS as between two nodes: each end proves an Ed25519 key. Nothing here is secret.
func tlsConfig() (*tls.Config, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, signerKey(), signer)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: signer}},
		InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert, CurvePreferences: []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}, err
}

// rawConn makes raw system calls, which do not wake the runtime's monitor thread.
type rawConn struct {
	net.Conn
	raw syscall.RawConn
}

func newRaw(conn net.Conn) net.Conn {
	raw, _ := conn.(syscall.Conn).SyscallConn() // Only a closed connection has none.
	return &rawConn{conn, raw}
}

func transfer(trap uintptr, when func(func(uintptr) bool) error, p []byte) (int, error) {
	var count uintptr
	var errno syscall.Errno
	err := when(func(fd uintptr) bool {
		count, _, errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		return errno != syscall.EAGAIN
	})
	if err != nil || errno != 0 || count == 0 {
		return 0, io.EOF
	}
	return int(count), nil
}

func (c *rawConn) Read(p []byte) (int, error) { return transfer(syscall.SYS_READ, c.raw.Read, p) }

func (c *rawConn) Write(p []byte) (done int, err error) {
	for count := 0; done < len(p) && err == nil; done += count {
		count, err = transfer(syscall.SYS_WRITE, c.raw.Write, p[done:])
	}
	return done, err
}
