package cli

import (
	"cmp"
	"context"
	"net/url"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli/apiclient"
)

// withPeer adds --peer to a command that talks to one.
func withPeer(cmd *cobra.Command, run func(ctx context.Context, peer apiclient.Client, args []string) error) *cobra.Command {
	dir := cmd.Flags().String("peer", cmp.Or(os.Getenv("SHARDLINE_PEER"), filepath.Join(DefaultDir, "peer-0")),
		"the folder of a running peer; $SHARDLINE_PEER sets the default")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		peer, err := apiclient.Load(*dir)
		if err != nil {
			return err
		}
		return run(cmd.Context(), peer, args)
	}
	return cmd
}

// parameters returns those of the named flags that the user gave, as the API's query parameters.
func parameters(cmd *cobra.Command, names ...string) url.Values {
	query := url.Values{}
	for _, name := range names {
		if flag := cmd.Flags().Lookup(name); flag.Changed {
			query.Set(name, flag.Value.String())
		}
	}
	return query
}
