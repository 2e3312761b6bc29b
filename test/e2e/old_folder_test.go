package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAListFromAnOldFolderUndoesNothingUnasked(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.AwaitHealthy()
	fresh := func() identity.Key { return identity.Of(identity.Generate()) }
	own, leaked, successor, third := c.Map().Issuers[0], fresh(), fresh(), fresh()
	c.Operate("network", "set", fmt.Sprintf("--issuer=%s,%s", own, leaked), "--dial-range=127.0.0.0/8")
	old, older := copyOfFolder(t, c), copyOfFolder(t, c)
	c.Operate("network", "set", fmt.Sprintf("--issuer=%s,%s", own, successor), "--dial-range=127.0.0.0/8,10.0.0.0/8")

	adding := fmt.Sprintf("--issuer=%s,%s,%s", own, leaked, third)
	wantFailure(t, networkIn(t, old, "set", adding), successor.String())
	wantFailure(t, networkIn(t, old, "set", adding), leaked.String())
	wantFailure(t, networkIn(t, older, "set", "--dial-range=127.0.0.0/8,192.168.0.0/16"), "10.0.0.0/8")
	c.Operate("status")
	if m := c.Map(); slices.Contains(m.Issuers, leaked) || !slices.Contains(m.Issuers, successor) || len(m.DialRanges) != 2 {
		t.Errorf("the issuers are %v, and the dial ranges %v", m.Issuers, m.DialRanges)
	}
	if said := cluster.Run(t, "network", "set", adding, "--yes", "--dir", old); !strings.Contains(said, "dropped the issuer "+successor.String()) {
		t.Errorf("with --yes, it said %q", said)
	}
}

func TestAListOfHostsKeepsTheOptionsThatItLeavesOut(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	hosts, line := filepath.Join(t.TempDir(), "hosts"), fmt.Sprint("spare ", cluster.FreeAddress(t), " ", identity.Of(identity.Generate()))
	for _, step := range []struct{ options, zone string }{{" zone=east", "east"}, {"", "east"}, {" zone=", ""}} {
		cluster.WriteFile(hosts, line+step.options)
		if c.Operate("network", "add", hosts); c.Map().Named("spare").Zone != step.zone {
			t.Errorf("after %q, the bridge is %+v", step.options, c.Map().Named("spare"))
		}
	}
}

func TestACommandWhoseOutputIsLostFails(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.AwaitHealthy()
	unwritable := cluster.Must(os.Open(os.DevNull))
	defer unwritable.Close()
	for _, args := range [][]string{
		{"grant", "ada", "--identity=" + c.Map().Network.String(), "--read", "club", "--dir", c.Dir},
		{"network", "show", "--dir", c.Dir},
		{"network", "check", "--wait", "1m", "--dir", c.Dir},
		{"send", "club", "hello", "--peer", c.Peers[0].Dir},
	} {
		var complaint strings.Builder
		command := exec.CommandContext(patient(t), cluster.Binary(t), args...)
		command.Stdout, command.Stderr = unwritable, &complaint
		if err := command.Run(); err == nil || !strings.Contains(complaint.String(), "output") {
			t.Errorf("%q ended with %v: %s", args, err, &complaint)
		}
	}
}

func TestAStatusDoesNotLetAnOldListDropAnIssuer(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.AwaitHealthy()
	own, old := c.Map().Issuers[0], copyOfFolder(t, c)
	addingOne := func() string { return fmt.Sprintf("--issuer=%s,%s", own, identity.Of(identity.Generate())) }
	c.Operate("network", "set", addingOne(), "--dial-range=127.0.0.0/8,198.51.100.0/24")
	colleagues := c.Map().Issuers
	cluster.Run(t, "status", "--dir", old)
	cluster.Run(t, "network", "set", "--tick-ms=300", "--dir", old)
	for range 2 {
		wantFailure(t, networkIn(t, old, "set", addingOne()), "this would drop it")
	}
	// A list that names the colleague's issuer shows that the operator knows of it, and says nothing of the ranges.
	cluster.Run(t, "network", "set", fmt.Sprintf("--issuer=%s,%s", colleagues[0], colleagues[1]), "--dir", old)
	wantText(t, cluster.Run(t, "network", "set", "--issuer="+own.String(), "--dir", old), "dropped the issuer")
	wantFailure(t, networkIn(t, old, "set", "--dial-range=127.0.0.0/8"), "198.51.100.0/24")
}

func TestAnOldListDoesNotBringBackARangeThatItsFolderHadLearnt(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.AwaitHealthy()
	c.Operate("network", "set", "--dial-range=127.0.0.0/8")
	old, blind, wider := copyOfFolder(t, c), copyOfFolder(t, c), "--dial-range=127.0.0.0/8,198.51.100.0/24"
	c.Operate("network", "set", wider)
	cluster.Run(t, "status", "--dir", old)
	c.Operate("network", "set", "--dial-range=127.0.0.0/8")
	// The first command teaches the folder of the drop. The blind one has never had the range.
	for _, folder := range []string{old, old, blind} {
		wantFailure(t, networkIn(t, folder, "set", wider), "this would list it again")
	}
	wantFailure(t, networkIn(t, old, "set", "--dial-range=127.0.0.0/8,198.51.100.5/24"), "this would list it again")
	cluster.Run(t, "network", "set", wider, "--yes", "--dir", old)
	cluster.Run(t, "network", "set", wider+",203.0.113.0/24", "--dir", blind)
}
