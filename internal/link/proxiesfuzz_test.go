package link

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/pires/go-proxyproto"
)

func FuzzAProxyHeaderTakesOnlyItsOwnBytes(f *testing.F) {
	from := net.TCPAddrFromAddrPort(netip.MustParseAddrPort("[2001:db8::7]:5000"))
	binary, _ := proxyproto.HeaderProxyFromAddrs(2, from, from).Format()
	f.Add(append(binary, "GET /"...))
	f.Add([]byte("PROXY TCP4 192.0.2.7 192.0.2.1 5000 443\r\nGET /"))
	f.Fuzz(func(t *testing.T, data []byte) {
		rest := bytes.NewBuffer(data)
		raw, err := readProxyHeader(rest)
		if err != nil {
			return
		}
		if len(raw) > 16+longestBinaryHeader || string(raw)+rest.String() != string(data) {
			t.Fatalf("it took %q and left %q", raw, rest)
		}
		reader := bufio.NewReaderSize(bytes.NewReader(raw), len(raw))
		if _, err := proxyproto.Read(reader); err == nil && reader.Buffered() > 0 {
			t.Fatalf("it took %d bytes that follow the header", reader.Buffered())
		}
	})
}

func FuzzACallerCannotChooseItsForwardedAddress(f *testing.F) {
	f.Add("198.51.100.1, [::1%zone]:80")
	f.Fuzz(func(t *testing.T, madeUp string) {
		request := &http.Request{RemoteAddr: "127.0.0.1:9", Header: http.Header{"X-Forwarded-For": {madeUp + ", 192.0.2.7"}}}
		WithForwardedFor(http.NotFoundHandler(), Proxies{netip.MustParsePrefix("127.0.0.0/8")}).ServeHTTP(httptest.NewRecorder(), request)
		if request.RemoteAddr != "192.0.2.7:0" {
			t.Fatalf("the request is from %q", request.RemoteAddr)
		}
	})
}
