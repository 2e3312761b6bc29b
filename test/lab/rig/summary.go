//go:build linux

package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/shardline/shardline/test/lab/check"
	"github.com/shardline/shardline/test/rig/launch"
)

const (
	// A fault can catch the posts of the last inFlight seconds on their way.
	inFlight = 2
	// By settledAt, work should have left a slow machine.
	settledAt = faultAt + 10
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
		report.DeliveryMS.Max/1000, slowestBetween(report, 0, faultAt-inFlight)/1000, report.StayedMS.Max/1000, report.CatchUpMS.Max/1000)
	fmt.Fprintf(out, "from second %d   %.1f s\n", settledAt, slowestBetween(report, settledAt, math.MaxInt32)/1000)
	fmt.Fprintf(out, "late             %d of %d deliveries; %d sends refused, %d unknown\n",
		report.Broken.Late, report.Deliveries, report.Sends.Refusals, report.Sends.Unknowns)
	fmt.Fprint(out, "by reader's host")
	for _, host := range report.Hosts {
		if host.Peers > 0 {
			fmt.Fprintf(out, " %.1f", host.DeliveryMS.Max/1000)
		}
	}
	fmt.Fprintln(out, " s")
	if report.Broken.Late > 0 {
		fmt.Fprintf(out, "starved          %+v\n", report.Starved)
	}
	if report.Broken != (check.Broken{Late: report.Broken.Late}) {
		fmt.Fprintf(out, "broken           %+v\n", report.Broken)
	}
	fmt.Fprintf(out, "report           %s\n", r.path("report.html"))
	if !report.Held {
		return errors.New("a promise was broken")
	}
	return nil
}

// slowestBetween is for the posts of some seconds.
func slowestBetween(report check.Report, from, to int64) (ms float64) {
	for _, step := range report.Timeline {
		if step.AtMS >= from*1000 && step.AtMS+report.StepMS <= to*1000 {
			ms = max(ms, step.Max)
		}
	}
	return ms
}
