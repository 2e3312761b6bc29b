package record

import (
	"math"
	"reflect"
)

// Vital is what a machine did in about a second. Times are in milliseconds, summed over its cores.
type Vital struct {
	// Took is the length of the interval, which begins where the one before it ends.
	Took int64
	// These are the kernel's counts for the cores on which the lab may run. Interrupts include the soft ones, in which packets are handled.
	User, System, Interrupts, Stolen, IOWait, Idle int64
	// NodesUser and NodesKernel are the time of the bridges and peers, and Lab is that of the command that started them.
	NodesUser, NodesKernel, Lab int64
	// CoreWait is how long some task waited for a core, and DiskBusy how long the busiest disk had a request. Neither is summed over cores.
	CoreWait, DiskBusy int64
	// Packets and kilobytes are those of the busiest interface, since a tunnel shows the same traffic on two.
	PacketsOut, PacketsIn, KBOut, KBIn int64
	// Resent counts TCP segments.
	Resent int64
	// These are its bridges' own counts. Writes are those to peers.
	Handshakes, Writes, Syncs, SyncMS int64
	// CheckUS is the least that one signature check took, which shows the speed of the processor.
	CheckUS int64
}

// Vitals follow a machine from before its peers join until its record is closed.
type Vitals struct {
	From  int64
	Steps Table[Vital] `json:",omitempty"`
}

// Add adds a multiple of each of other's fields.
func (v *Vital) Add(other Vital, times float64) {
	sum, more := reflect.ValueOf(v).Elem(), reflect.ValueOf(other)
	for i := range sum.NumField() {
		sum.Field(i).SetInt(sum.Field(i).Int() + int64(math.Round(times*float64(more.Field(i).Int()))))
	}
}

// Busy includes what the hypervisor has stolen.
func (v Vital) Busy() int64 { return v.User + v.System + v.Interrupts + v.Stolen }

// All is the time of all cores.
func (v Vital) All() int64 { return v.Busy() + v.IOWait + v.Idle }
