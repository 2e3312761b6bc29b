package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/apiclient"
	"github.com/shardline/shardline/internal/httpapi"
)

func historyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "history CHANNEL",
		Short:   "Print a channel's saved messages",
		Example: "  shardline history general --since 48h\n  shardline history general --order desc --limit 50",
		Args:    Arguments(1, 1),
	}
	flags := cmd.Flags()
	flags.String("after", "", "only messages after this `ID`")
	flags.String("before", "", "only messages before this `ID`")
	flags.String("since", "", "only messages from this `time` on: RFC 3339, or an age such as 48h")
	flags.String("until", "", "only messages before this `time`")
	flags.Int("limit", 0, "at most this many messages (default: all)")
	flags.String("order", "asc", "asc, or desc for the newest first")
	asJSON := flags.Bool("json", false, "print JSON Lines, as the HTTP API gives them")
	return withPeer(cmd, func(ctx context.Context, peer apiclient.Client, args []string) error {
		query := parameters(cmd, "after", "before", "since", "until", "limit", "order")
		query.Set("channel", args[0])
		for _, bound := range []string{"since", "until"} {
			if age, err := time.ParseDuration(query.Get(bound)); err == nil {
				query.Set(bound, time.Now().Add(-age).UTC().Format(time.RFC3339Nano))
			}
		}
		out := newPrinter(*asJSON)
		end, err := peer.History(ctx, query, out.message)
		if err := errors.Join(err, out.Flush()); err != nil {
			return err
		}
		noteEnd(end)
		return nil
	})
}

func noteEnd(end httpapi.End) {
	if end.ExpiredThrough > 0 {
		fmt.Fprintf(os.Stderr, "retention has removed the messages up to #%d\n", end.ExpiredThrough)
	}
	if end.More {
		fmt.Fprintln(os.Stderr, "the range has more messages than --limit")
	}
}
