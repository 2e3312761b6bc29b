//go:build linux

package play

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/shardline/shardline/test/lab/bridgenode"
	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/rig/launch"
)

// repliedSteps is room for every reply, so that none holds up an exit after an interrupt.
const repliedSteps = 4

// child is a node process.
type child struct {
	name string
	// standIns is set for a process of such peers, whose costs are left out.
	standIns bool
	// reported is set once its peers' results have been taken.
	reported bool
	process  *os.Process
	control  net.Conn
	replies  chan node.Reply
	counts   atomic.Pointer[node.BridgeCounts]
	// killed is set if the lab ended the process. Otherwise failure says why it ended.
	killed  atomic.Bool
	failure error
	exited  chan struct{}

	mu sync.Mutex
	// told is closed when all that was told so far has been written.
	told chan struct{}
}

// spawn starts a process, which the kernel ends if the lab dies. threads is its GOMAXPROCS, or 0.
func spawn(command []string, name string, threads int, setup node.Setup) (*child, error) {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	ours, theirs := os.NewFile(uintptr(ends[0]), name), os.NewFile(uintptr(ends[1]), name)
	defer ours.Close()
	defer theirs.Close()
	control, err := net.FileConn(ours)
	if err != nil {
		return nil, err
	}
	cmd := launch.Command(context.Background(), command[0], command[1:]...)
	cmd.Stderr, cmd.ExtraFiles = os.Stderr, []*os.File{theirs}
	if threads > 0 {
		cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", threads))
	}
	if err := cmd.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("starting %s: %w", name, err), control.Close())
	}
	c := &child{name: name, process: cmd.Process, control: control, replies: make(chan node.Reply, repliedSteps), exited: make(chan struct{})}
	c.tell(setup)
	go c.listen(cmd)
	return c, nil
}

// listen reads until the socket closes, and only then waits for the process, since a wait holds a thread.
func (c *child) listen(cmd *exec.Cmd) {
	defer close(c.exited)
	for replies := json.NewDecoder(c.control); ; {
		var reply node.Reply
		if replies.Decode(&reply) != nil {
			break
		}
		if reply.Counts != nil {
			c.counts.Store(reply.Counts)
		} else {
			c.replies <- reply
		}
	}
	_ = c.control.Close()
	if _ = cmd.Wait(); !c.killed.Load() {
		c.failure = fmt.Errorf("%s ended by itself: %v", c.name, cmd.ProcessState)
	}
}

// tell never blocks, since the process may be frozen.
func (c *child) tell(message any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	earlier, written := c.told, make(chan struct{})
	c.told = written
	go func() {
		defer close(written)
		if earlier != nil {
			<-earlier
		}
		_ = json.NewEncoder(c.control).Encode(message)
	}()
}

// reply waits for the end of a step.
func (c *child) reply(ctx context.Context) (node.Reply, error) {
	select {
	case reply := <-c.replies:
		return reply, nil
	case <-c.exited:
		return node.Reply{}, c.failure
	case <-ctx.Done():
	}
	// The time may have gone on another process.
	select {
	case reply := <-c.replies:
		return reply, nil
	default:
		return node.Reply{}, context.Cause(ctx)
	}
}

func (c *child) signal(signal syscall.Signal) { _ = c.process.Signal(signal) }

// kill does not wait for the process to end.
func (c *child) kill() {
	c.killed.Store(true)
	c.signal(syscall.SIGKILL)
}

func (c *child) running() bool {
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

// usage reads a process's totals from the kernel, without waking it.
func (c *child) usage() (used record.Usage) {
	if !c.running() {
		return used
	}
	used.CPUUS, used.WireBytes = c.cpuUS(), bridgenode.BytesRead(c.process.Pid)
	if counts := c.counts.Load(); counts != nil {
		used.WireBytes = counts.WireBytes
	}
	if process, err := procfs.NewProc(c.process.Pid); err == nil {
		status, _ := process.NewStatus()
		used.ResidentBytes, used.PrivateBytes = int64(status.VmHWM), int64(status.RssAnon)
		files, _ := process.FileDescriptorsLen()
		used.OpenFiles = int64(files)
	}
	return used
}

func (c *child) cpuUS() int64 {
	if !c.running() {
		return 0
	}
	cpu, _ := launch.CPU(c.process.Pid)
	return cpu.Microseconds()
}
