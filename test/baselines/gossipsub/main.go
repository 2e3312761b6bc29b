// Command gossipsub plays a fault-free trace on go-libp2p-pubsub, one process for each peer. It is a
// program of its own so that a peer's memory holds no other system's code.
package main

import (
	"context"
	"encoding/json"
	"os"
	"os/signal"
	"syscall"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/test/lab/trace"
)

type settings struct {
	TopicPerShard bool
	MaxDegree     int
}

func main() {
	var reportPath string
	var chosen settings
	player := &cobra.Command{
		Use:   "run TRACE",
		Short: "Play a trace that has only sends, and write a report",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
			defer stop()
			return run(ctx, args[0], reportPath, chosen)
		},
	}
	player.Flags().StringVar(&reportPath, "report", "report.json", "file to write")
	player.Flags().BoolVar(&chosen.TopicPerShard, "topic-per-shard", false, "put all of a shard's channels in one topic, as Waku does")
	player.Flags().IntVar(&chosen.MaxDegree, "max-degree", pubsub.GossipSubDhi, "mesh degree above which a peer prunes")
	root := &cobra.Command{Use: "gossipsub", SilenceUsage: true}
	root.AddCommand(player, &cobra.Command{
		Use: nodeCommand, Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error { return serve(command.Context(), os.Stdin, os.Stdout) },
	})
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func run(ctx context.Context, tracePath, reportPath string, chosen settings) error {
	script, err := trace.ReadFile(tracePath)
	if err != nil {
		return err
	}
	outcome, err := play(ctx, script, chosen)
	if err != nil {
		return err
	}
	text, err := json.Marshal(outcome)
	if err != nil {
		return err
	}
	return os.WriteFile(reportPath, text, 0o644)
}
