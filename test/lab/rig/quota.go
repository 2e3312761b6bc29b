//go:build linux

package rig

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/test/rig/launch"
)

// A host that has used its quota stands still for the rest of the period.
const (
	smoothPeriodUS = 40_000
	burstPeriodUS  = 400_000
)

// quota is a control group that gives one host's processes a part of a processor.
type quota struct {
	dir string
	// unified is set under version 2 of Linux's control groups.
	unified bool
	// used keeps each process's time, so that the sum does not fall when one ends.
	used map[int]time.Duration
}

func newQuota() (*quota, error) {
	root := "/sys/fs/cgroup"
	_, err := os.Stat(filepath.Join(root, "cgroup.controllers"))
	unified := err == nil
	if !unified {
		root = filepath.Join(root, "cpu")
	}
	dir, err := os.MkdirTemp(root, "shardline-rig-")
	if err != nil {
		return nil, fmt.Errorf("making a control group: %w", err)
	}
	return &quota{dir, unified, map[int]time.Duration{}}, nil
}

func (q *quota) write(file string, value any) error {
	return os.WriteFile(filepath.Join(q.dir, file), fmt.Append(nil, value), 0o644)
}

func (q *quota) add(pid int) error { return q.write("cgroup.procs", pid) }

// limit sets the cores. Zero lifts the limit.
func (q *quota) limit(cores float64, bursts bool) error {
	if cores == 0 {
		cores = 1024
	}
	period := smoothPeriodUS
	if bursts {
		period = burstPeriodUS
	}
	allowed := int(cores * float64(period))
	if q.unified {
		return q.write("cpu.max", fmt.Sprint(allowed, period))
	}
	return errors.Join(q.write("cpu.cfs_period_us", period), q.write("cpu.cfs_quota_us", allowed))
}

// spent returns the processor time of all that have been seen in the group.
func (q *quota) spent() (total time.Duration) {
	pids, _ := os.ReadFile(filepath.Join(q.dir, "cgroup.procs"))
	for field := range strings.FieldsSeq(string(pids)) {
		pid, _ := strconv.Atoi(field)
		if used, err := launch.CPU(pid); err == nil {
			q.used[pid] = used
		}
	}
	for _, used := range q.used {
		total += used
	}
	return total
}

// remove waits for the group's last process, which ends a moment after its parent.
func (q *quota) remove() (err error) {
	for range 300 {
		if err = os.Remove(q.dir); err == nil {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}
