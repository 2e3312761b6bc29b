//go:build linux

package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/shardline/shardline/test/lab/check"
	"github.com/shardline/shardline/test/rig/launch"
)

// judge has the lab that played the run check its records, and prints the figures that matter here.
func (r *run) judge(ctx context.Context, out io.Writer) error {
	// The command also fails for a broken promise, which the report tells.
	said, _ := launch.Command(ctx, r.lab, "report", r.path("records"), "--report", r.path("report.json")).CombinedOutput()
	text, err := os.ReadFile(r.path("report.json"))
	if err != nil {
		return fmt.Errorf("the lab wrote no report: %s", said)
	}
	var report check.Report
	if err := json.Unmarshal(text, &report); err != nil {
		return err
	}
	fmt.Fprintf(out, "bridges in calm  %s\n", r.load.describeCalm(0, r.paths.BridgeHosts))
	fmt.Fprintf(out, "peers' hosts     %s\n", r.load.describeCalm(r.paths.BridgeHosts, r.paths.Hosts))
	fmt.Fprintf(out, "cold start       %.1f s\n", float64(report.JoinMS)/1000)
	fmt.Fprintf(out, "slowest          %.1f s; before the fault %.1f, of those who stayed %.1f, catch-up %.1f\n",
		report.DeliveryMS.Max/1000, slowestBeforeFault(report)/1000, report.StayedMS.Max/1000, report.CatchUpMS.Max/1000)
	fmt.Fprintf(out, "late             %d of %d deliveries; %d sends refused, %d unknown\n",
		report.Broken.Late, report.Deliveries, report.Sends.Refusals, report.Sends.Unknowns)
	if report.Broken != (check.Broken{Late: report.Broken.Late}) {
		fmt.Fprintf(out, "broken           %+v\n", report.Broken)
	}
	fmt.Fprintf(out, "report           %s\n", r.path("report.html"))
	if !report.Held {
		return errors.New("a promise was broken")
	}
	return nil
}

// slowestBeforeFault leaves out the posts of the last 2 s, which the fault can catch on their way.
func slowestBeforeFault(report check.Report) (ms float64) {
	for index, step := range report.Timeline {
		if int64(index+1)*report.StepMS <= (faultAt-2)*1000 {
			ms = max(ms, step.Max)
		}
	}
	return ms
}
