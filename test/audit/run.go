package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/test/audit/phone"
	"github.com/shardline/shardline/test/audit/rig"
)

// coresEach is what one scenario needs for its times to mean something.
const coresEach = 6

func runCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "run [SCENARIO...]", Short: "Play scenarios of faults on this machine, and check each"}
	cmd.Long = cmd.Short + ". Without names it plays them all.\n"
	for _, s := range rig.Scenarios {
		cmd.Long += fmt.Sprintf("\n  %-15s %s", s.Name, s.About)
		cmd.ValidArgs = append(cmd.ValidArgs, s.Name)
	}
	cmd.Args = cobra.OnlyValidArgs
	var options rig.Options
	cmd.Flags().Uint64Var(&options.Seed, "seed", 1, "the seed of the faults and of the clients")
	cmd.Flags().Float64Var(&options.Rate, "rate", 200, "posts a second")
	parallel := cmd.Flags().Uint("parallel", uint(runtime.NumCPU()/coresEach), "scenarios at once")
	cmd.RunE = func(_ *cobra.Command, names []string) error {
		dir, err := os.MkdirTemp("", "shardline-audit-")
		if err != nil {
			return err
		}
		options.Bin = filepath.Join(dir, "bin")
		if err := rig.Build(options.Bin); err != nil {
			return err
		}
		chosen := slices.DeleteFunc(slices.Clone(rig.Scenarios), func(s rig.Scenario) bool {
			return len(names) > 0 && !slices.Contains(names, s.Name)
		})
		if slices.ContainsFunc(chosen, func(s rig.Scenario) bool { return s.Phones > 0 }) {
			if err := phone.Build(options.Bin); err != nil {
				return err
			}
		}
		if failed := runAll(dir, chosen, options, max(*parallel, 1)); len(failed) > 0 {
			return fmt.Errorf("%w in %q with seed %d: their records and logs are in %s", errBroken, failed, options.Seed, dir)
		}
		fmt.Printf("every promise held in %d scenarios with seed %d\n", len(chosen), options.Seed)
		return os.RemoveAll(dir)
	}
	return cmd
}

// runAll keeps the folders of the scenarios that fail, and returns their names.
func runAll(dir string, scenarios []rig.Scenario, options rig.Options, parallel uint) (failed []string) {
	var running sync.WaitGroup
	var printing sync.Mutex
	slots := make(chan struct{}, parallel)
	for _, s := range scenarios {
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			folder := filepath.Join(dir, s.Name)
			report, err := s.Run(folder, options)
			printing.Lock()
			defer printing.Unlock()
			if err == nil && report.Kept() {
				fmt.Printf("ok   %s: %s\n%v", s.Name, s.About, report)
				_ = os.RemoveAll(folder)
				return
			}
			failed = append(failed, s.Name)
			fmt.Printf("FAIL %s: %s\n%v", s.Name, s.About, report)
			if err != nil {
				fmt.Printf("  STOPPED: %v\n", err)
			}
		})
	}
	running.Wait()
	return failed
}
