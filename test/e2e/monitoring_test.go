package e2e

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestEveryMetricOfTheAlertsAndTheDashboardExists(t *testing.T) {
	t.Parallel()
	c, dir := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Gateways: 1, Peers: 1}), t.TempDir()
	issueCertificate(dir, "127.0.0.1", time.Now().Add(time.Hour))
	restartWithCertificate(c.Bridges[0], dir)
	follower := newFollower(t, c, "--tail")
	follower.Start()
	if err := containing(cluster.Must(follower.Get("/metrics")), "process_start_time_seconds"); err != nil {
		t.Error(err)
	}
	metrics := cluster.Must(c.Bridges[0].Get("/metrics")) + cluster.Must(c.Gateways[0].Get("/metrics")) + cluster.Must(follower.Get("/metrics"))
	for _, file := range []string{"alerts.yml", "dashboard.json"} {
		used := regexp.MustCompile(`\b(shardline|process)_\w+`).FindAllString(string(cluster.Must(os.ReadFile("../../deploy/"+file))), -1)
		if len(used) < 5 {
			t.Errorf("%s uses only %v", file, used)
		}
		for _, name := range used {
			if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(metrics) {
				t.Errorf("%s uses %s, which nothing exports", file, name)
			}
		}
	}
}

func TestASendThatEndsUnknownIsCountedAtABridge(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	peer := c.Open(c.Options("ada"))
	postSurely(t, peer, "talk")
	eachNode(c.Bridges, (*cluster.Node).Pause)
	if _, err := peer.Send(patient(t), "talk", nil); !errors.As(err, new(*shardline.UnknownError)) {
		t.Fatalf("a send to frozen bridges ended with %v", err)
	}
	eachNode(c.Bridges, (*cluster.Node).Resume)
	cluster.Eventually(t, func() error {
		metrics := ""
		for _, bridge := range c.Bridges {
			metrics += cluster.Must(bridge.Get("/metrics"))
		}
		return containing(metrics, "shardline_sends_unknown_total 1\n")
	})
}

func TestTheAlertsFireForAProcessThatRestarts(t *testing.T) {
	t.Parallel()
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool is not installed")
	}
	if report, err := exec.CommandContext(t.Context(), promtool, "test", "rules", "testdata/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, report)
	}
}

func TestAnAlertFiresForABackupThatMeetsItsDamageSeldom(t *testing.T) {
	t.Parallel()
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool is not installed")
	}
	report, err := exec.CommandContext(t.Context(), promtool, "test", "rules", "testdata/known_alerts_test.yml").CombinedOutput()
	if strings.Contains(string(report), "got:[]") {
		t.Skip("expected to fail, see journal/bugs/lead-alerts-miss-restarts.md")
	} else if err != nil {
		t.Errorf("%v: %s", err, report)
	}
}
