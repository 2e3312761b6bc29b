package netcli

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"
)

func hostOf(address string) string {
	return strings.TrimSuffix(strings.ToLower((&url.URL{Host: address}).Hostname()), ".")
}

// onlyAs turns away a web page that has pointed its own name at the admin address. Nobody can
// register an IP address or a name without a dot, so those pass beside the given ones.
func onlyAs(names []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := hostOf(r.Host)
		_, notAddress := netip.ParseAddr(host)
		if notAddress != nil && strings.Contains(host, ".") && !slices.ContainsFunc(names, func(name string) bool { return hostOf(name) == host }) {
			http.Error(w, fmt.Sprintf("the server is not known as %.80q: use its address, or start it with --admin-name", host), http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// openingWait is how long a request waits for a bridge that is starting. Most starts take less.
const openingWait = 500 * time.Millisecond

// earlyAdmin answers on the admin address while the bridge opens its data, which can take minutes.
type earlyAdmin struct {
	// routes is set before opened is closed.
	routes http.Handler
	opened chan struct{}
}

func (a *earlyAdmin) open(routes http.Handler) {
	a.routes = routes
	close(a.opened)
}

func (a *earlyAdmin) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/livez" {
		fmt.Fprintln(w, "ok")
		return
	}
	select {
	case <-a.opened:
		a.routes.ServeHTTP(w, r)
	case <-time.After(openingWait):
		http.Error(w, "not ready\nthe bridge is opening its data folder", http.StatusServiceUnavailable)
	}
}
