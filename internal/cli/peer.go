package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/base/underway"
	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/httpapi"
)

const (
	maxTokenBytes = 4 << 10
	maxGrantBytes = 2 << 20
)

type peerFlags struct {
	options               shardline.Options
	key, grant, tokenFile string
	listen, api, webCA    string
}

func peerCommand() *cobra.Command {
	var f peerFlags
	cmd := &cobra.Command{
		Use:   "peer --network KEY --bridge HOST:PORT --dir DIR --grant FILE",
		Short: "Run a peer with an HTTP API",
		Args:  Arguments(0, 0),
	}
	flags := cmd.Flags()
	flags.StringVar(&f.options.Network, "network", "", "the network's public key")
	flags.StringSliceVar(&f.options.Bridges, "bridge", nil, "a bridge's address, to fetch the map from; give several if you can. With wss:// URLs the peer uses only WebSockets")
	flags.StringVar(&f.webCA, "web-ca", "", "a PEM file of the authorities that vouch for wss:// URLs (default: the system's)")
	flags.BoolVar(&f.options.TrustedNetwork, "trusted-network", false, "allow ws:// URLs of other machines")
	flags.StringVar(&f.options.Dir, "dir", "", "the peer's folder")
	flags.StringVar(&f.grant, "grant", "", "a file that holds the peer's grant; it is read again at each refresh")
	flags.StringVar(&f.key, "key", "", "the peer's identity key (default DIR/identity.pem)")
	flags.StringArrayVar(&f.options.Channels, "channel", nil, "the peer's channels, smallest first, to choose its shard by")
	shard := flags.Int("shard", 0, "live in this shard only")
	flags.StringVar(&f.listen, "listen", "", "the address at which to relay to other peers (default: none, a leaf)")
	flags.IntVar(&f.options.ForwardedPort, "forwarded-port", 0, "behind NAT: the router's port that leads to --listen, if its number is another")
	flags.IntVar(&f.options.MaxChildren, "max-children", 0, "the most copies that a relay sends, over all its channels (default 96)")
	flags.StringVar(&f.api, "api", "127.0.0.1:0", "the loopback address of the HTTP API; DIR/api.json names it and the token")
	flags.StringVar(&f.tokenFile, "token-file", "", "a file that holds the API's token (default: a random one, kept in DIR/api.json)")
	Require(cmd, "network", "bridge", "dir", "grant")
	RunAsNode(cmd, func(logger *slog.Logger) error {
		f.options.Shard = IfSet(cmd, "shard", shard)
		return UnlessSignalled(cmd, f.run(cmd.Context(), logger))
	})
	return cmd
}

func (f peerFlags) token() (string, error) {
	if f.tokenFile != "" {
		return keyfile.ReadToken(f.tokenFile, maxTokenBytes)
	}
	earlier, _ := apiclient.Load(f.options.Dir)
	return cmp.Or(earlier.Token, rand.Text()), nil
}

func (f peerFlags) open(ctx context.Context, logger *slog.Logger) (_ *shardline.Peer, err error) {
	options := f.options
	options.Logger = logger
	options.Grant = func(context.Context, string) (string, error) { return keyfile.ReadToken(f.grant, maxGrantBytes) }
	if f.key != "" {
		if options.Identity, err = keyfile.Read(f.key); err != nil {
			return nil, err
		}
	}
	if f.webCA != "" {
		if options.RootCAs, err = readAuthorities(f.webCA); err != nil {
			return nil, fmt.Errorf("--web-ca: %w", err)
		}
	}
	if options.Listener, err = Listen("listen", f.listen); err != nil {
		return nil, err
	}
	waiting := time.AfterFunc(3*time.Second, func() {
		logger.Warn("no bridge has welcomed the peer yet; still trying", "bridges", options.Bridges)
	})
	defer waiting.Stop()
	return shardline.Open(ctx, options)
}

func readAuthorities(path string) (*x509.CertPool, error) {
	text, err := os.ReadFile(path)
	roots := x509.NewCertPool()
	if err == nil && !roots.AppendCertsFromPEM(text) {
		err = fmt.Errorf("%s has no certificate in PEM form", path)
	}
	return roots, err
}

func (f peerFlags) run(ctx context.Context, logger *slog.Logger) error {
	token, err := f.token()
	if err != nil {
		return err
	}
	address, err := net.ResolveTCPAddr("tcp", f.api)
	if err != nil || !address.IP.IsLoopback() {
		return errors.Join(fmt.Errorf("--api must be a loopback address such as 127.0.0.1:7410, not %q", f.api), err)
	}
	listener, err := Listen("api", address.String())
	if err != nil {
		return err
	}
	api := httpapi.New(token)
	api.OnFullBatch = useOneThread()
	defer serveAPI(listener, api, logger)()
	peer, err := f.open(underway.With(ctx, api.Begin), logger)
	if err != nil {
		return err
	}
	client := apiclient.Client{API: "http://" + listener.Addr().String(), Token: token}
	if err := client.Save(f.options.Dir); err != nil {
		return errors.Join(err, peer.Close())
	}
	// Whoever has seen the API answer may use the folder at once.
	api.Attach(peer)
	status := peer.Status()
	logger.Info("started", "identity", status.Identity, "user", status.User, "shard", status.Shard, "api", client.API)
	<-ctx.Done()
	return peer.Close()
}
