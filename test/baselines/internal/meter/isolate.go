package meter

import (
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// EnterCommand is the subcommand under which this program must call Enter.
const EnterCommand = "enter-namespace"

// Isolate makes a command run in a network namespace of its own, where the loopback device
// carries nothing else. The command must come from launch.Command.
func Isolate(command *exec.Cmd) {
	command.Args = append([]string{os.Args[0], EnterCommand, command.Path}, command.Args[1:]...)
	command.Path = "/proc/self/exe"
	command.SysProcAttr.Cloneflags = unix.CLONE_NEWUSER | unix.CLONE_NEWNET
	command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
	command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
}

// Enter brings up the new namespace's loopback device and becomes the command.
func Enter(argv []string) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	loopback, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	loopback.SetUint16(unix.IFF_UP)
	if err := unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, loopback); err != nil {
		return err
	}
	return syscall.Exec(argv[0], argv, os.Environ())
}
