package netcli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

const exportConnectTime = 15 * time.Second

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "export",
		Short:   "Print every channel's messages as JSON Lines",
		Long:    "Print every channel's messages as JSON Lines, as history does. Only a whole export ends with an end line.",
		Example: "  shardline export --user ada > ada.jsonl",
		Args:    cli.Arguments(0, 0),
	}
	user := cmd.Flags().String("user", "", "print only this `user`'s messages and entries")
	state := cmd.Flags().Bool("state", false, "also print each current entry of the channels' state; --user always does")
	keys := cmd.Flags().Bool("keys", true, "with --state and no --user, also print the send keys of ended writes, which an import needs")
	return withNetwork(cmd, func(network *operate.Network, _ []string) error {
		if err := chain.CheckName("user name", *user); err != nil && cmd.Flag("user").Changed {
			return err
		}
		peer, err := openTailer(cmd.Context(), network)
		if err != nil {
			return err
		}
		defer peer.Close()
		return cli.Export(cmd.Context(), peer, cli.ExportOptions{User: *user, State: *state || *user != "", Keys: *keys && *state && *user == ""})
	})
}

// openTailer joins the network as a peer that may only read it.
func openTailer(ctx context.Context, network *operate.Network) (*shardline.Peer, error) {
	key := identity.Generate()
	options := shardline.Options{Network: network.Map.Network.String(), Identity: key, Grant: func(context.Context, string) (string, error) {
		return network.Grant("export", access.Grant{Identity: identity.Of(key), Tail: true, Read: access.Everything()}, time.Hour)
	}}
	for _, bridge := range network.Map.Bridges {
		options.Bridges = append(options.Bridges, bridge.Address)
	}
	ctx, cancel := context.WithTimeout(ctx, exportConnectTime)
	defer cancel()
	return shardline.Open(ctx, options)
}
