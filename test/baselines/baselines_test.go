package main

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"testing"
)

// TestEverySystemRuns plays tiny workloads. It fails on a wrong answer, and never on speed.
func TestEverySystemRuns(t *testing.T) {
	var table, log bytes.Buffer
	command := newCommand()
	command.SetArgs([]string{"--rows", "cost,leaves,phones,sidebar,kill,newest", "--repeats", "1", "--scale", "0.01", "--isolate=false"})
	command.SetOut(&table)
	command.SetErr(&log)
	if err := command.ExecuteContext(t.Context()); err != nil {
		t.Fatalf("%v\n%s", err, &log)
	}
	for _, name := range []string{"Shardline", "GossipSub", "Centrifuge", "JetStream, 1 stream", "JetStream, push", "JetStream, direct get"} {
		_, cells, found := strings.Cut(table.String(), "| "+name+" | ")
		if !found || strings.HasPrefix(cells, "0 ") || strings.HasPrefix(cells, " ") {
			t.Errorf("%s has no first figure in:\n%s", name, &table)
		}
	}
	lines := strings.Split(strings.TrimSpace(table.String()), "\n")
	var summary map[string]float64
	if err := json.Unmarshal([]byte(lines[len(lines)-1]), &summary); err != nil || len(summary) != 2 || summary["cpu_ratio"] <= 0 || summary["kb_per_link"] == 0 {
		t.Errorf("the last line is %q: %v", lines[len(lines)-1], err)
	}
}

func TestHighestPassingNarrowsFromEitherSide(t *testing.T) {
	for _, limit := range []float64{0, 3, 99, 100, 170, 5_000} {
		got, err := highestPassing(100, func(rate float64) (bool, error) { return rate <= limit, nil })
		if err != nil || got > limit || got < limit/1.2 {
			t.Errorf("under a limit of %v, found %v, %v", limit, got, err)
		}
	}
}

func TestTableShowsWorseRunsAndTheLeadOverTheBest(t *testing.T) {
	var table strings.Builder
	printTable(&table, &row{title: "T", measures: []measure{{"ms", false}, {"MB/s", true}, {"lost", false}}}, []result{
		{system: shardlineName, runs: [][]float64{{2, 100, 0}, {9, 300, 0}, {1, 200, 0}}},
		{system: "A", runs: [][]float64{{8, 400, 0}}},
		{system: "B", runs: [][]float64{{math.Pi * 1000, 50, 7}}, failures: make([]error, 2)},
	})
	const want = `| T | ms | MB/s | lost |
| --- | --- | --- | --- |
| Shardline | 1 / 2 / 9 | 300 / 200 / 100 | 0 / 0 / 0 |
| A | 8 | 400 | 0 |
| B (2 failed) | 3140 | 50 | 7 |
| lead | 4× | 0.5× |  |

`
	if table.String() != want {
		t.Errorf("got\n%s", &table)
	}
}
