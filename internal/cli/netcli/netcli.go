// Package netcli is the commands that run bridges and gateways, and operate a network.
package netcli

import (
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
)

// Commands returns them, for cli.Main.
func Commands() cli.Group {
	return cli.Group{Title: "Run and operate a network", Commands: []*cobra.Command{
		upCommand(), bridgeCommand(), gatewayCommand(), statusCommand(), networkCommand(), grantCommand(), revokeCommand(), backupCommand(), exportCommand(), importCommand(), eraseCommand(),
	}}
}
