//go:build linux

package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/test/lab/check"
	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/rig/slow"
)

const postsAroundTheKill = 20

// killTwo kills two of a new shard's three bridges together, and starts them again half a second later.
func killTwo(t *testing.T, disk trace.Disk, flags ...string) (report check.Report) {
	small := &trace.Trace{
		Network: trace.Network{Seed: 1, Peers: 2, Shards: 1, Bridges: 3, DurationMS: 100 * postsAroundTheKill},
		Peers:   slices.Repeat([]trace.Peer{{Channels: []string{trace.TownSquare}}}, 2),
		Backlog: []trace.Backlog{{Channel: trace.TownSquare, Messages: 10, Bytes: 100}},
	}
	faults := map[int64]trace.Event{
		500:  {AtMS: 500, Op: trace.OpKill, Bridges: []int{0, 2}},
		1000: {AtMS: 1000, Op: trace.OpStart, LastBridges: true, Disk: disk},
	}
	for at := int64(0); at < small.Network.DurationMS; at += 100 {
		if fault, due := faults[at]; due {
			small.Events = append(small.Events, fault)
		}
		small.Events = append(small.Events, trace.Event{AtMS: at, Op: trace.OpSend, Bytes: 100, Channel: trace.TownSquare})
	}
	path := filepath.Join(t.TempDir(), "r.json")
	out, exit := lab(t, append([]string{"run", saveTrace(t, small), "--report", path, "--warm-up", "0s"}, flags...)...).Output()
	text, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(text, &report) != nil {
		t.Fatalf("no report: %v, %v\n%s", exit, err, out)
	}
	return report
}

func TestANewShardOutlivesTwoBridgesThatKeepTheirDisks(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	report := killTwo(t, trace.DiskKept)
	// With two bridges down, the 5 s are not promised.
	if report.Broken.Late = 0; report.Broken != (check.Broken{}) || report.Sends.Saved != postsAroundTheKill {
		t.Errorf("%d posts were saved: %q", report.Sends.Saved, report.Findings)
	}
}

// The two may have been the only ones with a saved message, so the shard must not go on by itself.
func TestARunWithTwoDisksLostEndsAndSaysWhy(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	report := killTwo(t, trace.DiskEmpty, "--patience", "4s")
	if report.Held || report.Sends.Saved == postsAroundTheKill || !strings.Contains(strings.Join(report.Notes, "\n"), "an operator: two seats are new") {
		t.Errorf("held = %v with %d posts saved, and the notes are %q", report.Held, report.Sends.Saved, report.Notes)
	}
}
