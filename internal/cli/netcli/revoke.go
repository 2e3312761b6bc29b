package netcli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/access"
)

func revokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke USER",
		Short: "Void the grants that a user has been issued until now",
		Long:  "Void the grants that a user has been issued until now. A later grant lets the user back in, so stop the backend's first.",
		Args:  cli.Arguments(1, 1),
	}
	channel := cmd.Flags().String("channel", "", "void them in this channel only")
	prefix := cmd.Flags().String("prefix", "", "void them only in the channels that begin with this")
	cmd.MarkFlagsMutuallyExclusive("channel", "prefix")
	lifetime := cmd.Flags().Duration("lifetime", 0, "the longest that any of them lasts, after which bridges forget the revocation (default: never)")
	return withNetwork(cmd, func(network *operate.Network, args []string) error {
		if strings.HasSuffix(*channel, "*") {
			return errors.New("nothing was revoked: --channel takes one channel and no prefix: use --prefix")
		}
		// The grant command writes a prefix in that way.
		*prefix = strings.TrimSuffix(*prefix, "*")
		extent := access.Extent{Channel: cli.IfSet(cmd, "channel", channel), Prefix: cli.IfSet(cmd, "prefix", prefix)}
		revoked, through, err := network.Revoke(cmd.Context(), args[0], extent, *lifetime)
		if err != nil {
			return err
		}
		// A grant's time has whole seconds, and one that is issued after this command must count.
		if wait := time.Until(through.Add(time.Second)); wait <= 2*time.Second {
			time.Sleep(wait)
		} else {
			say("a backend's clock is ahead of this machine's, so grants are void up to the iat " + through.UTC().Format(time.RFC3339))
		}
		if len(revoked.Missed) > 0 {
			warn([]string{"these bridges get it when they are back in touch: " + strings.Join(revoked.Missed, " ")})
		}
		say(fmt.Sprintf("revoked the grants of %q, on %d bridges", args[0], len(revoked.SavedBy)))
		return nil
	})
}
