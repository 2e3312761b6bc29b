package page

import (
	"fmt"
	"math"

	"github.com/shardline/shardline/test/lab/check"
	"github.com/shardline/shardline/test/lab/record"
)

// The plot's edges, in the units of the page's SVG.
const (
	plotLeft, plotRight = 70, 980
	plotTop, plotBottom = 60, 330
	labelRows           = 4
)

// chart is delivery time over the run, on a logarithmic scale.
type chart struct {
	Left, Right, Top, Bottom float64
	P50, P99, Max            string
	PromiseY                 float64
	Across, Up, Faults       []mark
}

type mark struct {
	X, Y  float64
	Label string
}

func newChart(report *check.Report) chart {
	endMS, decades := report.DurationMS, max(4, math.Ceil(math.Log10(report.DeliveryMS.Max)))
	for _, step := range report.Timeline {
		endMS = max(endMS, step.AtMS+report.StepMS)
	}
	for _, fault := range report.Faults {
		endMS = max(endMS, fault.At)
	}
	x := func(ms int64) float64 {
		return math.Round(plotLeft + (plotRight-plotLeft)*float64(ms)/float64(max(endMS, 1)))
	}
	y := func(ms float64) float64 {
		return math.Round(plotBottom - (plotBottom-plotTop)*math.Log10(max(ms, 1))/decades)
	}
	c := chart{Left: plotLeft, Right: plotRight, Top: plotTop, Bottom: plotBottom, PromiseY: y(record.PromiseMS)}
	for _, step := range report.Timeline {
		middle := x(step.AtMS + report.StepMS/2)
		c.P50 += fmt.Sprintf("%g,%g ", middle, y(step.P50))
		c.P99 += fmt.Sprintf("%g,%g ", middle, y(step.P99))
		c.Max += fmt.Sprintf("%g,%g ", middle, y(step.Max))
	}
	for decade := range int(decades) + 1 {
		ms := math.Pow10(decade)
		c.Up = append(c.Up, mark{Y: y(ms), Label: figure(ms) + " ms"})
	}
	for ms := int64(0); ms <= endMS; ms += tickMS(endMS) {
		c.Across = append(c.Across, mark{X: x(ms), Label: count(ms/1000) + " s"})
	}
	for i, fault := range report.Faults {
		c.Faults = append(c.Faults, mark{X: x(fault.At), Y: float64(plotTop - 6 - 13*(i%labelRows)), Label: fault.Op})
	}
	return c
}

// tickMS returns 1, 2 or 5 times a power of ten seconds: the least that gives at most 12 ticks.
func tickMS(endMS int64) int64 {
	for power := int64(1000); ; power *= 10 {
		for _, factor := range []int64{1, 2, 5} {
			if endMS <= 12*factor*power {
				return factor * power
			}
		}
	}
}
