//go:build linux

package floors

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"golang.org/x/sys/unix"
)

// operation is one floor. prepare returns what to repeat, and may name things to close afterwards.
type operation struct {
	name    string
	prepare func(closing func(io.Closer)) (func() error, error)
}

func (op operation) time(ctx context.Context, length time.Duration) (float64, error) {
	var closers []io.Closer
	defer func() {
		for _, closer := range closers {
			_ = closer.Close()
		}
	}()
	once, err := op.prepare(func(closer io.Closer) { closers = append(closers, closer) })
	count, before := 0, cpuOf(0)
	for began, batch := time.Now(), 1; err == nil && (count == 0 || time.Since(began) < length); batch += batch/4 + 1 {
		for i := 0; i < batch && err == nil; i++ {
			err = once()
		}
		count, err = count+batch, errors.Join(err, ctx.Err())
	}
	return microseconds(cpuOf(0)-before, float64(count)), err
}

// plain is an operation that needs nothing prepared.
func plain(name string, once func()) operation {
	return operation{name, func(func(io.Closer)) (func() error, error) {
		return func() error { once(); return nil }, nil
	}}
}

var kilobyte = make([]byte, 1024)

var operations = []operation{
	{"Ed25519 verify, standard library", verifying(func() verifier {
		return func(message, signature []byte) bool { return ed25519.Verify(signerKey(), message, signature) }
	})},
	{"Ed25519 verify, with a table for the signer's key", verifying(tableVerifier)},
	plain("Ed25519 sign", func() { voi.Sign(voi.PrivateKey(signer), kilobyte[:sha256.Size]) }),
	plain("SHA-256, a KB", func() { sha256.Sum256(kilobyte) }),
	{"AES-GCM, a KB", encrypting},
	{"Write, wake and read 4 KB, there and back", echoing},
	plain("A timer that wakes a sleeping process", func() { time.Sleep(5 * time.Millisecond) }),
	{"A TLS handshake, both ends", shakingHands},
	{"fdatasync of one entry", syncing},
}

func verifying(newVerifier func() verifier) func(func(io.Closer)) (func() error, error) {
	return func(func(io.Closer)) (func() error, error) {
		verify, message := newVerifier(), kilobyte[:sha256.Size]
		signature := ed25519.Sign(signer, message)
		return func() error {
			if !verify(message, signature) {
				return errBadSignature
			}
			return nil
		}, nil
	}
}

func encrypting(func(io.Closer)) (func() error, error) {
	block, err := aes.NewCipher(kilobyte[:16])
	if err != nil {
		return nil, err
	}
	gcm, err := cipher.NewGCM(block)
	sealed := make([]byte, 0, 2*len(kilobyte))
	return func() error { gcm.Seal(sealed, kilobyte[:gcm.NonceSize()], kilobyte, nil); return nil }, err
}

// serve accepts connections on loopback, and answers each in a goroutine of its own.
func serve(answer func(net.Conn)) (net.Listener, error) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err == nil {
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go answer(newRaw(conn))
			}
		}()
	}
	return listener, err
}

func dial(address string) (net.Conn, error) {
	conn, err := net.Dial("tcp4", address)
	if err != nil {
		return nil, err
	}
	return newRaw(conn), nil
}

func echo(conn net.Conn, buffer []byte) {
	_, _ = io.CopyBuffer(conn, conn, buffer)
	_ = conn.Close()
}

func exchange(conn net.Conn, data []byte) error {
	if _, err := conn.Write(data); err != nil {
		return err
	}
	_, err := io.ReadFull(conn, data)
	return err
}

func echoing(closing func(io.Closer)) (func() error, error) {
	listener, err := serve(func(conn net.Conn) { echo(conn, nil) })
	if err != nil {
		return nil, err
	}
	closing(listener)
	conn, err := dial(listener.Addr().String())
	if err != nil {
		return nil, err
	}
	closing(conn)
	data := make([]byte, 4<<10)
	return func() error { return exchange(conn, data) }, nil
}

func shakingHands(closing func(io.Closer)) (func() error, error) {
	config, err := tlsConfig()
	if err != nil {
		return nil, err
	}
	listener, err := serve(func(conn net.Conn) { echo(tls.Server(conn, config), []byte{0}) })
	if err != nil {
		return nil, err
	}
	closing(listener)
	return func() error {
		conn, err := dial(listener.Addr().String())
		if err != nil {
			return err
		}
		defer conn.Close()
		return exchange(tls.Client(conn, config), []byte{0})
	}, nil
}

// syncing writes in place, as to a log file that is used again.
func syncing(closing func(io.Closer)) (func() error, error) {
	file, err := os.CreateTemp("", "shardline-floors-")
	if err != nil {
		return nil, err
	}
	closing(file)
	return func() error {
		_, err := file.WriteAt(kilobyte, 0)
		return errors.Join(err, unix.Fdatasync(int(file.Fd())))
	}, os.Remove(file.Name())
}
