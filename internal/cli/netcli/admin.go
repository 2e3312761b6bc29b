package netcli

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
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
			http.Error(w, fmt.Sprintf("the bridge is not known as %.80q: use its address, or start it with --admin-name", host), http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
