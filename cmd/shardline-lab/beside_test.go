//go:build linux

package main

import (
	"encoding/json"
	"testing"

	"github.com/shardline/shardline/test/lab/check"
	"github.com/shardline/shardline/test/rig/slow"
)

func TestPeersAndPhonesKeepReadMarkersBesideTheirPosts(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	played := partitioned()
	for i := 0; i < len(played.Peers); i += 2 {
		played.Peers[i].Phone, played.Peers[i].Reachable = true, false
	}
	text, err := lab(t, "run", saveTrace(t, played), "--peers-per-process", "100", "--warm-up", "0s", "--markers", "500ms", "--typing").Output()
	var report check.Report
	if json.Unmarshal(text, &report) != nil || report.Broken.NodeFailures > 0 {
		t.Fatalf("%v\n%s", err, text)
	}
	if report.MarkerMS.Count == 0 {
		t.Errorf("no marker was saved:\n%s", text)
	}
}
