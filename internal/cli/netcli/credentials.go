package netcli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
)

func addGatewaysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add-gateways NAME",
		Short: "Make a credential with which any number of gateways can start",
		Long:  "Make a credential with which any number of gateways can start, and list it in the map.\nFor one that exists, it only changes --web.",
		Args:  cli.Arguments(1, 1),
	}
	web := cmd.Flags().String("web", "", "the `URL` that leads to any of them; phones and browsers then prefer it to the bridges")
	return withNetwork(cmd, func(network *operate.Network, args []string) error {
		isNew, err := network.AddGateways(cmd.Context(), args[0], cli.IfSet(cmd, "web", web), say)
		if err == nil && isNew {
			say(fmt.Sprintf("Copy %s and the new %s to each gateway. Keep the first as secret as a bridge's key.", network.CredentialFile(args[0]), operate.MapFile))
		}
		return err
	})
}

func revokeGatewaysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke-gateways NAME",
		Short: "Revoke a credential for good, which stops all its gateways and voids their tokens",
		Args:  cli.Arguments(1, 1),
	}
	return withNetwork(cmd, func(network *operate.Network, args []string) error {
		return network.RevokeGateways(cmd.Context(), args[0], say)
	})
}
