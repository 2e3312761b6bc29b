package phases

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Markdown returns the table for people to read.
func (t Table) Markdown() string {
	var d document
	t.finishes(&d)
	t.uses(&d)
	t.requests(&d)
	t.waits(&d, "What deliveries waited for, in ms", false, deliveryStages[:])
	t.waits(&d, "What starts and returns waited for, in ms", true, entryStages[:])
	t.tails(&d)
	t.counts(&d)
	return strings.TrimPrefix(d.String(), "\n")
}

type document struct{ strings.Builder }

func (d *document) table(title string, columns ...string) {
	fmt.Fprintf(d, "\n### %s\n\n", title)
	d.row(columns...)
	d.row(slices.Repeat([]string{"---"}, len(columns))...)
}

func (d *document) row(cells ...string) { fmt.Fprintf(d, "| %s |\n", strings.Join(cells, " | ")) }

func seconds(ms int64) string      { return fmt.Sprintf("%.2f", float64(ms)/1000) }
func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

// number keeps a decimal only of small values, and groups the digits of large ones.
func number[N int | int64 | float64](value N) string {
	if v := float64(value); v < 10 && v != float64(int64(v)) {
		return fmt.Sprintf("%.1f", v)
	}
	digits := fmt.Sprintf("%.0f", float64(value))
	for at := len(digits) - 3; at > 0 && value > 0; at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return digits
}

// sides shows each kind of machine in each phase.
func (t Table) sides(show func(p Phase, hosts string, s Side)) {
	for _, p := range t.Phases {
		show(p, "peers'", p.Peers)
		show(p, "bridges'", p.Bridges)
	}
}

func (t Table) finishes(d *document) {
	d.table("When the machines had finished, in seconds", "phase", "begins at", "hosts", "a host's figure", "half", "90%", "last", "the tail")
	t.sides(func(p Phase, hosts string, s Side) {
		figure := "its slowest delivery"
		if p.Entry {
			figure = "its last peer has caught up"
		}
		if f := s.Finish; f.Machines > 0 {
			d.row(p.Name, seconds(p.FromMS), fmt.Sprint(f.Machines, " ", hosts), figure, seconds(f.HalfMS), seconds(f.MostMS), seconds(f.LastMS), seconds(f.LastMS-f.MostMS))
		}
	})
}

func (t Table) uses(d *document) {
	d.table("What the cores did, up to the 90% point", "phase", "hosts", "for, s", "computing", "in the kernel", "other programs", "the lab", "stolen", "waiting for the disk", "idle",
		"of all that, interrupts", "a task waited for a core")
	t.sides(func(p Phase, hosts string, s Side) {
		u := s.Use
		d.row(p.Name, hosts, seconds(u.ForMS), percent(u.Computing), percent(u.Kernel), percent(u.Others), percent(u.Lab), percent(u.Stolen), percent(u.IOWait), percent(u.Idle),
			percent(u.Interrupts), percent(u.CoreWait))
	})
	d.table("One host's disk and network in a second, up to the 90% point", "phase", "hosts", "disk busy", "syncing", "a sync, ms", "packets out; in", "MB out; in", "resent", "handshakes")
	t.sides(func(p Phase, hosts string, s Side) {
		u := s.Use
		d.row(p.Name, hosts, percent(u.DiskBusy), percent(u.Syncing), number(u.SyncMS), number(u.PacketsOut)+"; "+number(u.PacketsIn), number(u.MBOut)+"; "+number(u.MBIn),
			number(u.Resent), number(u.Handshakes))
	})
}

// withWhole returns the phases, and then the whole run as one more.
func (t Table) withWhole() []Phase {
	return append(slices.Clip(t.Phases), Phase{Name: "whole run", Requests: t.Requests, Waits: t.Waits})
}

func (t Table) requests(d *document) {
	d.table("Single requests, in ms", "phase", "request", "count", "typical", "slowest 1%", "slowest")
	for _, p := range t.withWhole() {
		for _, r := range p.Requests {
			d.row(p.Name, r.Name, number(r.Count), number(r.P50), number(r.P99), number(r.Max))
		}
	}
}

func (t Table) waits(d *document, title string, entry bool, stages []string) {
	d.table(title+": the mean of all; of the slowest 1%", slices.Concat([]string{"phase", "request", "samples"}, stages)...)
	for _, p := range t.withWhole() {
		for _, w := range p.Waits {
			cells := []string{p.Name, w.Name, number(w.Samples)}
			for i, stage := range w.All {
				cells = append(cells, number(stage.MS)+"; "+number(w.Slowest[i].MS))
			}
			if w.Entry == entry {
				d.row(cells...)
			}
		}
	}
}

func (t Table) tails(d *document) {
	d.table("Why the last were last", "phase", "host", "took, s", "busy", "stolen", "other programs", "a check, µs", "peers or deliveries", "MB", "waited most", "its bridge: busy, stolen", "why")
	t.sides(func(p Phase, hosts string, s Side) {
		row := func(who string, r Runner, more ...string) {
			d.row(slices.Concat([]string{p.Name, hosts + " " + who, seconds(r.TookMS), percent(r.Busy), percent(r.Stolen), percent(r.Others),
				number(r.CheckUS), number(r.Work), number(r.MB)}, more)...)
		}
		if s.Tail.Machines == 0 {
			return
		}
		row("median", s.Tail.Typical, "", "", "")
		if s.Tail.Machines > 1 {
			var counts []string
			for _, cause := range slices.Sorted(maps.Keys(s.Tail.Causes)) {
				counts = append(counts, fmt.Sprint(cause, ": ", s.Tail.Causes[cause]))
			}
			row(fmt.Sprint("last ", s.Tail.Machines), s.Tail.Late, "", "", strings.Join(counts, "; "))
		}
		last := s.Tail.Last[0]
		row(fmt.Sprint("last, machine ", last.Machine), last.Runner, last.Stage, last.worstBridge(), last.why())
	})
}

func (s Straggler) worstBridge() string {
	if len(s.Bridges) == 0 {
		return ""
	}
	return fmt.Sprintf("%d: %s, %s", s.Bridges[0].Bridge, percent(s.Bridges[0].Busy), percent(s.Bridges[0].Stolen))
}

func (s Straggler) why() string {
	var causes []string
	for _, cause := range s.Causes {
		causes = append(causes, string(cause))
	}
	return strings.Join(causes, "; ")
}

func (t Table) counts(d *document) {
	d.table("What had to be done", "phase", "posts", "deliveries", "their MB", "peers that entered", "their dials", "MB that they had missed")
	for _, p := range t.Phases {
		w := p.Work
		d.row(p.Name, number(w.Posts), number(w.Deliveries), number(w.DeliveredMB), number(w.Entries), number(w.Dials), number(w.MissedMB))
	}
	d.table("What all hosts spent, until the last had finished", "phase", "hosts", "for, s", "cores", "a check, µs", "core-seconds", "with no idle core, s",
		"handshakes", "writes to peers", "syncs", "packets out", "MB out")
	t.sides(func(p Phase, hosts string, side Side) {
		s := side.Spent
		d.row(p.Name, hosts, seconds(s.ForMS), number(s.Cores), number(s.CheckUS), number(s.CoreSeconds), number(s.EvenS),
			number(s.Handshakes), number(s.Writes), number(s.Syncs), number(s.PacketsOut), number(s.MBOut))
	})
}
