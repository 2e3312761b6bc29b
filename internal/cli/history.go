package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/httpapi"
)

func historyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "history CHANNEL",
		Short:   "Print a channel's saved messages",
		Example: "  shardline history general --since 48h\n  shardline history general --order desc --limit 50",
		Args:    Arguments(1, 1),
	}
	flags := cmd.Flags()
	flags.String("id", "", "only the message with this `ID`")
	flags.String("after", "", "only messages after this `ID`")
	flags.String("before", "", "only messages before this `ID`")
	flags.String("since", "", "only messages from this `time` on: RFC 3339, or an age such as 48h")
	flags.String("until", "", "only messages before this `time`")
	flags.Int("limit", 0, "at most this many messages (default: all)")
	flags.String("order", "asc", "asc, or desc for the newest first")
	asJSON := flags.Bool("json", false, "print JSON Lines, as the HTTP API gives them")
	return withPeer(cmd, func(ctx context.Context, peer apiclient.Client, args []string) error {
		query := parameters(cmd, "id", "after", "before", "since", "until", "limit", "order")
		query.Set("channel", args[0])
		now := sync.OnceValues(func() (time.Time, error) { return networkTime(ctx, peer, args[0]) })
		if err := cmp.Or(resolveAge(query, "since", now), resolveAge(query, "until", now)); err != nil {
			return err
		}
		return unlessStuck(ctx, outputGrace, func() error {
			out := newPrinter(*asJSON)
			end, err := peer.History(ctx, query, out.message)
			err = cmp.Or(out.Flush(), err)
			noteEnd(end)
			return err
		})
	})
}

// resolveAge turns a bound that is an age into a time.
func resolveAge(query url.Values, bound string, now func() (time.Time, error)) error {
	text := query.Get(bound)
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		at, err := now()
		query.Set(bound, at.Add(-age).UTC().Format(time.RFC3339Nano))
		return err
	} else if _, err := httpapi.ParseTime(text); err != nil && query.Has(bound) {
		return fmt.Errorf("--%s: %w, or an age such as 48h or 90m", bound, err)
	}
	return nil
}

// networkTime returns the time that dates messages. A peer that has yet to reach a bridge learns it during a read.
func networkTime(ctx context.Context, peer apiclient.Client, channel string) (time.Time, error) {
	status, err := peer.Status(ctx)
	if err == nil && status.Time.IsZero() {
		if _, err = peer.Heads(ctx, channel); err == nil {
			status, err = peer.Status(ctx)
		}
	}
	if err == nil && status.Time.IsZero() {
		err = errors.New("the peer does not tell the network's time: restart it with this release, or give a time in place of an age")
	}
	return status.Time, err
}

func noteEnd(end httpapi.End) {
	if end.Reset != nil {
		fmt.Fprintf(os.Stderr, "the channel was reset to #%d: its shard has lost the message that --after names\n", end.Reset.Seq)
	}
	if end.ExpiredThrough > 0 {
		fmt.Fprintf(os.Stderr, "retention has removed the messages up to #%d\n", end.ExpiredThrough)
	}
	if end.More {
		fmt.Fprintln(os.Stderr, "the range has more messages than --limit")
	}
}
