// Command gossipsub plays a fault-free trace on go-libp2p-pubsub, one process for each peer. It is a
// program of its own so that a peer's memory holds no other system's code.
package main

import (
	"context"
	"os"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/test/baselines/internal/player"
	"github.com/shardline/shardline/test/baselines/internal/report"
	"github.com/shardline/shardline/test/lab/trace"
)

type settings struct {
	TopicPerShard bool
	MaxDegree     int
}

func main() {
	var chosen settings
	run := player.Command(func(ctx context.Context, script *trace.Trace) (*report.Report, error) {
		return play(ctx, script, chosen)
	})
	run.Flags().BoolVar(&chosen.TopicPerShard, "topic-per-shard", false, "put all of a shard's channels in one topic, as Waku does")
	run.Flags().IntVar(&chosen.MaxDegree, "max-degree", pubsub.GossipSubDhi, "mesh degree above which a peer prunes")
	root := &cobra.Command{Use: "gossipsub", SilenceUsage: true}
	root.AddCommand(run, &cobra.Command{
		Use: nodeCommand, Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error { return serve(command.Context(), os.Stdin, os.Stdout) },
	})
	if root.Execute() != nil {
		os.Exit(1)
	}
}
