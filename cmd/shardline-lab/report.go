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
	"github.com/spf13/pflag"

	"github.com/shardline/shardline/test/lab/check"
	"github.com/shardline/shardline/test/lab/page"
	"github.com/shardline/shardline/test/lab/record"
)

// outputs are the files to which a report goes.
type outputs struct{ report, table string }

func (o *outputs) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.report, "report", "", "write the report as JSON to `FILE`, and as a page beside it (default: JSON on standard output)")
	flags.StringVar(&o.table, "table", "", "write where the time went, as Markdown, to `FILE`")
}

var errBroken = errors.New("a promise was broken")

func reportCommand() *cobra.Command {
	var files outputs
	command := &cobra.Command{
		Use:   "report FOLDER",
		Short: "Merge and check the records of a run, and exit 0 only if the promises held",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			records, err := record.ReadFolder(args[0])
			if err != nil {
				return err
			}
			return publish(cmd.OutOrStdout(), records, files)
		},
	}
	files.addFlags(command.Flags())
	return command
}

// publish checks records and writes the report.
func publish(out io.Writer, records []*record.Record, files outputs) error {
	report, err := check.Records(records)
	if err != nil {
		return err
	}
	text, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	if files.table != "" {
		if err := os.WriteFile(files.table, []byte(report.Table.Markdown()), 0o644); err != nil {
			return err
		}
	}
	text = append(text, '\n')
	if file := files.report; file == "" {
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
