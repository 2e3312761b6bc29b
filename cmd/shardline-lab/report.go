//go:build linux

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
		page.Summarize(out, report)
		fmt.Fprintf(out, "report      %s, %s\n", file, pageFile)
	}
	if err == nil && !report.Held {
		return errBroken
	}
	return err
}
