package link

import (
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAWebEndpointResumesItsSessionWithEachBridgeOfAHost(t *testing.T) {
	key, resumed := identity.Of(identity.Generate()), make(chan bool, 1)
	endpoint := NewWebEndpoint(identity.Generate(), systemDial())
	endpoint.Roots = x509.NewCertPool()
	var urls []string
	for range 2 {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			l, err := AcceptWebSocket(t.Context(), w, r, &wire.Challenge{Bridge: key[:]}, nil)
			if resumed <- err == nil && r.TLS.DidResume; err == nil {
				l.Close()
			}
		}))
		defer server.Close()
		endpoint.Roots.AddCert(server.Certificate())
		urls = append(urls, strings.Replace(server.URL, "https", "wss", 1))
	}
	for i, url := range append(urls, urls...) {
		l, _, err := endpoint.Dial(t.Context(), url, key, 0)
		if err != nil {
			t.Fatal(err)
		}
		if got := <-resumed; got != (i >= len(urls)) {
			t.Errorf("dial %d has resumed: %v", i, got)
		}
		l.Close()
	}
}
