package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/localnet"
)

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole network on this machine, with a chat page",
		Long: "Run a whole network on loopback, every node its own process, until Ctrl-C.\n" +
			"The same --dir later brings back the same network and its history.",
		Args: arguments(0, 0),
	}
	flags := cmd.Flags()
	dir := flags.String("dir", defaultDir, "the network's folder")
	shards := flags.Int("shards", localnet.DefaultShards, "shards of a new network")
	bridges := flags.Int("bridges", localnet.DefaultBridges, "bridges of a new network")
	peers := flags.Int("peers", localnet.DefaultPeers, "peers, spread over the shards")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := localnet.EndWithGoRun(); err != nil {
			return err
		}
		network, err := localnet.Start(cmd.Context(), localnet.Options{
			Dir: *dir, Shards: ifSet(cmd, "shards", shards), Bridges: ifSet(cmd, "bridges", bridges), Peers: ifSet(cmd, "peers", peers),
		})
		if err != nil {
			return unlessSignalled(cmd, err)
		}
		defer network.Stop()
		greet(*dir, network)
		for {
			select {
			case death := <-network.Deaths:
				fmt.Fprintln(os.Stderr, printable(death))
			case <-cmd.Context().Done():
				return nil
			}
		}
	}
	return cmd
}

// unlessSignalled drops the error of a command that runs until it is told to stop, and has been.
func unlessSignalled(cmd *cobra.Command, err error) error {
	select {
	case <-cmd.Context().Done():
		return nil
	default:
		return err
	}
}

func greet(dir string, network *localnet.Network) {
	var peers []localnet.Node
	for _, node := range network.Nodes {
		if node.Role == localnet.RolePeer {
			peers = append(peers, node)
		}
	}
	fmt.Printf("Shardline is up: %d bridges and %d peers, listed in %s\n\nChat in a browser:\n  %s\n\nOr in another terminal:\n",
		len(network.Nodes)-len(peers), len(peers), filepath.Join(dir, localnet.NodesFile), network.Page)
	quoted := func(parts ...string) string { return shellWord(filepath.Join(append([]string{dir}, parts...)...)) }
	program := quoted("bin", "shardline")
	if len(peers) > 0 {
		first, last := peers[0], peers[len(peers)-1]
		fmt.Printf("  %s send --peer %s general 'Hello, Commonhall'\n", program, quoted(first.Name))
		fmt.Printf("  %s history --peer %s general\n", program, quoted(last.Name))
		fmt.Printf("  %s tail --peer %s general\n", program, quoted(last.Name))
		fmt.Printf("  curl -H 'Authorization: Bearer %s' '%s/v1/messages?channel=general' -d 'Hello from curl'\n", first.Token, first.API)
	}
	fmt.Printf("  %s status --dir %s\n\nCtrl-C stops it.\n", program, quoted())
}

func shellWord(word string) string {
	if strings.Trim(strings.ToLower(word), "abcdefghijklmnopqrstuvwxyz0123456789/._-") == "" {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
