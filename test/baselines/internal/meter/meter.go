// Package meter measures, from outside, what the processes under a player use. It knows nothing of
// the system that they run, so every system is counted alike.
package meter

import (
	"errors"
	"os/exec"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shardline/shardline/test/rig/launch"
)

const interval = 250 * time.Millisecond

type reading struct {
	cpu           time.Duration
	residentBytes int
}

type sample struct {
	at        time.Time
	wireBytes uint64
	nodes     map[int]reading
}

// Log is a run's samples.
type Log []sample

// Run runs a player, and samples its descendants and its loopback device until it exits. The player's
// own process drives and checks the run, so it is left out.
func Run(player *exec.Cmd) (Log, error) {
	if err := player.Start(); err != nil {
		return nil, err
	}
	exited := make(chan error, 1)
	go func() { exited <- player.Wait() }()
	tree, ticker := processTree{root: player.Process.Pid}, time.NewTicker(interval)
	defer ticker.Stop()
	var log Log
	for {
		select {
		case err := <-exited:
			return log, err
		case <-ticker.C:
			// Sampling fails only while the player exits, and Between reports a window without samples.
			if taken, err := tree.sample(); err == nil {
				log = append(log, taken)
			}
		}
	}
}

type processTree struct {
	root    int
	parents map[int]int
}

func (t *processTree) sample() (sample, error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return sample{}, err
	}
	t.findParents(processes)
	player, err := procfs.NewProc(t.root)
	if err != nil {
		return sample{}, err
	}
	processes = slices.DeleteFunc(processes, func(process procfs.Proc) bool { return !t.holds(process.PID) })
	// The counters are read first and together, so that they belong to one moment.
	devices, err := player.NetDev()
	taken := sample{at: time.Now(), wireBytes: devices["lo"].TxBytes, nodes: map[int]reading{}}
	for _, process := range processes {
		if cpu, err := launch.CPU(process.PID); err == nil {
			taken.nodes[process.PID] = reading{cpu: cpu}
		}
	}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			taken.nodes[process.PID] = reading{taken.nodes[process.PID].cpu, stat.ResidentMemory()}
		}
	}
	return taken, err
}

func (t *processTree) findParents(processes procfs.Procs) {
	parents := make(map[int]int, len(processes))
	for _, process := range processes {
		if parent, known := t.parents[process.PID]; known {
			parents[process.PID] = parent
		} else if stat, err := process.Stat(); err == nil {
			parents[process.PID] = stat.PPID
		}
	}
	t.parents = parents
}

func (t *processTree) holds(pid int) bool {
	// The count bounds the walk, since a reused ID could make a cycle.
	for range len(t.parents) {
		if pid = t.parents[pid]; pid == t.root || pid == 0 {
			break
		}
	}
	return pid == t.root
}

// Usage is what the nodes used between two samples.
type Usage struct {
	From, To time.Time
	CPU      time.Duration
	// WireBytes includes IP and TCP headers, acknowledgments and control traffic.
	WireBytes uint64
	// The median node is a peer, since peers far outnumber bridges.
	MedianCPU           time.Duration
	MedianResidentBytes int
}

// Between returns the usage from the first sample of a window to its last.
func (l Log) Between(from, to time.Time) (Usage, error) {
	inside := slices.DeleteFunc(slices.Clone(l), func(s sample) bool { return s.at.Before(from) || s.at.After(to) })
	if len(inside) < 2 || len(inside[len(inside)-1].nodes) == 0 {
		return Usage{}, errors.New("the meter took fewer than two samples while the trace played")
	}
	first, last := inside[0], inside[len(inside)-1]
	usage := Usage{From: first.at, To: last.at, WireBytes: last.wireBytes - first.wireBytes}
	var cpu []time.Duration
	var resident []int
	for pid, node := range last.nodes {
		used := node.cpu - first.nodes[pid].cpu
		usage.CPU += used
		cpu, resident = append(cpu, used), append(resident, node.residentBytes)
	}
	slices.Sort(cpu)
	slices.Sort(resident)
	usage.MedianCPU, usage.MedianResidentBytes = cpu[len(cpu)/2], resident[len(resident)/2]
	return usage, nil
}
