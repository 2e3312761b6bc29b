package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
)

// result is all of one system's runs in a row.
type result struct {
	system   string
	runs     [][]float64
	failures []error
}

// ranked returns the runs' figures for a measure, best first.
func (r *result) ranked(column int, by measure) (figures []float64) {
	for _, run := range r.runs {
		figures = append(figures, run[column])
	}
	slices.Sort(figures)
	if by.higherIsBetter {
		slices.Reverse(figures)
	}
	return figures
}

// printTable writes Markdown: every run's figure, best first, and then Shardline's lead.
func printTable(output io.Writer, measured *row, results []result) {
	printLine := func(label string, cell func(column int, by measure) string) {
		for column, by := range measured.measures {
			label += " | " + cell(column, by)
		}
		fmt.Fprintf(output, "| %s |\n", label)
	}
	printLine(measured.title, func(_ int, by measure) string { return by.name })
	printLine("---", func(int, measure) string { return "---" })
	for _, own := range results {
		label := own.system
		if len(own.failures) > 0 {
			label += fmt.Sprintf(" (%d failed)", len(own.failures))
		}
		printLine(label, func(column int, by measure) string {
			var cells []string
			for _, figure := range own.ranked(column, by) {
				cells = append(cells, threeDigits(figure))
			}
			return strings.Join(cells, " / ")
		})
	}
	if len(results) > 1 && results[0].system == shardlineName {
		printLine("lead", func(column int, by measure) string { return lead(results, column, by) })
	}
	fmt.Fprintln(output)
}

// lead says how many times better Shardline's median is than the best of the others' medians.
func lead(results []result, column int, by measure) string {
	ours, least := results[0].ranked(column, by), math.Inf(1)
	for _, other := range results[1:] {
		if theirs := other.ranked(column, by); len(ours) > 0 && len(theirs) > 0 {
			ratio := theirs[len(theirs)/2] / ours[len(ours)/2]
			if by.higherIsBetter {
				ratio = 1 / ratio
			}
			least = min(least, ratio)
		}
	}
	if math.IsInf(least, 0) || math.IsNaN(least) {
		return ""
	}
	return threeDigits(least) + "×"
}

func threeDigits(figure float64) string {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(figure, 'g', 3, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}
