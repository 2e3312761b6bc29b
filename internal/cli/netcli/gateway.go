package netcli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/gateway"
	"github.com/shardline/shardline/internal/proto/netmap"
)

type gatewayFlags struct {
	credential, mapFile      string
	name, zone               string
	listen, advertise, admin string
	web                      webFlags
	webURL, memory           string
	adminNames               []string
	drainDelay, drainTime    time.Duration
}

func gatewayCommand() *cobra.Command {
	var f gatewayFlags
	cmd := &cobra.Command{
		Use:   "gateway --credential FILE --map FILE --web ADDRESS",
		Short: "Run a gateway, which serves phones and browsers and stores nothing",
		Long: "Run a gateway, which serves phones and browsers and stores nothing. Any number can share one credential.\n" +
			"SIGTERM or SIGHUP drains it first: it turns unready, and then its peers move to other gateways. SIGINT stops it at once.",
		Args: cli.Arguments(0, 0),
	}
	flags := cmd.Flags()
	flags.StringVar(&f.credential, "credential", "", "the `file` that network add-gateways has made")
	flags.StringVar(&f.mapFile, "map", "", "the signed map, which is only read; it may be old, but must list the credential")
	flags.StringVar(&f.name, "name", "", "its name in logs and in the status (default: the host's)")
	flags.StringVar(&f.zone, "zone", "", "its zone, as the bridges' are named; it reads from its own, and picks partners in others")
	flags.StringVar(&f.webURL, "web-url", "", "the `URL` at which clients reach this gateway alone; without one it keeps no standbys")
	flags.StringVar(&f.listen, "listen", ":7410", "the address for links from other gateways and from commands")
	flags.StringVar(&f.advertise, "advertise", "", "the `HOST:PORT` at which those reach it (default: its address towards the bridges)")
	flags.StringVar(&f.admin, "admin", "127.0.0.1:7411", "the address for /livez, /readyz, /metrics and /status")
	flags.StringSliceVar(&f.adminNames, "admin-name", nil, "a DNS name by which monitoring reaches that address")
	flags.StringVar(&f.memory, "memory", "", memoryHelp)
	flags.DurationVar(&f.drainDelay, "drain-delay", 5*time.Second, "how long a drain goes on serving after it has turned unready, so that a balancer notices")
	flags.DurationVar(&f.drainTime, "drain-time", 30*time.Second, "the longest that draining may take, with that delay")
	f.web.add(cmd)
	cli.Require(cmd, "credential", "map", "web")
	cli.RunAsNode(cmd, func(logger *slog.Logger) error { return f.run(cmd.Context(), logger) })
	return cmd
}

func (f gatewayFlags) check() error {
	switch {
	case f.listen == "" || f.web.address == "":
		return errors.New("a gateway needs both --web and --listen")
	case f.drainDelay < 0 || f.drainDelay >= f.drainTime:
		return fmt.Errorf("--drain-delay is %v, and must be from 0 to less than --drain-time, which is %v", f.drainDelay, f.drainTime)
	}
	return errors.Join(operate.CheckWebURL("--web-url", f.webURL), operate.CheckAddress("--advertise", f.advertise))
}

func (f gatewayFlags) config(logger *slog.Logger) (config gateway.Config, err error) {
	config = gateway.Config{Name: f.name, Zone: f.zone, Web: f.webURL, Address: f.advertise}
	if config.Name == "" {
		if config.Name, err = os.Hostname(); err != nil {
			return config, fmt.Errorf("give the gateway a --name: %w", err)
		}
	}
	config.Logger = logger.With("gateway", config.Name)
	if config.Memory, err = memoryBudget(f.memory); err != nil {
		return config, err
	}
	if err := config.Memory.Keep(); err != nil {
		return config, err
	}
	if config.Key, err = keyfile.Read(f.credential); err != nil {
		return config, err
	}
	if config.Map, err = operate.ReadMap(f.mapFile); err != nil {
		return config, err
	}
	if config.Listener, err = cli.Listen("listen", f.listen); err == nil && config.Address == "" {
		config.Address, err = addressTowards(config.Map, config.Listener.Addr().(*net.TCPAddr))
	}
	return config, err
}

// addressTowards returns a listener's address on the way to the bridges. Connecting a UDP socket sends nothing.
func addressTowards(m *netmap.Map, listening *net.TCPAddr) (_ string, err error) {
	if !listening.IP.IsUnspecified() {
		return listening.String(), nil
	}
	for _, bridge := range m.Bridges {
		var route net.Conn
		if route, err = net.Dial("udp", bridge.Address); err == nil {
			own := net.TCPAddr{IP: route.LocalAddr().(*net.UDPAddr).IP, Port: listening.Port}
			return own.String(), route.Close()
		}
	}
	return "", fmt.Errorf("give --advertise, since the gateway has no route to any bridge by which to tell its own address: %w", err)
}

func (f gatewayFlags) run(ctx context.Context, logger *slog.Logger) error {
	if err := f.check(); err != nil {
		return err
	}
	admin, err := cli.Listen("admin", f.admin)
	if err != nil {
		return err
	}
	web, err := f.web.listen()
	if err != nil {
		return err
	}
	config, err := f.config(logger)
	if err != nil {
		return err
	}
	config.WebProblem, logger = web.problem, config.Logger
	node, err := gateway.Start(config)
	if err != nil {
		return err
	}
	defer cli.ServeHTTP(admin, onlyAs(append(f.adminNames, f.admin, config.Address), node.AdminHandler(web.metrics()...)), logger)()
	defer web.serve(node, logger)()
	logger.Info("started", "as", node.Name(), "address", config.Address, "web", web.listener.Addr().String(), "map_version", config.Map.Version,
		"memory", humanize.IBytes(uint64(config.Memory)), "release", cli.Version())
	if f.webURL == "" {
		logger.Warn("it has no --web-url, so other gateways' peers cannot keep their standbys here")
	}
	select {
	case <-node.Done():
		return errors.Join(node.Err(), node.Close())
	case <-ctx.Done():
	}
	if errors.Is(context.Cause(ctx), cli.ErrTerminated) {
		f.drain(node, logger)
	}
	logger.Info("stopping")
	return node.Close()
}

func (f gatewayFlags) drain(node *gateway.Gateway, logger *slog.Logger) {
	draining, cancel := context.WithTimeout(context.Background(), f.drainTime)
	defer cancel()
	logger.Info("draining")
	node.Leave()
	select {
	case <-time.After(f.drainDelay):
	case <-node.Done():
	}
	if err := node.Drain(draining); err != nil {
		logger.Warn("stopping before the drain has finished", "error", err)
	}
}
