package netcli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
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
			"has room on its disk, reaches every other bridge, has no stranded posts and lacks no value of state.\n" +
			"Dial every address and web URL as a client would,\n" +
			"with this machine's certificate authorities (or those in SSL_CERT_FILE), and see that the right bridge answers. Of gateways it only warns.\n" +
			"The first check that passes in a new network or epoch records that in a new map, if the folder has the network's key.",
		Args: cli.Arguments(0, 0),
	}
	wait := cmd.Flags().Duration("wait", operate.GraceTime, "keep checking for this long, while bridges start")
	return withNetwork(cmd, func(network *operate.Network, _ []string) error {
		survey, faults, err := awaitFullStrength(cmd.Context(), network, time.Now().Add(*wait))
		if err != nil {
			return err
		}
		gateways, err := network.SurveyGateways(cmd.Context(), survey, "", "")
		if err != nil {
			return err
		}
		warn(append(gatewayFaults(gateways), operate.ReachGateways(cmd.Context(), network.Map, gateways, net.DefaultResolver.LookupNetIP)...))
		if err := network.ReinstateAfter(cmd.Context(), survey); err != nil {
			faults = append(faults, err.Error())
		}
		if len(faults) > 0 {
			return errors.New("the network is not at full strength:\n" + strings.Join(append(faults, survey.Stranded()...), "\n"))
		}
		say(fmt.Sprintf("all %d bridges hold map version %d and are cleared, and every shard has a leader", len(survey), network.Map.Version))
		// Stranded posts do not put that record off, since they may wait long for a decision.
		settle(cmd.Context(), network, survey)
		if closed := survey.Importing(); len(closed) > 0 {
			return errors.New("the network runs, but is not open:\n" + strings.Join(append(closed, survey.Stranded()...), "\n"))
		}
		if stranded := survey.Stranded(); len(stranded) > 0 {
			return errors.New("the network runs, but posts may be missing from it:\n" + strings.Join(append(stranded, survey.LostValues()...), "\n"))
		}
		if late := network.LateErasures(); len(late) > 0 {
			return errors.New("the network runs, but may have posts that were to be erased:\n" + strings.Join(append(late, survey.LostValues()...), "\n"))
		}
		missing := survey.LostValues()
		// Every seat needs a moment for its check.
		if *wait > 0 {
			missing = append(missing, survey.UncheckedValues()...)
		}
		if len(missing) > 0 {
			return errors.New("the network runs, but values of state may be missing from it:\n" + strings.Join(missing, "\n"))
		}
		return nil
	})
}

// awaitFullStrength returns the faults that are left at the deadline, and prints the warnings.
func awaitFullStrength(ctx context.Context, network *operate.Network, deadline time.Time) (operate.Survey, []string, error) {
	for ; ; time.Sleep(checkGap) {
		// Both wait for a silent bridge, so they run side by side.
		var unreached, warnings []string
		var dials sync.WaitGroup
		dialled := network.Map
		dials.Go(func() { unreached, warnings = operate.Reach(ctx, dialled, net.DefaultResolver.LookupNetIP) })
		survey, err := network.Survey(ctx, "")
		dials.Wait()
		if err != nil {
			return nil, nil, err
		}
		faults := append(survey.Faults(network.Map), unreached...)
		atWork := survey.Sifting() || len(survey.UncheckedValues())+len(survey.LostValues()) > 0
		if slices.Equal(dialled.Bridges, network.Map.Bridges) && (len(faults) == 0 && !atWork || !time.Now().Before(deadline)) {
			warn(append(survey.Warnings(network.Map), warnings...))
			return survey, faults, nil
		}
	}
}
