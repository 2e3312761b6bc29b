//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardline/shardline/test/lab/play"
	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/trace"
)

func runCommand() *cobra.Command {
	var options play.Options
	var files outputs
	var recordsDir string
	var startUnix int64
	command := &cobra.Command{
		Use:   "run TRACE",
		Short: "Play a trace, and exit 0 only if the promises held",
		Long: "Play a trace, and exit 0 only if the promises held.\n\n" +
			"With --hosts, play this machine's share and leave a record for the report command.",
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	files.addFlags(flags)
	flags.StringVar(&recordsDir, "records", "", "write this machine's record in `FOLDER`")
	flags.Int64Var(&startUnix, "start", 0, "with --hosts: when the trace's clock starts, in Unix `SECONDS` (default: once all have joined)")
	bridgeCores := flags.Int("bridge-cores", 0, "give each bridge and gateway `N` cores of its own, and the peers the rest")
	addOptionFlags(flags, &options)
	command.RunE = func(cmd *cobra.Command, args []string) error {
		shared := len(options.Hosts) > 0
		if shared && (recordsDir == "" || files != outputs{}) {
			return errors.New("--hosts needs --records and takes no --report or --table: run the report command on all the machines' records")
		}
		// A run takes minutes, so find out now whether its results can be kept.
		for _, folder := range []string{filepath.Dir(files.report), filepath.Dir(files.table), filepath.Clean(recordsDir), filepath.Clean(options.Dir)} {
			if err := os.MkdirAll(folder, 0o755); err != nil {
				return err
			}
		}
		t, err := trace.ReadFile(args[0])
		if err != nil {
			return err
		}
		self, err := os.Executable()
		if err != nil {
			return err
		}
		if options.NodeCommand, options.Progress = []string{self, nodeArgument}, cmd.ErrOrStderr(); startUnix != 0 {
			options.Start = time.Unix(startUnix, 0)
		}
		if *bridgeCores != 0 {
			if err := shareCores(&options, t.Network.Bridges+max(options.Gateways, 0), *bridgeCores); err != nil {
				return err
			}
		}
		var kept *record.Record
		err = play.Run(cmd.Context(), t, options, func(r *record.Record) error {
			if kept = r; recordsDir == "" {
				return nil
			}
			return r.Write(recordsDir)
		})
		if shared && kept != nil {
			fmt.Fprintln(cmd.OutOrStdout(), kept.Verdict())
		}
		if err != nil || shared {
			return err
		}
		return publish(cmd.OutOrStdout(), []*record.Record{kept}, files)
	}
	return command
}

func addOptionFlags(flags *pflag.FlagSet, o *play.Options) {
	flags.IntVar(&o.PeersPerProcess, "peers-per-process", 1, "pack up to `N` peers in each process")
	flags.IntVar(&o.Gateways, "gateways", 0, "run `N` gateways on the bridges' hosts, and have the phones use only those")
	flags.IntVar(&o.TickMs, "tick-ms", 0, "put `N` ms between a bridge's rounds (default: as in a new network)")
	flags.IntVar(&o.ShardPeers, "shard-peers", 0, "cap a shard at `N` peers (default: 1.25 times the mean)")
	flags.BoolVar(&o.Zones, "zones", false, "put bridge b in zone b mod 3, with a seat of every shard in each (default: if the trace names a zone)")
	flags.StringVar(&o.PeerProgram, "peer-program", "", "run the peers from this `FILE`, a build of shardline-lab-peer")
	flags.DurationVar(&o.RoundTrip, "round-trip", 0, "add this to the round trip of every link")
	flags.Float64Var(&o.PeerMbits, "peer-mbits", 0, "cap each way of a peer's own link, in Mbit/s")
	flags.Float64Var(&o.Withhold, "withhold", 0, "the `SHARE` of relays that stop serving their children a third into the run")
	flags.BoolVar(&o.Unlimited, "unlimited", false, "lift the map's rate limits for users and channels")
	flags.IntVar(&o.Screenful, "screenful", 0, "a returning peer also asks for the newest `N` messages of up to 20 channels")
	flags.DurationVar(&o.MarkerGap, "markers", 0, "each peer writes a read marker about this often, and reads its markers when it returns (default: as in the trace)")
	flags.BoolVar(&o.Typing, "typing", false, "each peer signals twice before a post, and listens in one of its channels (default: as in the trace)")
	flags.IntVar(&o.JoinRate, "join-rate", 0, "start `N` peers a second (default: all at once)")
	flags.DurationVar(&o.WarmUp, "warm-up", 3*time.Second, "without --start: the wait between the last join and the start")
	flags.DurationVar(&o.Settle, "settle", 0, "before the warm-up, wait up to this long for the peers to dial their standbys")
	flags.DurationVar(&o.Idle, "idle", 0, "measure the peers' idle CPU for this long before the start")
	flags.DurationVar(&o.Patience, "patience", 90*time.Second, "how long to wait without progress for answers and catch-ups")
	flags.StringVar(&o.Dir, "dir", "", "keep the nodes' data under `FOLDER` during the run (default: a temporary one)")
	flags.StringVar(&o.Log, "log", "", "append the nodes' logs to `FILE`")
	flags.StringVar(&o.ProfileDir, "profile", "", "write CPU profiles and counters of the bridges and 100 peer processes in `FOLDER`")

	flags.StringSliceVar(&o.Hosts, "hosts", nil, "all the machines of the run, in the same order on each")
	flags.IntVar(&o.Index, "index", 0, "with --hosts: this machine's place among them, from 0")
	flags.IntVar(&o.BridgeHosts, "bridge-hosts", 0, "with --hosts: the first `N` carry the bridges and no peers (default: all carry both)")
	flags.Uint16Var(&o.Port, "port", 7000, "with --hosts: the first port; a machine uses 200 more than it has peers")
	flags.DurationVar(&o.KeepWarm, "keep-warm", 0, "with --hosts: send every other machine a datagram this often")
	flags.StringVar(&o.Secret, "secret", "", "with --hosts: mixed into every key, and the same on each machine")
	flags.StringSliceVar(&o.External, "external", nil, "the `KINDS` of fault that are made from outside: kill, pause, partition")
}
