//go:build linux

package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/shardline/shardline/test/lab/play"
)

// shareCores gives each bridge so many cores of its own, and the peers the rest.
func shareCores(options *play.Options, bridges, each int) error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	status, err := self.NewStatus()
	if err != nil {
		return err
	}
	var cores []string
	for _, core := range status.CpusAllowedList {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	if each < 1 || bridges*each >= len(cores) || len(options.Hosts) > 0 || options.PeerProgram != "" {
		return fmt.Errorf("--bridge-cores must leave the peers some of the %d cores, and goes with neither --hosts nor --peer-program", len(cores))
	}
	node := options.NodeCommand
	on := func(cores []string) []string {
		return slices.Concat([]string{"taskset", "-c", strings.Join(cores, ",")}, node)
	}
	options.NodeCommand = on(cores[bridges*each:])
	options.BridgeCommand = func(bridge int) []string { return on(cores[bridge*each:][:each]) }
	return nil
}
