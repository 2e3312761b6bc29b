//go:build linux

package play

import (
	"maps"
	"net/netip"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/site"
)

// socket is the kernel's view of one connection of a node.
type socket struct {
	// remote is the other end, and localPort our own.
	remote    netip.AddrPort
	localPort uint16
	sent      record.Traffic
	sentBytes int64
	// received and receivedAll count segments, with data and in all.
	received, receivedAll int64
}

// sockets looks at a process's connections through copies of its descriptors, which neither wakes
// it nor counts the rest of the machine. They are keyed by the kernel's number for each.
func (c *child) sockets() (found map[uint64]socket, err error) {
	found = map[uint64]socket{}
	process, err := procfs.NewProc(c.process.Pid)
	if err != nil {
		return nil, err
	}
	descriptors, err := process.FileDescriptors()
	if err != nil {
		return nil, err
	}
	return found, c.process.WithHandle(func(handle uintptr) {
		for _, descriptor := range descriptors {
			if own, err := unix.PidfdGetfd(int(handle), int(descriptor), 0); err == nil {
				if cookie, s, ok := inspect(own); ok {
					found[cookie] = s
				}
				_ = unix.Close(own)
			}
		}
	})
}

func inspect(fd int) (cookie uint64, s socket, isConnection bool) {
	far, _ := unix.Getpeername(fd)
	remote, isConnection := far.(*unix.SockaddrInet4)
	if !isConnection {
		return 0, s, false
	}
	near, _ := unix.Getsockname(fd)
	local, isConnection := near.(*unix.SockaddrInet4)
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if !isConnection || err != nil {
		return 0, s, false
	}
	cookie, err = unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_COOKIE)
	return cookie, socket{
		remote: netip.AddrPortFrom(netip.AddrFrom4(remote.Addr), uint16(remote.Port)), localPort: uint16(local.Port),
		sent:      record.Traffic{Writes: int64(info.Data_segs_out) - int64(info.Total_retrans), Segments: int64(info.Segs_out), Resent: int64(info.Total_retrans)},
		sentBytes: int64(info.Bytes_sent - info.Bytes_retrans), received: int64(info.Data_segs_in), receivedAll: int64(info.Segs_in),
	}, err == nil
}

// trafficMeter sums the counts of the nodes' sockets. What one sends between its last reading and
// its end is missed.
type trafficMeter struct {
	site *site.Site
	// last holds each socket as it was last read.
	last map[uint64]socket
	// peerFacing is right only when summed over all machines.
	peerFacing   record.Traffic
	bridgeWrites map[int]int64
	bridgeSent   map[int]record.Traffic
	bridgeBytes  int64
}

// read takes one reading of the given processes.
func (t *trafficMeter) read(peers []*child, bridges map[int]*child) {
	previous := t.last
	t.last = make(map[uint64]socket, len(previous))
	visit := func(process *child, count func(now, before socket)) {
		found, _ := process.sockets()
		for cookie, now := range found {
			count(now, previous[cookie])
		}
		maps.Copy(t.last, found)
	}
	for _, process := range peers {
		if process.standIns {
			visit(process, t.discountOtherEnd)
		} else {
			visit(process, t.countPeerFacing)
		}
	}
	for number, process := range bridges {
		visit(process, func(now, before socket) { t.countOfBridge(number, now, before) })
	}
}

func (t *trafficMeter) countPeerFacing(now, before socket) {
	t.peerFacing = t.peerFacing.Plus(now.sent, before.sent)
}

// countOfBridge counts a link between bridges at the end that dialled, since only there do the
// addresses tell who is at the other end. The end that answered is then taken out of the peers'
// traffic, into which its machine has put it.
func (t *trafficMeter) countOfBridge(bridge int, now, before socket) {
	t.bridgeBytes += now.sentBytes - before.sentBytes
	t.bridgeSent[bridge] = t.bridgeSent[bridge].Plus(now.sent, before.sent)
	answered := now.localPort == t.site.Address(site.BridgeNode(bridge)).Port()
	other := t.site.NodeAt(now.remote)
	if answered || !other.Bridge || other.Number < 0 || other.Number >= t.site.Servers() {
		t.countPeerFacing(now, before)
		return
	}
	t.bridgeWrites[bridge] += now.sent.Writes - before.sent.Writes
	t.bridgeWrites[other.Number] += now.received - before.received
	t.discountOtherEnd(now, before)
}

// discountOtherEnd takes out of the peers' traffic what a bridge sent to a caller that is no measured peer.
func (t *trafficMeter) discountOtherEnd(now, before socket) {
	t.peerFacing.Writes -= now.received - before.received
	t.peerFacing.Segments -= now.receivedAll - before.receivedAll
}
