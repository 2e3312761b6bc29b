package records

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
)

// longGreeting is all but the last byte of one.
func longGreeting(size int) (stream []byte) {
	message := append([]byte{1, byte(size >> 16), byte(size >> 8), byte(size)}, make([]byte, size-1)...)
	for part := range slices.Chunk(message, 1000) {
		stream = append(append(stream, kindHandshake, 3, 3, byte(len(part)>>8), byte(len(part))), part...)
	}
	return stream
}

func TestALongHandshakeIsCutShort(t *testing.T) {
	for name, call := range map[string]func(net.Conn){
		"a greeting": func(conn net.Conn) { _, _ = conn.Write(longGreeting(60_000)) },
		"a certificate": func(conn net.Conn) {
			config := serverConfig(t)
			config.InsecureSkipVerify, config.Certificates[0].Certificate = true, [][]byte{make([]byte, 250_000)}
			_ = tls.Client(conn, config).Handshake()
		},
	} {
		near, far := net.Pipe()
		called := make(chan struct{})
		go func() { call(near); near.Close(); close(called) }()
		config := serverConfig(t)
		config.ClientAuth = tls.RequireAnyClientCert
		if _, _, err := NewAcceptor(config).Accept(unheard{far, new(int)}); !errors.Is(err, ErrLongHandshake) {
			t.Errorf("%s: %v", name, err)
		}
		far.Close()
		<-called
	}
}

// unheard drops every write but the first answer, since an alert would wait on a pipe for a client that is still sending.
type unheard struct {
	net.Conn
	writes *int
}

func (u unheard) Write(p []byte) (int, error) {
	if *u.writes++; *u.writes > 1 || p[0] != kindHandshake {
		return len(p), nil
	}
	return u.Conn.Write(p)
}

func TestALongMessageAfterAnotherSuitesHandshakeIsCutShort(t *testing.T) {
	const dataRecords, kindCertificate = 5, 11
	allowOnly(t, ownSuites[0])
	theirs, h, _, client := twins(t, NewAcceptor(serverConfig(t)))
	var stream []byte
	for range dataRecords {
		stream, _ = client.seal(stream, kindData, make([]byte, plainBytes))
	}
	for part := range slices.Chunk(append([]byte{kindCertificate, 4, 0, 0}, make([]byte, 250_000)...), 1000) {
		stream, _ = client.seal(stream, kindHandshake, part)
	}
	h.Conn = wired{h.Conn, bytes.NewReader(stream), io.Discard}
	if got, err := io.ReadAll(h.leaveTo(theirs)); len(got) != dataRecords*plainBytes || !errors.Is(err, ErrLongHandshake) {
		t.Errorf("it read %d bytes, and %v", len(got), err)
	}
}
