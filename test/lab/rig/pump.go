//go:build linux

package rig

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"iter"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// dueBytes is the length of the time, in Unix milliseconds, that goes before a packet in an inbox.
	dueBytes = 8
	// napTime costs less than a wake-up for each packet, and makes a round trip inside a region about 5 ms.
	napTime = 2 * time.Millisecond
)

// pump moves packets between a host's kernel and the other hosts. It runs under the host's
// processor quota, so a packet's cost is taken from the time that the host's nodes have.
type pump struct {
	hostSetup
	device  int
	out, in direction
	loss    float64
	// underWay holds the packets for this host by the millisecond of their arrival, all after arrivedMS.
	underWay  map[int64][][]byte
	arrivedMS int64
	random    *rand.Rand
	buffer    []byte
}

// cardTotals is what a host prints.
type cardTotals struct{ Out, In Packets }

func newPump(setup hostSetup, device int) *pump {
	return &pump{hostSetup: setup, device: device, underWay: map[int64][][]byte{}, arrivedMS: time.Now().UnixMilli(),
		random: rand.New(rand.NewPCG(uint64(setup.Seed), uint64(setup.Index))), buffer: make([]byte, dueBytes+mtu)}
}

func (p *pump) run(limits <-chan Limits, totals *json.Encoder) {
	for reports := time.Tick(100 * time.Millisecond); ; {
		select {
		case next := <-limits:
			p.out.limit(next.Packets)
			p.in.limit(next.Packets)
			p.loss = next.Loss
		case <-reports:
			_ = totals.Encode(cardTotals{p.out.counts, p.in.counts})
		default:
			moved := p.turn(time.Now())
			if moved < burst {
				nap()
			}
		}
	}
}

func (p *pump) turn(now time.Time) (moved int) {
	for packet := range p.ready(p.device) {
		p.out.add(packet)
	}
	for message := range p.ready(inboxDescriptor) {
		due := max(int64(binary.BigEndian.Uint64(message)), p.arrivedMS+1)
		p.underWay[due] = append(p.underWay[due], message[dueBytes:])
	}
	for p.arrivedMS < now.UnixMilli() {
		p.arrivedMS++
		for _, packet := range p.underWay[p.arrivedMS] {
			p.in.add(packet)
		}
		delete(p.underWay, p.arrivedMS)
	}
	lost := func([]byte) bool { return p.loss > 0 && p.random.Float64() < p.loss }
	leaving, arriving := slices.DeleteFunc(p.out.take(now), lost), slices.DeleteFunc(p.in.take(now), lost)
	moved = len(leaving) + len(arriving)
	spend(time.Duration(moved) * p.PacketCost)
	for _, packet := range leaving {
		p.send(packet)
	}
	for _, packet := range arriving {
		if _, err := unix.Write(p.device, packet); err != nil {
			p.in.counts.Dropped++
		}
	}
	return moved
}

func (p *pump) send(packet []byte) {
	to, delay, arrives := p.Paths.route(p.Index, packet, p.random)
	if !arrives {
		return
	}
	message := append(binary.BigEndian.AppendUint64(p.buffer[:0], uint64(time.Now().Add(delay).UnixMilli())), packet...)
	if err := unix.Send(inboxDescriptor+1+to, message, unix.MSG_DONTWAIT); err != nil {
		p.out.counts.Dropped++
	}
}

// ready yields what a descriptor has, without waiting.
func (p *pump) ready(descriptor int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for {
			length, err := unix.Read(descriptor, p.buffer)
			if err != nil || length == 0 || !yield(bytes.Clone(p.buffer[:length])) {
				return
			}
		}
	}
}

// nap sleeps without telling Go's scheduler, which would otherwise wake other threads for each nap.
func nap() {
	length := unix.NsecToTimespec(int64(napTime))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
}

// spend uses this thread's processor for so long. Time in which the thread is held back does not count.
func spend(cost time.Duration) {
	if cost == 0 {
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for began, now := threadTime(), time.Duration(0); now < began+cost; {
		now = threadTime()
	}
}

func threadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used)
	return time.Duration(used.Nano())
}
