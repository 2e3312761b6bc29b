package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/test/lab/check"
	"github.com/shardline/shardline/test/lab/page"
	"github.com/shardline/shardline/test/lab/record"
)

const reportUsage = "write the report as JSON to `FILE`, and as a page beside it (default: JSON on standard output)"

var errBroken = errors.New("a promise was broken")

func reportCommand() *cobra.Command {
	var reportFile string
	command := &cobra.Command{
		Use:   "report FOLDER",
		Short: "Merge and check the records of a run, and exit 0 only if the promises held",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			records, err := record.ReadFolder(args[0])
			if err != nil {
				return err
			}
			return publish(cmd.OutOrStdout(), records, reportFile)
		},
	}
	command.Flags().StringVar(&reportFile, "report", "", reportUsage)
	return command
}

// publish checks records and writes the report.
func publish(out io.Writer, records []*record.Record, file string) error {
	report, err := check.Records(records)
	if err != nil {
		return err
	}
	text, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	if text = append(text, '\n'); file == "" {
		_, err = out.Write(text)
	} else {
		var html bytes.Buffer
		pageFile := strings.TrimSuffix(file, ".json") + ".html"
		err = errors.Join(os.WriteFile(file, text, 0o644), page.Write(&html, report), os.WriteFile(pageFile, html.Bytes(), 0o644))
		summarize(out, report)
		fmt.Fprintf(out, "report      %s, %s\n", file, pageFile)
	}
	if err == nil && !report.Held {
		return errBroken
	}
	return err
}

func summarize(out io.Writer, r *check.Report) {
	for _, line := range append(r.Notes, r.Findings...) {
		fmt.Fprintln(out, line)
	}
	if r.Held {
		fmt.Fprintln(out, "promises    all held")
	} else {
		fmt.Fprintf(out, "promises    BROKEN %+v\n", r.Broken)
	}
	fmt.Fprintf(out, "sends       %d offered, %d saved, %d refusals\n", r.Sends.Offered, r.Sends.Saved, r.Sends.Refusals)
	fmt.Fprintf(out, "deliveries  %d to %d peers\n", r.Deliveries, r.Peers)
	times := func(name string, s check.Spread) {
		if s.Count > 0 {
			fmt.Fprintf(out, "%-11s p50 %.1f, p99 %.1f, max %.1f ms\n", name, s.P50, s.P99, s.Max)
		}
	}
	times("delivery", r.DeliveryMS)
	times("ack", r.AckMS)
	times("catch-up", r.CatchUpMS)
	fmt.Fprintf(out, "a delivery  %.1f µs of CPU, %.0f bytes, %.3f copies; %.0f%% from peers\n",
		r.Cost.CPUUSPerDelivery, r.Cost.WireBytesPerDelivery, r.Cost.CopiesPerDelivery, 100*r.Cost.PeerShare)
}
