//go:build linux

package rig

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardline/shardline/test/lab/trace"
)

// shortages are the two ways in which hosts are full, each as the flags that it stands for.
// journal/rig.md says how the numbers were set against real machines.
var shortages = map[string]map[string]string{
	"packets":   {"bridge-packets": "2900"},
	"processor": {"bridge-cores": "0.6", "packet-cost": "20us"},
}

var acrossRegions = map[string]string{"round-trip": "70ms", "loss": "0.003"}

type options struct {
	shortOf       string
	regions       bool
	spec          trace.Spec
	peerHosts     int
	paths         Paths
	bridge, peers Limits
	packetCost    time.Duration
	lab, out      string
	// slowBridge and slowPeers name ailments.
	slowBridge, slowPeers string
}

// Command returns the command that plays a case on the rig.
func Command() *cobra.Command {
	help := "Play a fault on hosts of this machine that are nearly full, and exit 0 only if the promises held.\n" +
		"It needs root, iproute2 and six idle cores. Flags after -- go to each host's run. The cases:\n"
	for _, c := range cases {
		help += fmt.Sprintf("\n  %-11s %s", c.name, c.summary)
	}
	command := &cobra.Command{
		Use:   "rig CASE|TRACE [-- RUN FLAGS]",
		Short: "Play a fault on hosts that are short of packets or of processor time",
		Long:  help,
		Args:  cobra.MinimumNArgs(1),
	}
	var o options
	o.addFlags(command.Flags())
	command.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 1 && cmd.ArgsLenAtDash() != 1 {
			return errors.New("name one case or trace")
		}
		if err := o.complete(cmd.Flags()); err != nil {
			return err
		}
		r, err := o.prepare(args[0])
		if err != nil {
			return err
		}
		r.labFlags = args[1:]
		if err := r.play(cmd.Context()); err != nil {
			return err
		}
		return r.judge(cmd.Context(), cmd.OutOrStdout())
	}
	return command
}

func (o *options) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.shortOf, "short-of", "packets", "`WHAT` hosts lack: packets or processor; it sets the bridges' limits for 1,500 peers each")
	flags.BoolVar(&o.regions, "regions", false, "three regions, 70 ms apart with 0.3% loss")
	flags.StringVar(&o.slowBridge, "slow-bridge", "", "`HOW` bridge 1 ails from second 10: processor (a third, in bursts), stolen (60% of --bridge-cores), loss (12% each way) or disk (syncs of 0.5 s)")
	flags.StringVar(&o.slowPeers, "slow-peers", "", "`HOW` the last host of peers ails from then: processor (60%, in bursts), spell (that for 8 s, then 140%) or loss (12% each way)")
	flags.Int64Var(&o.spec.Seed, "seed", 1, "fixes the trace")
	flags.IntVar(&o.spec.Peers, "peers", 4500, "the number of peers")
	flags.Float64Var(&o.spec.Phones, "phones", 0, "the `SHARE` of the peers that are phones on wss://")
	flags.IntVar(&o.spec.Shards, "shards", 2, "the number of shards")
	flags.IntVar(&o.spec.Bridges, "bridges", 3, "the number of bridges, each on a host of its own")
	flags.IntVar(&o.peerHosts, "peer-hosts", 9, "the number of hosts that carry the peers")
	flags.IntVar(&o.bridge.Packets, "bridge-packets", 0, "the packets a second that a bridge's link passes each way")
	flags.IntVar(&o.peers.Packets, "peer-packets", 0, "the same for a host of peers")
	flags.Float64Var(&o.bridge.Cores, "bridge-cores", 0, "the processor time of a bridge's host")
	flags.Float64Var(&o.peers.Cores, "peer-cores", 0, "the same for a host of peers")
	flags.DurationVar(&o.packetCost, "packet-cost", 0, "the processor time that a host with a limit on cores pays for each packet, in or out")
	flags.DurationVar(&o.paths.RoundTrip, "round-trip", 0, "the round trip between two regions")
	flags.Float64Var(&o.paths.Loss, "loss", 0, "the `SHARE` of packets that are lost between two regions, each way")
	flags.DurationVar(&o.paths.LastMile, "last-mile", 0, "each connection of a peer adds up to this to its round trip")
	flags.StringVar(&o.lab, "lab", "", "play with this `FILE`, a shardline-lab of another commit (default: this program)")
	flags.StringVar(&o.out, "out", "", "keep the trace, logs and report in this new `FOLDER` (default: a temporary one)")
}

// complete fills in the flags that the shortage and the regions stand for, and checks them all.
func (o *options) complete(flags *pflag.FlagSet) error {
	presets := []map[string]string{shortages[o.shortOf]}
	if presets[0] == nil {
		return fmt.Errorf("--short-of takes packets or processor, not %q", o.shortOf)
	}
	if o.regions {
		presets = append(presets, acrossRegions)
	}
	for _, preset := range presets {
		for name, value := range preset {
			if flags.Changed(name) {
				continue
			}
			if err := flags.Set(name, value); err != nil {
				return err
			}
		}
	}
	switch {
	case min(o.bridge.Packets, o.peers.Packets) < 0, min(o.bridge.Cores, o.peers.Cores) < 0, min(o.packetCost, o.paths.RoundTrip, o.paths.LastMile) < 0:
		return errors.New("a limit or a time cannot be negative")
	case o.paths.Loss < 0 || o.paths.Loss > 1:
		return errors.New("--loss is a share from 0 to 1")
	case o.peerHosts < weakHosts:
		return fmt.Errorf("--peer-hosts must be at least %d", weakHosts)
	}
	return nil
}

// choose returns a case and its trace. A trace file is played with the usual limits and its own faults.
func (o *options) choose(name string) (hardCase, *trace.Trace, error) {
	if index := slices.IndexFunc(cases, func(c hardCase) bool { return c.name == name }); index >= 0 {
		t, err := cases[index].trace(o.spec)
		if err == nil && cases[index].weakSilent {
			firstWeak := (o.peerHosts - weakHosts) * ((o.spec.Peers + o.peerHosts - 1) / o.peerHosts)
			t.Events = slices.DeleteFunc(t.Events, func(e trace.Event) bool { return e.Op == trace.OpSend && e.Peer >= firstWeak })
		}
		return cases[index], t, err
	}
	t, err := trace.ReadFile(name)
	if err != nil {
		return hardCase{}, nil, fmt.Errorf("%q is none of the cases that --help lists, and no trace: %w", name, err)
	}
	return hardCase{seconds: int(t.Network.DurationMS / 1000)}, t, nil
}

func (o *options) prepare(name string) (*run, error) {
	ofBridge, ofPeers, err := ailmentsNamed(o.slowBridge, o.slowPeers)
	if err != nil {
		return nil, err
	}
	chosen, t, err := o.choose(name)
	if err != nil {
		return nil, err
	}
	o.paths.BridgeHosts, o.paths.Hosts = t.Network.Bridges, t.Network.Bridges+o.peerHosts
	if o.paths.Hosts > maxHosts {
		return nil, fmt.Errorf("%d hosts are more than the rig's %d", o.paths.Hosts, maxHosts)
	}
	if os.Geteuid() != 0 {
		return nil, errors.New("the rig needs root, for its namespaces and control groups")
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if o.out == "" {
		o.out, err = os.MkdirTemp("", "shardline-rig-")
	} else {
		err = os.Mkdir(o.out, 0o755)
	}
	return &run{schedule: schedule{chosen, o.paths, o.bridge, o.peers, ofBridge, ofPeers}, trace: t, packetCost: o.packetCost,
		self: self, lab: cmp.Or(o.lab, self), folder: o.out}, err
}
