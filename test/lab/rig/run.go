//go:build linux

// Package rig plays a trace on hosts of one machine that fail as real ones do. Each host is a network
// namespace with a link of so many packets a second and a part of a processor, which every packet draws on.
package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/test/lab/trace"
)

// run is one play of a trace.
type run struct {
	schedule
	trace      *trace.Trace
	packetCost time.Duration
	// self is this program. lab plays the trace, and may be a build of another commit.
	self, lab, folder string
	labFlags          []string

	hosts []*host
	load  Load
}

func (r *run) path(name string) string { return filepath.Join(r.folder, name) }

// play leaves the trace, the hosts' logs and records, and their load in the folder.
func (r *run) play(ctx context.Context) (err error) {
	var text bytes.Buffer
	if err := trace.Write(&text, r.trace); err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(r.path("trace.jsonl"), text.Bytes(), 0o644), os.Mkdir(r.path("data"), 0o755)); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	running, ctx := errgroup.WithContext(ctx)
	defer func() {
		stop()
		_ = running.Wait()
		for _, h := range r.hosts {
			err = errors.Join(err, h.quota.remove())
		}
		err = errors.Join(err, os.Remove(r.path("data")))
	}()
	if err := r.startHosts(ctx, running); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- running.Wait() }()
	if err := r.direct(ctx); err != nil {
		return err
	}
	load, err := json.Marshal(r.load)
	return errors.Join(err, <-ended, os.WriteFile(r.path("load.json"), load, 0o644))
}

func (r *run) startHosts(ctx context.Context, running *errgroup.Group) error {
	own, shared, err := inboxes(r.paths.Hosts)
	for _, file := range slices.Concat(own, shared) {
		defer file.Close()
	}
	if err != nil {
		return err
	}
	for index := range r.paths.Hosts {
		quota, err := newQuota()
		if err != nil {
			return err
		}
		h := &host{quota: quota}
		r.hosts = append(r.hosts, h)
		setup := hostSetup{Index: index, Seed: r.trace.Network.Seed, Paths: r.paths, DataDir: r.path("data"), Command: r.labCommand(index)}
		setup.Threads = max(int(math.Ceil(r.usual(index).Cores)), 1)
		// A host with no quota would only take the time from the others.
		if r.usual(index).Cores > 0 || r.isWeak(index) || r.ailmentOf(index).share > 0 {
			setup.PacketCost = r.packetCost
		}
		if err := h.start(ctx, r.self, r.folder, setup, append([]*os.File{own[index]}, shared...)); err != nil {
			return err
		}
		running.Go(h.wait)
		if err := h.limit(r.limits(index, -1, nil)); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) labCommand(index int) []string {
	var addresses []string
	for host := range r.paths.Hosts {
		addresses = append(addresses, address(host).String())
	}
	return append([]string{r.lab, "run", r.path("trace.jsonl"), "--hosts", strings.Join(addresses, ","),
		"--bridge-hosts", strconv.Itoa(r.paths.BridgeHosts), "--index", strconv.Itoa(index), "--secret", "rig",
		"--dir", r.path("data"), "--records", r.path("records"),
		"--peers-per-process", "250", "--patience", "60s", "--warm-up", "8s"}, r.labFlags...)
}

// direct samples the hosts and sets their limits each second, until the limits are lifted or the hosts have ended.
func (r *run) direct(ctx context.Context) error {
	zero, err := r.awaitClock(ctx)
	for second := 0; err == nil && second <= r.seconds+liftedAfter; second++ {
		select {
		case <-time.After(time.Until(zero.Add(time.Duration(second) * time.Second))):
		case <-ctx.Done():
			return nil
		}
		samples := make([]Sample, len(r.hosts))
		for index, h := range r.hosts {
			samples[index] = h.sample()
		}
		r.load = append(r.load, samples)
		for index, h := range r.hosts {
			err = errors.Join(err, h.limit(r.limits(index, second, r.load)))
		}
	}
	return err
}

var clockLine = regexp.MustCompile(`the clock starts in (\S+),`)

// awaitClock reads the trace's start from the first host's log. A fixed start would cut the cold start short.
func (r *run) awaitClock(ctx context.Context) (time.Time, error) {
	for ctx.Err() == nil {
		log, err := os.ReadFile(r.path("host-0.log"))
		if err != nil {
			return time.Time{}, err
		}
		if match := clockLine.FindSubmatch(log); match != nil {
			wait, err := time.ParseDuration(string(match[1]))
			if err != nil {
				return time.Time{}, fmt.Errorf("reading the trace's start: %w", err)
			}
			return time.Now().Add(wait), nil
		}
		time.Sleep(20 * time.Millisecond)
	}
	return time.Now(), nil
}
