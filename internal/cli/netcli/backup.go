package netcli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup --key FILE DESTINATION",
		Short: "Have a running bridge write a backup",
		Long: "Have the bridge on this host write a consistent copy of its folder to DESTINATION, which must be new or empty.\n" +
			"To restore it, make it the bridge's folder and run `shardline network force`.",
		Args: cli.Arguments(1, 1),
	}
	keyFile := cmd.Flags().String("key", "", "the bridge's identity key, which authorises the request")
	admin := cmd.Flags().String("admin", defaultAdmin, "the bridge's admin address")
	cli.Require(cmd, "key")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		key, err := keyfile.Read(*keyFile)
		if err != nil {
			return err
		}
		destination, err := filepath.Abs(args[0])
		if err != nil {
			return err
		}
		if err := operate.RequestBackup(cmd.Context(), *admin, key, destination); err != nil {
			return err
		}
		fmt.Println("backed up to", cli.Printable(destination))
		return nil
	}
	return cmd
}
