// Package page renders a report as one HTML page that needs no script and no other file.
package page

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strconv"

	"github.com/shardline/shardline/test/lab/check"
)

//go:embed page.html
var source string

// Write renders the report.
func Write(out io.Writer, report *check.Report) error {
	page, err := template.New("page").Funcs(template.FuncMap{
		"count": count, "figure": figure,
		"seconds": func(ms int64) string { return figure(float64(ms) / 1000) },
		"percent": func(share float64) string { return figure(100 * share) },
		"largest": func(smallest int64) int64 { return smallest*10 - 1 },
		"row":     func(name string, spread check.Spread) row { return row{name, spread} },
	}).Parse(source)
	if err != nil {
		return err
	}
	return page.Execute(out, struct {
		*check.Report
		Chart    chart
		Promises []promise
	}{report, newChart(report), promises(report.Broken)})
}

type row struct {
	Name string
	check.Spread
}

type promise struct {
	Name  string
	Count int64
}

func promises(b check.Broken) []promise {
	return []promise{
		{"lost", b.Lost}, {"duplicated", b.Duplicated}, {"misordered", b.Misordered}, {"late", b.Late},
		{"bad history", b.BadHistory}, {"unanswered", b.Unanswered}, {"refused but saved", b.RefusedButSaved},
		{"wrong", b.Wrong}, {"missing records", b.MissingRecords}, {"node failures", b.NodeFailures},
	}
}

// count writes a whole number with commas between its thousands.
func count(number any) string {
	digits := fmt.Sprint(number)
	for i := len(digits) - 3; i > 0; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

// figure rounds to three significant digits, or to a whole number if that is finer.
func figure(value float64) string {
	if value >= 100 {
		return count(int64(math.Round(value)))
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
