package netcli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
)

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Check the map and every bridge in it; fail unless all is well",
		Long: "Check the map's signature and layout, and that every bridge answers with its key, holds this map, is ready,\n" +
			"has room on its disk and reaches every other bridge.\n" +
			"The first check that passes in a new network or epoch records that in a new map, if the folder has the network's key.",
		Args: cli.Arguments(0, 0),
	}
	wait := cmd.Flags().Duration("wait", operate.GraceTime, "keep checking for this long, while bridges start")
	return withNetwork(cmd, func(network *operate.Network, _ []string) error {
		deadline := time.Now().Add(*wait)
		survey, err := network.Survey(cmd.Context(), "")
		for err == nil && len(survey.Faults(network.Map)) > 0 && time.Now().Before(deadline) {
			time.Sleep(checkGap)
			survey, err = network.Survey(cmd.Context(), "")
		}
		if err != nil {
			return err
		}
		warn(survey.Warnings(network.Map))
		faults := survey.Faults(network.Map)
		leaderOf := func(shard uint32) string { return survey.Leader(network.Map, shard) }
		if err := giveErasures(cmd.Context(), network, network.Map, leaderOf); err != nil {
			faults = append(faults, err.Error())
		}
		if len(faults) > 0 {
			return errors.New("the network is not at full strength:\n" + strings.Join(faults, "\n"))
		}
		say(fmt.Sprintf("all %d bridges hold map version %d and are cleared, and every shard has a leader", len(survey), network.Map.Version))
		settle(cmd.Context(), network, survey)
		return nil
	})
}
