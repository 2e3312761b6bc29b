package cli

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// outputGrace is how long a signalled command may take to finish its last line.
const outputGrace = time.Second

// The causes with which a signal ends a command's context.
var (
	errInterrupted = errors.New("interrupted")
	ErrTerminated  = errors.New("terminated")
)

// untilSignal ends at the first SIGINT, SIGTERM or SIGHUP. A second SIGINT or SIGTERM ends the
// process, but a terminal that closes may send SIGHUP twice.
func untilSignal() context.Context {
	ctx, cancel := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	if !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(signals, syscall.SIGHUP)
	}
	go func() {
		cause := ErrTerminated
		if <-signals == syscall.SIGINT {
			cause = errInterrupted
		}
		cancel(cause)
		// The default action would not do, since a script's background commands begin with SIGINT ignored.
		for next := range signals {
			if next != syscall.SIGHUP {
				os.Exit(128 + int(next.(syscall.Signal)))
			}
		}
	}()
	return ctx
}

// UnlessSignalled drops the error of a command that runs until it is told to stop, and has been.
func UnlessSignalled(cmd *cobra.Command, err error) error {
	select {
	case <-cmd.Context().Done():
		return nil
	default:
		return err
	}
}

// unlessStuck returns when work does, or a grace after ctx ends. A read or write of a terminal or
// pipe heeds no context, and would outlast Ctrl-C.
func unlessStuck(ctx context.Context, grace time.Duration, work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(grace):
		return context.Cause(ctx)
	}
}
