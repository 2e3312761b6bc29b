//go:build linux

package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/ports"
	"github.com/shardline/shardline/test/lab/check"
	"github.com/shardline/shardline/test/lab/phases"
	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/rig/slow"
)

// asCommand makes the test binary run as shardline-lab. The nodes that it starts inherit that.
const asCommand = "SHARDLINE_LAB_TEST_AS_COMMAND"

func TestMain(m *testing.M) {
	if os.Getenv(asCommand) != "" {
		main()
		return
	}
	// Each test runs a whole network and holds it to real time, so one for each processor would starve the others.
	if err := flag.Set("test.parallel", strconv.Itoa((runtime.GOMAXPROCS(0)+3)/4)); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

func lab(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), asCommand+"=1"), t.Output()
	return cmd
}

const (
	testPeers = 12
	testPosts = 120
)

// writeTrace writes 12 s of steady posts in which the town square's bridge is killed, and later
// starts again on an empty disk. Every other op comes in extra, or in the lines here.
func writeTrace(t *testing.T, extra ...trace.Event) string { return saveTrace(t, smallTrace(extra...)) }

func smallTrace(extra ...trace.Event) *trace.Trace {
	from := int64(1000)
	faults := append(extra,
		trace.Event{AtMS: 1000, Op: trace.OpJoin, Peer: 2, Channel: "club-1"},
		trace.Event{AtMS: 1500, Op: trace.OpOffline, Peers: []int{3}},
		trace.Event{AtMS: 2000, Op: trace.OpKill, BridgeOf: trace.TownSquare},
		trace.Event{AtMS: 3000, Op: trace.OpOnline, Peers: []int{3, testPeers - 1}},
		trace.Event{AtMS: 4000, Op: trace.OpHistory, Peer: 5, Channel: trace.TownSquare, FromMS: &from},
		trace.Event{AtMS: 8000, Op: trace.OpLeave, Peer: 4, Channel: "club-0"},
		trace.Event{AtMS: 9000, Op: trace.OpStart, LastBridges: true, Disk: trace.DiskEmpty})
	small := &trace.Trace{
		Network: trace.Network{Name: "small <b>", Seed: 1, Peers: testPeers, Shards: 2, Bridges: 3, DurationMS: 100 * testPosts},
		Backlog: []trace.Backlog{{Channel: trace.TownSquare, Messages: 200, Bytes: 1000}},
	}
	for peer := range testPeers {
		small.Peers = append(small.Peers, trace.Peer{Channels: []string{trace.TownSquare, fmt.Sprint("club-", peer%2)},
			Reachable: peer%3 != 2, Offline: peer == testPeers-1})
	}
	for post := range testPosts {
		at, sender := int64(post)*100, post%(testPeers-1)
		for _, fault := range faults {
			if fault.AtMS == at {
				small.Events = append(small.Events, fault)
			}
		}
		small.Events = append(small.Events, trace.Event{AtMS: at, Op: trace.OpSend, Peer: sender, Bytes: 900, Channel: small.Peers[sender].Channels[post%2]})
	}
	return small
}

func saveTrace(t *testing.T, small *trace.Trace) string {
	file, err := os.Create(filepath.Join(t.TempDir(), "small.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := trace.Write(file, small); err != nil {
		t.Fatal(err)
	}
	return file.Name()
}

func expectFaultlessReport(t *testing.T, text []byte, processes int) (report check.Report) {
	t.Helper()
	if err := json.Unmarshal(text, &report); err != nil {
		t.Fatal(err)
	}
	if !report.Held || report.Sends.Saved != testPosts || report.Sends.Refusals > 0 || report.Processes != processes {
		t.Errorf("want %d processes, every promise held and every post saved at once:\n%s", processes, text)
	}
	// Every peer gets the town square's posts, and the one that was away gets the backlog too.
	if least := int64(testPeers*testPosts/2 + 200); report.Deliveries < least || report.DeliveryMS.Count < least/2 {
		t.Errorf("%d deliveries, of which %d were timed", report.Deliveries, report.DeliveryMS.Count)
	}
	if report.Cost.CPUUSPerDelivery == 0 || report.Cost.WireBytesPerDelivery < 900 || report.Cost.CopiesPerDelivery < 1 ||
		report.CatchUpMS.Count < 2 || report.HistoryMS.Count != 1 ||
		report.Peer.MeanOpenFiles < 2 || report.Peer.MeanPrivateMB == 0 {
		t.Errorf("a figure is missing:\n%s", text)
	}
	each := report.Rates.PeerSecond
	if each.Writes < 1 || each.Segments < each.Writes || each.SignatureChecks == 0 || each.BridgeDials == 0 ||
		report.Rates.BridgeWritesPerS.Mean < 1 || report.Rates.PeerHostsBusy.Max == 0 || report.JoinDialsPerPeer < 1 ||
		report.JoinLiveMS.Count != 1 || report.StartMS.Count != testPeers || len(report.Hosts) != report.Machines ||
		report.StayedMS.Count == 0 || report.StayedMS.Count >= report.DeliveryMS.Count || report.WorstHost.DeliveryMS.Max != report.DeliveryMS.Max {
		t.Errorf("a rate, a host or a kind of wait is missing:\n%s", text)
	}
	// The stages of a start come from the peer's log, whose wording may change.
	if start := report.Table.Phases[0]; len(start.Waits) != 1 || start.Bridges.Finish.Machines == 0 ||
		!slices.ContainsFunc(report.Table.Phases, func(p phases.Phase) bool { return p.Bridges.Use.Computing > 0 && p.Bridges.Spent.Syncs > 0 }) {
		t.Errorf("the table lacks the stages of the start, or what the bridges did:\n%s", report.Table.Markdown())
	}
	return report
}

func TestRunWithABridgeKilled(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	folder := t.TempDir()
	small := writeTrace(t,
		trace.Event{AtMS: 500, Op: trace.OpSnapshot, Bridges: []int{1}},
		trace.Event{AtMS: 5000, Op: trace.OpPause, Peers: []int{6}},
		trace.Event{AtMS: 6000, Op: trace.OpResume, Peers: []int{6}})
	if out, err := lab(t, "run", small, "--report", filepath.Join(folder, "r.json"), "--warm-up", "1s").Output(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	text, err := os.ReadFile(filepath.Join(folder, "r.json"))
	if err != nil {
		t.Fatal(err)
	}
	expectFaultlessReport(t, text, testPeers+3)
	page, err := os.ReadFile(filepath.Join(folder, "r.html"))
	if err != nil || !strings.Contains(string(page), "small &lt;b&gt;") || !strings.Contains(string(page), "kill bridge") {
		t.Errorf("the page lacks the escaped name or the fault (%v):\n%s", err, page)
	}
}

func TestThreeMachinesPlayOneTrace(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	var setUp time.Duration
	t.Run("once all have joined", func(t *testing.T) {
		profiles, began := t.TempDir(), time.Now()
		setUp = playOnThreeMachines(t, partitioned(), "--keep-warm", "1s", "--warm-up", "0s", "--profile", profiles).Sub(began)
		for _, name := range []string{"join-bridge-0.prof", "peer-0.000s.prof", "bridge-1.counters.jsonl", "peer-0.counters.jsonl"} {
			if file, err := os.Stat(filepath.Join(profiles, name)); err != nil || file.Size() == 0 {
				t.Errorf("%s is missing or empty: %v", name, err)
			}
		}
	})
	t.Run("from a fixed start", func(t *testing.T) {
		// A fixed start waits for nobody, so the room before it goes by what this machine has just needed.
		start := time.Now().Add(12*time.Second + 3*setUp).Truncate(time.Second)
		if got := playOnThreeMachines(t, partitioned(), "--start", strconv.FormatInt(start.Unix(), 10)); !got.Equal(start) {
			t.Errorf("the clock started at %v, not at %v", got, start)
		}
	})
}

func partitioned() *trace.Trace {
	played := smallTrace(
		trace.Event{AtMS: 6000, Op: trace.OpPartition, Peers: []int{0, 7}},
		trace.Event{AtMS: 7500, Op: trace.OpHeal})
	watched := []string{"unused"}
	for _, event := range played.Events {
		if event.Op == trace.OpSend && !slices.Contains(watched, event.Channel) {
			watched = append(watched, event.Channel)
		}
	}
	for i := range played.Peers {
		played.Peers[i].Watch = watched
	}
	return played
}

// ownSubnet returns the first three bytes of loopback addresses that no other test uses, since they spell a reserved port.
func ownSubnet(t *testing.T) string {
	address, release, err := ports.Reserve("")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = release.Close() })
	port := netip.MustParseAddrPort(address).Port()
	return fmt.Sprintf("127.%d.%d.", 128+port/256, port%256)
}

// playOnThreeMachines returns when the trace's clock started.
func playOnThreeMachines(t *testing.T, played *trace.Trace, flags ...string) time.Time {
	folder, small := t.TempDir(), saveTrace(t, played)
	prefix := ownSubnet(t)
	var machines []*exec.Cmd
	for index := range 3 {
		machine := lab(t, "run", small, "--hosts", prefix+"1,"+prefix+"2,"+prefix+"3", "--index", strconv.Itoa(index),
			"--records", filepath.Join(folder, strconv.Itoa(index)), "--peers-per-process", "2")
		machine.Args = append(machine.Args, flags...)
		if err := machine.Start(); err != nil {
			t.Fatal(err)
		}
		machines = append(machines, machine)
	}
	for index, machine := range machines {
		if err := machine.Wait(); err != nil {
			t.Errorf("machine %d: %v", index, err)
		}
	}
	text, err := lab(t, "report", folder).Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	for _, fault := range expectFaultlessReport(t, text, testPeers/2+3).Faults {
		if fault.Op == string(trace.OpKill) && len(fault.Bridges) != 1 {
			t.Errorf("the leader's kill hit bridges %v", fault.Bridges)
		}
	}

	if err := os.RemoveAll(filepath.Join(folder, "1")); err != nil {
		t.Fatal(err)
	}
	if text, err := lab(t, "report", folder).Output(); err == nil || !strings.Contains(string(text), "4 of 12 peers left no record") {
		t.Errorf("without one machine's record, report gave %v:\n%s", err, text)
	}
	records, err := record.ReadFolder(folder)
	if err != nil {
		t.Fatal(err)
	}
	return time.UnixMilli(records[0].Run.StartUnixMS)
}

func TestInterruptLeavesNothingBehind(t *testing.T) {
	data := t.TempDir()
	cmd := lab(t, "run", writeTrace(t, trace.Event{Op: trace.OpPause, Peers: []int{1}}), "--dir", data, "--warm-up", "0s")
	cmd.Stderr = nil
	progress, err := cmd.StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	lines, interrupted := bufio.NewScanner(progress), false
	// Every node holds this pipe, so it ends only when all of them have, the frozen one included.
	for lines.Scan() {
		if t.Log(lines.Text()); strings.Contains(lines.Text(), "pause") {
			interrupted = cmd.Process.Signal(syscall.SIGINT) == nil
		}
	}
	err = cmd.Wait()
	if left, _ := os.ReadDir(data); !interrupted || err == nil || len(left) > 0 {
		t.Errorf("interrupted = %v, the command ended with %v, and it left %v", interrupted, err, left)
	}
}

func TestFloorsAreAllMeasured(t *testing.T) {
	slow.Test(t)
	out, err := lab(t, "floors", "--time", "1s", "--peers", "30", "--peers-per-process", "10", "--processes", "10").Output()
	if text := string(out); err != nil || strings.Count(text, " µs\n") != 11 || strings.Contains(text, " 0.00 µs") {
		t.Errorf("%v\n%s", err, text)
	}
}
