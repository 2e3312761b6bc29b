package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/audit/load"
	"github.com/shardline/shardline/audit/record"
	"github.com/shardline/shardline/internal/keyfile"
)

const (
	openTime      = time.Minute
	grantLifetime = 5 * time.Minute
)

type loadFlags struct {
	load.Config
	prefix, network, issuer string
	apis, bridges           []string
	peers, channels, flood  int
	duration                time.Duration
}

func loadCommand() *cobra.Command {
	var f loadFlags
	cmd := &cobra.Command{
		Use: "load FOLDER", Short: "Run clients against a running network, and write their record", Args: cobra.ExactArgs(1),
		Long: "Run clients against a running network, and write their record. End the faults before the duration does.\n" +
			"Loads that are checked together need the same --prefix and --channels, and different names.",
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd.Context(), args[0]) },
	}
	host, _ := os.Hostname()
	flags := cmd.Flags()
	flags.StringVar(&f.Name, "name", host, "this load's name, which begins the names of its peers")
	flags.StringVar(&f.prefix, "prefix", "audit", "what the channels' names begin with; no earlier run may have used it")
	flags.IntVar(&f.channels, "channels", 12, "channels")
	flags.DurationVar(&f.duration, "duration", time.Minute, "how long to post")
	flags.Float64Var(&f.Rate, "rate", 50, "posts a second from this load")
	flags.Uint64Var(&f.Seed, "seed", 1, "the clients' seed")
	flags.StringArrayVar(&f.apis, "api", nil, "a running peer's HTTP API, as `URL=TOKEN`")
	flags.StringVar(&f.network, "network", "", "the network's public key, to run peers of the Go package")
	flags.StringSliceVar(&f.bridges, "bridge", nil, "with --network: bridges' addresses")
	flags.StringVar(&f.issuer, "issuer", "", "with --network: the file of a grant issuer's private key")
	flags.IntVar(&f.peers, "peers", 8, "with --network: peers to run, two for each user, every third a leaf")
	flags.IntVar(&f.flood, "flood", 0, "with --network: posts a second from one more peer, which heeds no hint")
	cmd.MarkFlagsRequiredTogether("network", "bridge", "issuer")
	cmd.MarkFlagsOneRequired("api", "network")
	return cmd
}

func (f *loadFlags) run(ctx context.Context, dir string) (err error) {
	if f.Rate <= 0 || f.channels < 1 || f.peers < 1 {
		return errors.New("--rate, --channels and --peers must be positive")
	}
	f.Channels = load.Channels(f.prefix, f.channels)
	for i, api := range f.apis {
		address, token, _ := strings.Cut(api, "=")
		peer, err := load.HTTP(fmt.Sprint(f.Name, "/api-", i), address, token)
		if err != nil {
			return err
		}
		f.Peers = append(f.Peers, peer)
	}
	var flooder *load.Peer
	if f.network != "" {
		if flooder, err = f.openAll(ctx); err != nil {
			return err
		}
	}
	if f.Out, err = record.Create(dir, f.Name); err != nil {
		return err
	}
	running := load.Start(f.Config)
	if flooder != nil && f.flood > 0 {
		running.Flood(flooder, f.Channels[0], f.flood, 1000, f.duration)
	}
	fmt.Println("posting from", time.Now().Unix())
	time.Sleep(f.duration)
	running.Finish()
	fmt.Println("finished at", time.Now().Unix())
	return f.Out.Close()
}

// openAll starts peers of the Go package, which last as long as the process.
func (f *loadFlags) openAll(ctx context.Context) (flooder *load.Peer, err error) {
	issuer, err := keyfile.Read(f.issuer)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, openTime)
	defer cancel()
	open := func(name, user, prefix string, index int) *load.Peer {
		options := shardline.Options{
			Network: f.network, Bridges: f.bridges, Channels: []string{f.Channels[index%len(f.Channels)]},
			Grant: load.Grants(issuer, f.Name+"/"+user, prefix, grantLifetime),
		}
		if index%3 != 0 && err == nil {
			options.Listener, err = net.Listen("tcp", ":0")
		}
		var peer *shardline.Peer
		if err == nil {
			peer, err = shardline.Open(ctx, options)
		}
		if err != nil {
			return nil
		}
		return load.Library(f.Name+"/"+name, peer)
	}
	for i := range f.peers {
		f.Peers = append(f.Peers, open(fmt.Sprint("device-", i), fmt.Sprint("user-", i/2), f.prefix, i))
	}
	f.Stranger = open("stranger", "stranger", "not-"+f.prefix, 0)
	flooder = open("flooder", "flooder", f.prefix, 0)
	return flooder, err
}
