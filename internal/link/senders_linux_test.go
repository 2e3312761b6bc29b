package link

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestOnlyWebSocketClientsGoToTheSendersListenerAndTheyPassACrowd(t *testing.T) {
	stranger, _ := NewEndpoint(identity.Generate(), nil)
	certificates := stranger.config.Certificates
	for name, test := range map[string]struct {
		config *tls.Config
		isWeb  bool
	}{
		"a browser":                {&tls.Config{NextProtos: []string{"h2", "http/1.1"}, ClientSessionCache: tls.NewLRUClientSessionCache(1)}, true},
		"a library without ALPN":   {&tls.Config{ServerName: "bridge.invalid", MaxVersion: tls.VersionTLS12}, true},
		"a peer that names a host": {&tls.Config{ServerName: "bridge.invalid", NextProtos: []string{LaneUrgent.protocol()}, Certificates: certificates}, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := newStuckDoor(t, 100)
			listener := d.server.ListenForSenders(t.Context(), nil, &tls.Config{Certificates: certificates})
			d.crowd(t.Context(), 20, &wire.Hello{})
			tcp, err := net.Dial("tcp", d.address)
			if err != nil {
				t.Fatal(err)
			}
			defer tcp.Close()
			test.config.InsecureSkipVerify = true
			client, shaken := tls.Client(tcp, test.config), make(chan error)
			go func() { shaken <- client.Handshake() }()
			d.await("it waits", func(c DoorCounts) bool { return c.Waiting == 22 })
			d.giveTurn()
			d.await("it is in", func(c DoorCounts) bool { return c.Admitted[LaneUrgent] == 1 })
			if err := <-shaken; err != nil {
				t.Fatal(err)
			}
			if isWeb := string(client.ConnectionState().PeerCertificates[0].Raw) == string(certificates[0].Certificate[0]); isWeb != test.isWeb {
				t.Fatalf("it was shown the web's certificate: %v", isWeb)
			}
			if test.isWeb {
				conn, _ := listener.Accept()
				defer conn.Close()
				if conn.RemoteAddr().String() != tcp.LocalAddr().String() {
					t.Errorf("the listener yielded %v", conn.RemoteAddr())
				}
			}
		})
	}
}
