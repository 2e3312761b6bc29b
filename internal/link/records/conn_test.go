package records

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	mathrand "math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"
	_ "unsafe"
)

func serverConfig(t testing.TB) *tls.Config {
	public, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, DynamicRecordSizingDisabled: true}
}

// eager sends the end of a client's handshake together with its first data.
type eager struct {
	net.Conn
	holds bool
	held  []byte
}

func (e *eager) Write(p []byte) (int, error) {
	if e.held = append(e.held, p...); e.holds {
		e.holds = false
		return len(p), nil
	}
	_, err := e.Conn.Write(e.held)
	e.held = nil
	return len(p), err
}

// No setting of crypto/tls chooses among the suites of TLS 1.3, but it lets other packages link to these lists.
//
//go:linkname suitesWithAES crypto/tls.defaultCipherSuitesTLS13
var suitesWithAES []uint16

//go:linkname suitesWithoutAES crypto/tls.defaultCipherSuitesTLS13NoAES
var suitesWithoutAES []uint16

var ownSuites = []uint16{tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384}

func allowOnly(t *testing.T, suite uint16) {
	with, without := suitesWithAES, suitesWithoutAES
	t.Cleanup(func() { suitesWithAES, suitesWithoutAES = with, without })
	suitesWithAES, suitesWithoutAES = []uint16{suite}, []uint16{suite}
}

func TestEveryKindOfClientGetsItsBytesBack(t *testing.T) {
	for _, suite := range append(ownSuites, tls.TLS_CHACHA20_POLY1305_SHA256) {
		t.Run(tls.CipherSuiteName(suite), func(t *testing.T) { echoToEveryKindOfClient(t, suite) })
	}
}

func echoToEveryKindOfClient(t *testing.T, suite uint16) {
	allowOnly(t, suite)
	acceptor, sessions := NewAcceptor(serverConfig(t)), tls.NewLRUClientSessionCache(1)
	text := make([]byte, 100_000)
	_, _ = rand.Read(text)
	for _, client := range []struct {
		name            string
		config          *tls.Config
		resumes, modern bool
	}{
		{"without tickets", &tls.Config{}, false, true},
		{"that gets a ticket", &tls.Config{ClientSessionCache: sessions}, false, true},
		{"that shows it", &tls.Config{ClientSessionCache: sessions}, true, true},
		{"of TLS 1.2", &tls.Config{MaxVersion: tls.VersionTLS12}, false, false},
	} {
		near, far := net.Pipe()
		served := make(chan net.Conn, 1)
		go func() {
			conn, _, err := acceptor.Accept(far)
			if served <- conn; err == nil {
				got := make([]byte, len(text))
				_, _ = io.ReadFull(conn, got)
				_, _ = conn.Write(got)
				_ = conn.Close()
			}
		}()
		below := &eager{Conn: near}
		client.config.InsecureSkipVerify, client.config.ServerName = true, "bridge"
		client.config.VerifyConnection = func(tls.ConnectionState) error {
			below.holds = client.modern
			return nil
		}
		// A pipe has no buffer in which a ticket could wait.
		reader, writer := io.Pipe()
		go func() { _, _ = io.Copy(writer, near) }()
		secured := tls.Client(wired{below, reader, below}, client.config)
		_, err := secured.Write(text)
		got, readErr := io.ReadAll(secured)
		_, own := (<-served).(*Conn)
		if agreed := secured.ConnectionState().CipherSuite; client.modern && agreed != suite {
			t.Errorf("a client %s has agreed on %s", client.name, tls.CipherSuiteName(agreed))
		}
		wantOwn := client.modern && slices.Contains(ownSuites, suite)
		if err != nil || readErr != nil || !bytes.Equal(got, text) || own != wantOwn || secured.ConnectionState().DidResume != client.resumes {
			t.Errorf("a client %s got %d bytes (own records %v, resumed %v): %v, %v", client.name, len(got), own, secured.ConnectionState().DidResume, err, readErr)
		}
	}
}

type wired struct {
	net.Conn
	from io.Reader
	to   io.Writer
}

func (w wired) Read(p []byte) (int, error)  { return w.from.Read(p) }
func (w wired) Write(p []byte) (int, error) { return w.to.Write(p) }

// stutter cuts a stream at random, and times out between the pieces.
type stutter struct {
	io.Reader
	random *mathrand.Rand
}

func (s stutter) Read(p []byte) (int, error) {
	if s.random.IntN(3) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return s.Reader.Read(p[:min(len(p), 1+s.random.IntN(1<<s.random.IntN(16)))])
}

// twins returns crypto/tls and a Conn at the same point of one connection, and the client's keys.
func twins(t *testing.T, acceptor Acceptor) (theirs *tls.Conn, h *handshake, ours *Conn, client keys) {
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		_ = tls.Client(near, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}).HandshakeContext(t.Context())
	}()
	h = &handshake{Conn: far}
	theirs = tls.Server(h, acceptor.config)
	if err := theirs.HandshakeContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	ours, err := h.takeOver(theirs)
	if err != nil {
		t.Fatal(err)
	}
	// That of crypto/tls has sealed one more record.
	ours.out.number++
	return theirs, h, ours, ours.in
}

// play turns a script into a client's records. Each step has three bytes.
func play(script []byte, client *keys) (stream []byte) {
	send := func(kind byte, content []byte) { stream, _ = client.seal(stream, kind, content) }
	for step := range slices.Chunk(script[:min(len(script), 180)/3*3], 3) {
		a, b := step[1], step[2]
		update := append(slices.Clone(keyUpdate[:4]), a%2)
		switch step[0] % 16 {
		case 0:
			send(kindData, bytes.Repeat([]byte{a}, plainBytes-int(b%4)))
		case 1:
			send(0, slices.Concat(bytes.Repeat([]byte{a}, int(a)), []byte{kindData}, make([]byte, int(b)*64)))
		case 2:
			for range a % 20 {
				send(kindData, nil)
			}
		case 3, 4:
			for part := range slices.Chunk(update, 1+int(b%5)) {
				send(kindHandshake, part)
			}
			_ = client.update()
		case 5:
			send(kindHandshake, append(update[:4], a%3, b)[:b%7])
		case 6:
			send(kindAlert, []byte{a, []byte{alertUserCanceled, alertCloseNotify, b}[a%3], 0}[:[]int{2, 2, 2, 1, 3}[b%5]])
		case 7:
			send(19+a%6, []byte{b, b, b}[:b%4])
		case 8:
			if len(stream) > 0 {
				stream[len(stream)-1-int(a)%len(stream)] ^= b
			}
		case 9:
			stream = stream[:max(len(stream)-int(a%32), 0)]
		case 10:
			send(kindData, make([]byte, plainBytes+int(a)))
		default:
			send(kindData, bytes.Repeat([]byte{b}, int(a)*int(b%16)))
		}
	}
	return stream
}

// echo writes back what it reads until that fails.
func echo(conn net.Conn) (got []byte, err error) {
	for room := make([]byte, plainBytes); err == nil || errors.Is(err, os.ErrDeadlineExceeded); {
		var count int
		count, err = conn.Read(room)
		if got = append(got, room[:count]...); count > 0 {
			_, _ = conn.Write(room[:count])
		}
	}
	return got, err
}

// Whatever a client sends, a Conn reads the same data as crypto/tls, and writes the same bytes up to its last alert.
func FuzzConnDoesWhatCryptoTLSDoes(f *testing.F) {
	acceptor, random := NewAcceptor(serverConfig(f)), mathrand.NewChaCha8([32]byte{})
	for range 300 {
		script := make([]byte, 24)
		_, _ = random.Read(script)
		seed := random.Uint64()
		for suite := range ownSuites {
			f.Add(script, seed, uint8(suite))
		}
	}
	f.Fuzz(func(t *testing.T, script []byte, seed uint64, suite uint8) {
		allowOnly(t, ownSuites[int(suite)%len(ownSuites)])
		theirs, h, ours, client := twins(t, acceptor)
		stream := play(script, &client)
		var oursWrote, theirsWrote bytes.Buffer
		h.kept, h.Conn = nil, wired{h.Conn, bytes.NewReader(stream), &theirsWrote}
		ours.Conn = wired{ours.Conn, stutter{bytes.NewReader(stream), mathrand.New(mathrand.NewPCG(seed, 0))}, &oursWrote}
		want, wantErr := echo(theirs)
		got, err := echo(ours)
		_, refused := errors.AsType[tls.AlertError](err)
		if stricter := refused && sendsCipherChange(stream) && bytes.HasPrefix(want, got); !stricter && !bytes.Equal(got, want) {
			t.Fatalf("read %d bytes and %v, where crypto/tls read %d and %v", len(got), err, len(want), wantErr)
		}
		wrote := oursWrote.Bytes()
		if refused {
			const alertBytes = headerBytes + 3 + tagBytes
			wrote = wrote[:max(len(wrote)-alertBytes, 0)]
		} else if errors.Is(err, io.EOF) && !errors.Is(wantErr, io.EOF) || len(wrote) != theirsWrote.Len() {
			t.Fatalf("ended with %v after writing %d bytes, and crypto/tls with %v after %d", err, len(wrote), wantErr, theirsWrote.Len())
		}
		if !bytes.HasPrefix(theirsWrote.Bytes(), wrote) {
			t.Fatal("wrote other bytes than crypto/tls")
		}
	})
}

// sendsCipherChange finds the one record that crypto/tls ignores after a handshake, though RFC 8446 forbids it there.
func sendsCipherChange(stream []byte) bool { return bytes.Contains(stream, []byte{20, 3, 3, 0, 1, 1}) }
