//go:build linux

package main

import (
	"bufio"
	"bytes"
	"strings"
	"syscall"
	"testing"

	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/trace"
)

func TestAMachineThatIsStoppedLeavesItsRecord(t *testing.T) {
	endless, folder := smallTrace(trace.Event{AtMS: 500, Op: trace.OpPause, Peers: []int{1}}), t.TempDir()
	endless.Network.DurationMS = 3_600_000
	host := ownSubnet(t) + "1"
	cmd, verdict := lab(t, "run", saveTrace(t, endless), "--hosts", host, "--records", folder, "--warm-up", "0s", "--peers-per-process", "20"), new(bytes.Buffer)
	cmd.Stdout, cmd.Stderr = verdict, nil
	progress, err := cmd.StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if t.Log(lines.Text()); strings.Contains(lines.Text(), "pause") {
			_ = cmd.Process.Signal(syscall.SIGTERM)
		}
	}
	if err := cmd.Wait(); err == nil || !strings.HasPrefix(verdict.String(), "BAD") {
		t.Errorf("it ended with %v, and said %q", err, verdict)
	}
	records, err := record.ReadFolder(folder)
	if err != nil {
		t.Fatal(err)
	}
	if kept := records[0]; len(kept.Peers) != testPeers || !strings.Contains(kept.Failures[0], "stopped") {
		t.Errorf("the record has %d peers, and the failures %q", len(kept.Peers), kept.Failures)
	}
	if text, err := lab(t, "report", folder).Output(); err == nil || !strings.Contains(string(text), "stopped before the end") {
		t.Errorf("report gave %v:\n%s", err, text)
	}
}
