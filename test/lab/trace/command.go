package trace

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// Command returns the command that prints a generated trace.
func Command() *cobra.Command {
	var spec Spec
	var host int
	var markerGap time.Duration
	var typing bool
	command := &cobra.Command{
		Use:     "trace",
		Short:   "Print a trace of Commonhall's traffic, at any size",
		Long:    "Print a trace of Commonhall's traffic, at any size.\n\nScenarios:" + scenarioList(),
		Example: "  shardline-lab trace --peers 300 --duration 30s --scenario bridge-killed > killed.jsonl",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// A Spec reads zero as "the default", which is not what someone who typed it meant.
			for _, name := range []string{"peers", "duration", "shards", "bridges", "exponent", "rate-factor", "rate"} {
				if flag := command.Flag(name); flag.Changed && (flag.Value.String() == "0" || flag.Value.String() == "0s") {
					return fmt.Errorf("--%s must be above zero", name)
				}
			}
			spec.NoPhones = command.Flag("phones").Changed && spec.Phones == 0
			if command.Flag("for-host").Changed {
				spec.ForHost = &host
			}
			if command.Flag("markers").Changed {
				spec.MarkerGap = &markerGap
			}
			if command.Flag("typing").Changed {
				spec.Typing = &typing
			}
			trace, err := Generate(spec)
			if err != nil {
				return err
			}
			return Write(command.OutOrStdout(), trace)
		},
	}
	flags := command.Flags()
	flags.StringVar(&spec.Scenario, "scenario", Scenarios[0].Name, "what happens, from the list above")
	flags.IntVar(&spec.Peers, "peers", 0, "number of peers (default 2000, or the scenario's own)")
	flags.Int64Var(&spec.Seed, "seed", 1, "fixes every random choice, and the payloads")
	flags.DurationVar(&spec.Duration, "duration", 0, "length of the run (default 60s, or the scenario's own)")
	flags.IntVar(&spec.Shards, "shards", 0, "number of shards (default: by the number of peers)")
	flags.IntVar(&spec.Bridges, "bridges", 0, "number of bridges (default: by the number of peers)")
	flags.Float64Var(&spec.Exponent, "exponent", defaultExponent, "a channel's rate grows as its members to this power")
	flags.Float64Var(&spec.RateFactor, "rate-factor", 1, "multiplies every post rate")
	flags.Float64Var(&spec.Rate, "rate", 0, "posts a second, for one-channel and saving")
	flags.Float64Var(&spec.JoinShare, "joins", 0, "the `SHARE` of peers that join a channel each second (default: the scenario's own)")
	flags.Float64Var(&spec.Phones, "phones", 0, "the `SHARE` of peers that are phones on wss:// (default: 0.8 in commonhall, or else none)")
	flags.DurationVar(&markerGap, "markers", 0, "each peer writes a read marker about this often (default: 30s in commonhall, or else 0, for none)")
	flags.BoolVar(&typing, "typing", false, "each peer signals twice before a post, and listens in one channel (default: only in commonhall)")
	flags.IntVar(&spec.PeerHosts, "peer-hosts", 0, "round a partition of the last fifth to whole hosts, of `N` that carry peers")
	flags.IntVar(&host, "for-host", 0, "leave out what host `N` of those does not need, counted from 0")
	flags.BoolVar(&spec.NoChurn, "no-churn", false, "leave out the peers that reconnect each second")
	return command
}

func scenarioList() string {
	var list strings.Builder
	for _, scenario := range Scenarios {
		fmt.Fprintf(&list, "\n  %-17s %s", scenario.Name, scenario.Summary)
	}
	return list.String()
}
