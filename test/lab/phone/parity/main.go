//go:build linux

// Command parity holds the lab's phones against the real TypeScript client. It takes a crowd of each through the same
// phases on one network, counts their frames and packets at the bridges, and fails where the counts differ.
// Run it from the repository's root, after `npm ci` in sdk/js.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	crowdSize    = 24
	payloadBytes = 1024
	screenful    = 50
	// settleTime keeps a post from racing a client, which the quicker kind would win.
	settleTime = 300 * time.Millisecond
	runLimit   = 5 * time.Minute
)

var channels = []string{"club", "hall", "square"}

// phase is one stretch of a phone's life. It lasts for length from when begin is called.
type phase struct {
	name   string
	length time.Duration
	begin  func(*trial) error
}

const catchUpPhase = "a return to 60 messages"

var phases = []phase{
	{"a first start", 7500 * time.Millisecond, func(t *trial) error { return t.tell(start) }},
	{"idle for 20 s", 20 * time.Second, func(*trial) error { return nil }},
	{"receiving 60 messages in 10 s", 10 * time.Second, func(t *trial) error { return t.post(60, 150*time.Millisecond) }},
	{"a post, and a channel's newest", 5 * time.Second, func(t *trial) error { return errors.Join(t.tell(post), t.tell(read)) }},
	{"the primary's link closes", 12500 * time.Millisecond, func(t *trial) error {
		t.tap.hitPrimaries(func(c *tapped) { _ = c.Close() })
		time.Sleep(settleTime)
		return t.post(6, 150*time.Millisecond)
	}},
	{"the primary falls silent", 15 * time.Second, func(t *trial) error {
		err := t.post(1, 150*time.Millisecond)
		t.tap.hitPrimaries(func(c *tapped) { c.silent.Store(true) })
		return errors.Join(err, t.post(6, 150*time.Millisecond))
	}},
	{catchUpPhase, 4 * time.Second, func(t *trial) error {
		err := errors.Join(t.tell(disconnect), t.post(60, 0))
		time.Sleep(settleTime)
		return errors.Join(err, t.tell(connect))
	}},
	{"no dial is answered for 20 s", 20 * time.Second, func(t *trial) error {
		t.tap.unanswered.Store(true)
		return errors.Join(t.tell(disconnect), t.tell(connect))
	}},
}

// trial is the network and the two crowds.
type trial struct {
	*network
	crowds     [kinds]crowd
	deliveries [kinds]int
}

func (t *trial) tell(what order) error {
	var both errgroup.Group
	for kind, told := range t.crowds {
		both.Go(func() (err error) {
			t.deliveries[kind], err = told.carryOut(what)
			return err
		})
	}
	return both.Wait()
}

func main() {
	if err := run(os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "parity:", err)
		os.Exit(1)
	}
}

func run(output io.Writer) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, runLimit)
	defer cancel()
	dir, err := os.MkdirTemp("", "parity-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	t := &trial{network: &network{ctx: ctx}}
	defer t.close()
	if err := t.start(dir); err != nil {
		return err
	}
	t.crowds[labPhone] = &phones{network: t.network}
	if t.crowds[typeScript], err = startApp(t.network, dir); err != nil {
		return err
	}
	differing := 0
	for _, p := range phases {
		over := time.After(p.length)
		if err := p.begin(t); err != nil {
			return fmt.Errorf("%s: %w", p.name, err)
		}
		select {
		case <-over:
		case <-ctx.Done():
			return ctx.Err()
		}
		differing += compare(output, p.name, t.tap.take())
		if err := t.tell(count); err != nil {
			return err
		}
		if want := crowdSize * t.posts; t.deliveries != [kinds]int{want, want} {
			return fmt.Errorf("%s: the crowds have had %v deliveries, and each is owed %d", p.name, t.deliveries, want)
		}
	}
	if differing > 0 {
		return fmt.Errorf("%d counts differ", differing)
	}
	return nil
}

// tolerance is how far two means for a client may differ.
func tolerance(phase, name string, larger float64) float64 {
	switch {
	case name == failoverSeconds:
		return 0.2
	case phase == catchUpPhase && strings.HasPrefix(name, "sent credit"):
		// The real client gives none for a read's last page if the read ends before that page is stored.
		return 1
	case phase == catchUpPhase && name == "segments sent":
		// Most are the kernel's acknowledgments of pages, which vary this much between runs. Those with data are held as usual.
		return 0.3 * larger
	}
	return 0.4 + 0.12*larger
}

// compare prints a phase's counts for the mean client as a Markdown table.
func compare(output io.Writer, title string, tallies [kinds]tally) (differing int) {
	fmt.Fprintf(output, "| %s | TypeScript | the lab's phone | |\n| --- | --- | --- | --- |\n", title)
	either := maps.Clone(tallies[typeScript])
	maps.Copy(either, tallies[labPhone])
	for _, name := range slices.Sorted(maps.Keys(either)) {
		theirs, ours, verdict := tallies[typeScript][name]/crowdSize, tallies[labPhone][name]/crowdSize, ""
		if math.Abs(theirs-ours) > tolerance(title, name, max(theirs, ours)) {
			differing, verdict = differing+1, "differs"
		}
		fmt.Fprintf(output, "| %s | %.2f | %.2f | %s |\n", name, theirs, ours, verdict)
	}
	fmt.Fprintln(output)
	return differing
}
