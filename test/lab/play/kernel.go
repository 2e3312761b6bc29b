//go:build linux

package play

import (
	"math"
	"strings"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/test/lab/record"
)

// coreTimes counts only the cores on which the lab may run.
func coreTimes() (sum record.Vital) {
	var ours unix.CPUSet
	kernel, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &ours) != nil {
		return sum
	}
	stat, _ := kernel.Stat()
	ms := func(seconds float64) int64 { return int64(math.Round(1000 * seconds)) }
	for number, cpu := range stat.CPU {
		if ours.IsSet(int(number)) {
			sum.Add(record.Vital{User: ms(cpu.User + cpu.Nice), System: ms(cpu.System), Interrupts: ms(cpu.IRQ + cpu.SoftIRQ),
				Stolen: ms(cpu.Steal), IOWait: ms(cpu.Iowait), Idle: ms(cpu.Idle)}, 1)
		}
	}
	return sum
}

func machineTicks() record.Ticks {
	const tickMS = 10
	cores := coreTimes()
	return record.Ticks{Busy: cores.Busy() / tickMS, Stolen: cores.Stolen / tickMS, All: cores.All() / tickMS}
}

// kernelTotals are a machine's since it started. What its kernel does not count stays zero.
type kernelTotals struct {
	record.Vital
	interfaces procfs.NetDev
	disksBusy  map[string]int64
}

func readKernel() kernelTotals {
	totals := kernelTotals{Vital: coreTimes(), disksBusy: map[string]int64{}}
	if kernel, err := procfs.NewDefaultFS(); err == nil {
		totals.interfaces, _ = kernel.NetDev()
		if pressure, err := kernel.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil {
			totals.CoreWait = int64(pressure.Some.Total / 1000)
		}
	}
	if self, err := procfs.Self(); err == nil {
		if counts, err := self.Snmp(); err == nil && counts.RetransSegs != nil {
			totals.Resent = int64(*counts.RetransSegs)
		}
	}
	if devices, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := devices.ProcDiskstats()
		for _, disk := range disks {
			if !strings.HasPrefix(disk.DeviceName, "zram") {
				totals.disksBusy[disk.DeviceName] = int64(disk.IOsTotalTicks)
			}
		}
	}
	return totals
}

// since takes the disk and the interface that were busiest in between.
func (t kernelTotals) since(before kernelTotals) record.Vital {
	step := t.Vital
	step.Add(before.Vital, -1)
	for name, busy := range t.disksBusy {
		if was, known := before.disksBusy[name]; known {
			step.DiskBusy = max(step.DiskBusy, busy-was)
		}
	}
	for name, now := range t.interfaces {
		if was, known := before.interfaces[name]; known {
			step.PacketsOut, step.PacketsIn = max(step.PacketsOut, int64(now.TxPackets-was.TxPackets)), max(step.PacketsIn, int64(now.RxPackets-was.RxPackets))
			step.KBOut, step.KBIn = max(step.KBOut, int64(now.TxBytes/1000-was.TxBytes/1000)), max(step.KBIn, int64(now.RxBytes/1000-was.RxBytes/1000))
		}
	}
	return step
}

// processTimes returns the milliseconds for which a process has run, and how many of them outside the kernel.
// The second is a share of the first, by where the timer's ticks found the process.
func processTimes(pid int) (all, user int64) {
	// These are the low bits of the clock IDs that clock_getcpuclockid(3) makes.
	const sampledAll, sampledUser, exact = 0, 1, 2
	read := func(kind int) float64 {
		var used unix.Timespec
		_ = unix.ClockGettime(int32(^pid<<3|kind), &used)
		return float64(used.Nano()) / 1e6
	}
	ran := read(exact)
	return int64(ran), int64(ran * read(sampledUser) / max(read(sampledAll), 1))
}
