package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/test/audit/load"
	"github.com/shardline/shardline/test/audit/record"
)

// crashGap is the time between two phones' crashes.
const crashGap = 20 * time.Second

type loadFlags struct {
	load.Config
	prefix, network, issuer string
	apis, bridges, webs     []string
	lurkers, phoneCount     int
	lapses                  bool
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
	flags.IntVar(&f.lurkers, "lurkers", 2, "with --network: more peers, which only listen")
	flags.StringSliceVar(&f.webs, "web", nil, "with --network: bridges' WebSocket URLs, to run TypeScript clients")
	flags.IntVar(&f.phoneCount, "phones", 2, "with --web: TypeScript clients, which are killed in mid-send by turns")
	flags.BoolVar(&f.lapses, "lapses", false, "with --network: let the first peer's and the first phone's grants run out again and again")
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
	if f.Out, err = record.Create(dir, f.Name); err != nil {
		return err
	}
	own := &devices{loadFlags: f}
	if f.network != "" {
		if err := own.openAll(ctx); err != nil {
			return err
		}
	}
	running := load.Start(f.Config)
	if own.flooder != nil {
		running.Flood(own.flooder, f.Channels[0], f.flood, 1000, f.duration)
	}
	fmt.Println("posting from", time.Now().Unix())
	end := time.Now().Add(f.duration)
	for turn := 0; len(own.phones) > 0 && time.Until(end) > 2*crashGap; turn++ {
		time.Sleep(crashGap)
		err = errors.Join(err, running.Crash(own.phones[turn%len(own.phones)], rand.N(300*time.Millisecond), time.Second))
	}
	time.Sleep(time.Until(end))
	running.Finish()
	fmt.Println("finished at", time.Now().Unix())
	return errors.Join(err, f.Out.Close(), own.close())
}
