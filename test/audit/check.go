package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/test/audit/check"
	"github.com/shardline/shardline/test/audit/record"
)

// cut is a stricter kind of record.Away.
const cut record.WindowKind = "cut"

var windowFlags = map[record.WindowKind]string{
	record.Fault:    "a label, to report delivery times by; it excuses nothing",
	record.Stall:    "more than one bridge was down, until all were ready again; NAMES are channels",
	record.Away:     "peers were down or cut off; NAMES are peers or loads",
	cut:             "peers were cut off from everything, and must be back within 3 s and three round trips; NAMES are peers or loads",
	record.Overload: "any send could be refused; NAMES are channels",
	record.Forced:   "from the last moment that the survivor had, until the new epoch ran; NAMES are channels",
}

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "check FOLDER", Short: "Merge the records in a folder, and check them", Args: cobra.ExactArgs(1),
		Long: "Merge the records in a folder and below it, and check them against every promise.\n" +
			"A WINDOW is FROM,TO[,NAME...] in Unix seconds. Without names it covers everything.",
	}
	slack := cmd.Flags().Duration("slack", 0, "how far apart the recording machines' clocks may be")
	roundTrip := cmd.Flags().Duration("round-trip", 0, "the longest round trip to a bridge, for --cut")
	given := map[record.WindowKind]*[]string{}
	for kind, usage := range windowFlags {
		given[kind] = cmd.Flags().StringArray(string(kind), nil, "a `WINDOW`: "+usage)
	}
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		recorded, err := record.Read(args[0])
		if err != nil {
			return err
		}
		for kind, texts := range given {
			for _, text := range *texts {
				window, err := parseWindow(kind, text, *roundTrip)
				if err != nil {
					return fmt.Errorf("--%s %q: %w", kind, text, err)
				}
				recorded.Windows = append(recorded.Windows, window)
			}
		}
		report := check.Check(recorded, *slack)
		if fmt.Print(report); !report.Kept() {
			return errBroken
		}
		fmt.Println("every promise held")
		return nil
	}
	return cmd
}

func parseWindow(kind record.WindowKind, text string, roundTrip time.Duration) (*record.Window, error) {
	fields := strings.Split(text, ",")
	if len(fields) < 2 {
		return nil, errors.New("want FROM,TO")
	}
	from, errFrom := strconv.ParseFloat(fields[0], 64)
	to, errTo := strconv.ParseFloat(fields[1], 64)
	if errFrom != nil || errTo != nil || !(0 <= from && from <= to && to < 1<<32) {
		return nil, errors.New("want two Unix times in seconds, the earlier first")
	}
	window := record.Window{Kind: kind}
	switch names := fields[2:]; kind {
	case record.Fault:
		window.Name = strings.Join(names, ",")
	case record.Away:
		window.Peers = names
	case cut:
		window = record.Cut(names, roundTrip)
	default:
		window.Channels = names
	}
	window.From, window.To = record.Time(from*float64(time.Second)), record.Time(to*float64(time.Second))
	return &window, nil
}
