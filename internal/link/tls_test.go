package link

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/shardline/shardline/internal/link/records"
	"github.com/shardline/shardline/internal/proto/identity"
)

func TestOnlyAPeersDialsGoWithoutThePostQuantumKeyExchange(t *testing.T) {
	older := []tls.CurveID{tls.X25519}
	for name, c := range map[string]struct {
		isPeer  bool
		accepts []tls.CurveID
		want    tls.CurveID
	}{
		"between servers":        {want: tls.X25519MLKEM768},
		"from a peer":            {isPeer: true, want: tls.X25519},
		"to a server without it": {accepts: older, want: tls.X25519},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			server, _ := NewEndpoint(identity.Generate(), nil)
			if c.accepts != nil {
				server.config.CurvePreferences = c.accepts
			}
			used := make(chan tls.CurveID, 1)
			server.config.VerifyConnection = func(state tls.ConnectionState) error {
				used <- state.CurveID
				return nil
			}
			go func() {
				if conn, err := listener.Accept(); err == nil {
					defer conn.Close()
					_, _ = server.Accept(t.Context(), conn)
				}
			}()
			client, _ := NewEndpoint(identity.Generate(), nil)
			client.IsPeer = c.isPeer
			l, err := client.Dial(t.Context(), listener.Addr().String(), identity.Key{})
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			if got := <-used; got != c.want {
				t.Errorf("they used %v, want %v", got, c.want)
			}
		})
	}
}

func TestADialEndsIfItsAnswerHasALongCertificate(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	server, _ := NewEndpoint(identity.Generate(), nil)
	server.config.Certificates[0].Certificate = [][]byte{make([]byte, 250_000)}
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = server.Accept(t.Context(), conn)
		}
	}()
	client, _ := NewEndpoint(identity.Generate(), nil)
	if _, err := client.Dial(t.Context(), listener.Addr().String(), identity.Key{}); !errors.Is(err, records.ErrLongHandshake) {
		t.Error(err)
	}
}
