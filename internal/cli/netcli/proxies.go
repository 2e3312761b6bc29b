package netcli

import (
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/pflag"

	"github.com/shardline/shardline/internal/link"
)

// proxyFlags name the proxies before a server's --web address.
type proxyFlags struct{ protocol, forwarding link.Proxies }

func (f *proxyFlags) add(flags *pflag.FlagSet) {
	flags.Func("proxy-protocol-from", "the `addresses` or ranges of balancers that begin each connection to --web with a PROXY header",
		appendProxies(&f.protocol))
	flags.Func("forwarded-from", "the `addresses` or ranges of proxies that name each client in X-Forwarded-For",
		appendProxies(&f.forwarding))
}

func appendProxies(proxies *link.Proxies) func(string) error {
	return func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			text = strings.TrimSpace(text)
			listed, err := netip.ParsePrefix(text)
			if address, notOne := netip.ParseAddr(text); notOne == nil {
				listed, err = address.Unmap().Prefix(address.Unmap().BitLen())
			}
			if err != nil {
				return fmt.Errorf("%q is neither an IP address nor a range such as 10.0.0.0/8", text)
			}
			*proxies = append(*proxies, listed)
		}
		return nil
	}
}
