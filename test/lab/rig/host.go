//go:build linux

package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/test/lab/bridgenode"
	"github.com/shardline/shardline/test/rig/launch"
)

// HostArgument makes the program one of a rig's hosts.
const HostArgument = "rig-host"

const (
	// A host inherits its inbox, and after that the way into each host's.
	inboxDescriptor = 3
	// mtu is that of the real machines against which the rig was set.
	mtu = 60_000
)

// hostSetup is the first thing that a host reads. Each later value is its Limits.
type hostSetup struct {
	Index      int
	Seed       int64
	Paths      Paths
	PacketCost time.Duration
	// Threads follows the host's cores, since a bridge admits callers at a pace for each thread.
	Threads int
	// DataDir becomes a folder in memory, so that hosts do not wait for each other's disk.
	DataDir string
	Command []string
}

// RunHost runs a command in this process's namespaces, and is its network card until the command ends.
// It prints the card's totals ten times a second.
func RunHost() error {
	orders := json.NewDecoder(os.Stdin)
	var setup hostSetup
	if err := orders.Decode(&setup); err != nil {
		return err
	}
	if err := unix.Mount("none", setup.DataDir, "tmpfs", 0, ""); err != nil {
		return fmt.Errorf("mounting %s: %w", setup.DataDir, err)
	}
	device, err := openDevice(setup.Index)
	if err != nil {
		return fmt.Errorf("making the host's network device: %w", err)
	}
	limits, delayFile := make(chan Limits, 1), filepath.Join(setup.DataDir, "sync-delay")
	go func() {
		for next := (Limits{}); orders.Decode(&next) == nil; next = (Limits{}) {
			if err := os.WriteFile(delayFile, []byte(next.SyncDelay.String()), 0o644); err != nil {
				log.Fatal(err)
			}
			limits <- next
		}
	}()
	go newPump(setup, device).run(limits, json.NewEncoder(os.Stdout))

	command := launch.Command(context.Background(), setup.Command[0], setup.Command[1:]...)
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", setup.Threads), bridgenode.SyncDelayVariable+"="+delayFile)
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	return command.Run()
}

// openDevice makes the namespace's only way to other hosts, and returns its descriptor.
func openDevice(host int) (int, error) {
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	request, err := unix.NewIfreq("card")
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(device, unix.TUNSETIFF, request); err != nil {
		return 0, err
	}
	configure := exec.Command("ip", "-batch", "-")
	configure.Stderr = os.Stderr
	configure.Stdin = strings.NewReader(fmt.Sprintf(
		"link set dev lo up\nlink set dev card mtu %d txqueuelen 20000 up\naddress add %s/24 dev card\n", mtu, address(host)))
	return device, configure.Run()
}
