package netcli

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/link"
)

// webFlags say how a bridge or a gateway takes WebSockets.
type webFlags struct {
	address, cert, key string
	proxies            proxyFlags
}

func (f *webFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.address, "web", "", "the address for the WebSocket links of browsers and phones")
	flags.StringVar(&f.cert, "web-cert", "", "a certificate chain in PEM, to serve wss://; it is read again whenever it changes")
	flags.StringVar(&f.key, "web-key", "", "that certificate's key")
	f.proxies.add(flags)
	cmd.MarkFlagsRequiredTogether("web-cert", "web-key")
}

// webPort is that address once it is open. Its listener and its certificate may each be nil.
type webPort struct {
	listener    net.Listener
	certificate *certificateFiles
	proxies     proxyFlags
}

func (f webFlags) listen() (port webPort, err error) {
	port.proxies = f.proxies
	switch port.listener, err = cli.Listen("web", f.address); {
	case err != nil || f.cert == "":
	case port.listener == nil:
		err = errors.New("--web-cert needs --web")
	default:
		port.certificate, err = openCertificate(f.cert, f.key)
	}
	return port, err
}

func (p webPort) problem() string {
	if p.certificate == nil {
		return ""
	}
	return p.certificate.problem()
}

func (p webPort) metrics() []prometheus.Collector {
	if p.certificate == nil {
		return nil
	}
	return []prometheus.Collector{p.certificate.metric()}
}

// webServer is a bridge or a gateway.
type webServer interface {
	WebListener(listener net.Listener) net.Listener
	SendersListener(config *tls.Config) net.Listener
	WebHandler() http.Handler
}

// serve goes on, through any drain, until stop is called.
func (p webPort) serve(node webServer, logger *slog.Logger) (stop func()) {
	if p.listener == nil {
		return func() {}
	}
	listener := node.WebListener(link.WithProxyProtocol(p.listener, p.proxies.protocol))
	handler := link.WithForwardedFor(node.WebHandler(), p.proxies.forwarding)
	if p.certificate == nil {
		return cli.ServeWeb(listener, handler, logger)
	}
	reloading, stopReloading := context.WithCancel(context.Background())
	go p.certificate.keepReloading(reloading, logger)
	stopSenders := cli.ServeWeb(node.SendersListener(p.certificate.config()), node.WebHandler(), logger)
	stopWeb := cli.ServeWeb(link.SecureWeb(listener, p.certificate.config()), handler, logger)
	return func() {
		stopWeb()
		stopSenders()
		stopReloading()
	}
}
