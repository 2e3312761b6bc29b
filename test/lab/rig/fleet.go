//go:build linux

package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/test/rig/launch"
)

// inboxBytes holds what the others send a host while that is out of processor time.
const inboxBytes = 64 << 20

// host is the rig's handle on one process that runs RunHost.
type host struct {
	quota  *quota
	orders *json.Encoder
	totals atomic.Pointer[cardTotals]
	limits Limits
	// wait returns once the process has ended.
	wait func() error
}

// Limits are what a host has. Zero is no limit.
type Limits struct {
	Packets int     `json:"packets_per_s"`
	Cores   float64 `json:"cores"`
	// Bursts has the host get its processor time in a few long turns a second.
	Bursts bool `json:"bursts,omitempty"`
	// Loss is the share of its packets that are lost, each way.
	Loss      float64       `json:"loss,omitempty"`
	SyncDelay time.Duration `json:"sync_delay_ns,omitempty"`
}

// inboxes returns each host's own end of a socket, and the ends that all hosts write to.
func inboxes(hosts int) (own, shared []*os.File, err error) {
	for range hosts {
		ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return own, shared, err
		}
		own, shared = append(own, os.NewFile(uintptr(ends[0]), "inbox")), append(shared, os.NewFile(uintptr(ends[1]), "inbox"))
		err = errors.Join(unix.SetNonblock(ends[0], true), unix.SetsockoptInt(ends[1], unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, inboxBytes))
		if err != nil {
			return own, shared, err
		}
	}
	return own, shared, nil
}

// start runs the host in namespaces of its own, with its log in a folder.
func (h *host) start(ctx context.Context, self, folder string, setup hostSetup, files []*os.File) error {
	log, err := os.Create(filepath.Join(folder, fmt.Sprintf("host-%d.log", setup.Index)))
	if err != nil {
		return err
	}
	defer log.Close()
	command := launch.Command(ctx, self, HostArgument)
	command.SysProcAttr.Unshareflags = syscall.CLONE_NEWNET | syscall.CLONE_NEWNS
	command.Env, command.ExtraFiles, command.Stderr = append(os.Environ(), "GOMAXPROCS=2"), files, log
	orders, err := command.StdinPipe()
	if err != nil {
		return err
	}
	printed, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	h.orders = json.NewEncoder(orders)
	h.totals.Store(new(cardTotals))
	h.wait = func() error {
		for lines := json.NewDecoder(printed); ; {
			totals := new(cardTotals)
			if lines.Decode(totals) != nil {
				break
			}
			h.totals.Store(totals)
		}
		if err := command.Wait(); err != nil {
			return fmt.Errorf("host %d: %w; %s says why", setup.Index, err, log.Name())
		}
		return nil
	}
	// The host starts nothing until it has its setup, so all its children are under the quota.
	if err := h.quota.add(command.Process.Pid); err != nil {
		return err
	}
	return h.orders.Encode(setup)
}

func (h *host) limit(limits Limits) error {
	if limits == h.limits {
		return nil
	}
	h.limits = limits
	// A host that has ended takes no order, and wait tells whether it failed.
	_ = h.orders.Encode(limits)
	return h.quota.limit(limits.Cores, limits.Bursts)
}

func (h *host) sample() Sample {
	totals := h.totals.Load()
	return Sample{Limits: h.limits, Out: totals.Out, In: totals.In, ProcessorS: h.quota.spent().Seconds()}
}
