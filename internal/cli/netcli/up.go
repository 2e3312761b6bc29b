package netcli

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/localnet"
)

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole network on this machine, with a chat page",
		Long: "Run a whole network on loopback, every node its own process, until Ctrl-C.\n" +
			"The same --dir later brings back the same network and its history.",
		Args: cli.Arguments(0, 0),
	}
	flags := cmd.Flags()
	dir := flags.String("dir", cli.DefaultDir, "the network's folder")
	shards := flags.Int("shards", localnet.DefaultShards, "shards of a new network")
	bridges := flags.Int("bridges", localnet.DefaultBridges, "bridges of a new network")
	peers := flags.Int("peers", localnet.DefaultPeers, "peers, spread over the shards")
	gateways := flags.Int("gateways", 0, "gateways, which the chat page then uses")
	hold := flags.Bool("hold", false, "start the bridges, and save nothing until every shard has been forced")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := localnet.EndWithGoRun(); err != nil {
			return err
		}
		if *hold {
			say("The bridges are held. Run `shardline network force all --survivor BRIDGE` in another terminal, with a --survivor for each bridge.")
		}
		network, err := localnet.Start(cmd.Context(), localnet.Options{
			Dir: *dir, Held: *hold, Gateways: cli.IfSet(cmd, "gateways", gateways),
			Shards: cli.IfSet(cmd, "shards", shards), Bridges: cli.IfSet(cmd, "bridges", bridges), Peers: cli.IfSet(cmd, "peers", peers),
		})
		if err != nil {
			return cli.UnlessSignalled(cmd, err)
		}
		defer network.Stop()
		greet(*dir, network)
		for {
			select {
			case death := <-network.Deaths:
				fmt.Fprintln(os.Stderr, cli.Printable(death))
			case <-cmd.Context().Done():
				return nil
			}
		}
	}
	return cmd
}

func greet(dir string, network *localnet.Network) {
	var peers []localnet.Node
	counts, gateways := map[string]int{}, ""
	for _, node := range network.Nodes {
		if counts[node.Role]++; node.Role == localnet.RolePeer {
			peers = append(peers, node)
		}
	}
	if count := counts[localnet.RoleGateway]; count > 0 {
		gateways = fmt.Sprintf(", %d gateways", count)
	}
	fmt.Fprintf(cli.Stdout, "Shardline is up: %d bridges%s and %d peers, listed in %s\n\nChat in a browser:\n  %s\n\nOr in another terminal:\n",
		counts[localnet.RoleBridge], gateways, len(peers), filepath.Join(dir, localnet.NodesFile), network.Page)
	quoted := func(parts ...string) string { return cli.ShellWord(filepath.Join(append([]string{dir}, parts...)...)) }
	program := quoted("bin", "shardline")
	if len(peers) > 0 {
		first, last := peers[0], peers[len(peers)-1]
		fmt.Fprintf(cli.Stdout, "  %s send --peer %s general 'Hello, Commonhall'\n", program, quoted(first.Name))
		fmt.Fprintf(cli.Stdout, "  %s history --peer %s general\n", program, quoted(last.Name))
		fmt.Fprintf(cli.Stdout, "  %s tail --peer %s general\n", program, quoted(last.Name))
		fmt.Fprintf(cli.Stdout, "  curl -H 'Authorization: Bearer %s' '%s/v1/messages?channel=general' -d 'Hello from curl'\n", first.Token, first.API)
	}
	fmt.Fprintf(cli.Stdout, "  %s status --dir %s\n\nCtrl-C stops it.\n", program, quoted())
}
