package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/rig/launch"
)

// runLimit ends a run in which a system hangs.
const runLimit = 5 * time.Minute

// bench holds the settings and programs that all rows share.
type bench struct {
	only    string
	repeats int
	scale   float64
	isolate bool
	dir     string
	log     io.Writer
}

// build compiles Shardline in its own module, so that it runs with the versions that it ships with.
func (b *bench) build(ctx context.Context) error {
	for _, args := range [][]string{
		{"build", "-C", "../..", "-o", b.dir, "./cmd/shardline", "./cmd/shardline-lab", "./cmd/shardline-lab-peer"},
		{"build", "-o", b.dir, "./gossipsub", "./centrifuge", "github.com/nats-io/nats-server/v2"},
	} {
		if output, err := launch.Command(ctx, "go", args...).CombinedOutput(); err != nil {
			return fmt.Errorf("building, which must be done from test/baselines: %w\n%s", err, output)
		}
	}
	return nil
}

func (b *bench) program(name string) string { return filepath.Join(b.dir, name) }

// generate makes a fault-free trace at the bench's scale.
func (b *bench) generate(spec trace.Spec) (*trace.Trace, error) {
	spec.Peers = max(int(b.scale*float64(spec.Peers)), min(spec.Peers, 12))
	spec.Duration = max(time.Duration(b.scale*float64(spec.Duration)).Round(time.Second), 4*time.Second)
	spec.NoChurn = true
	script, err := trace.Generate(spec)
	if err != nil {
		return nil, err
	}
	for i := range script.Backlog {
		script.Backlog[i].Messages = max(int(b.scale*float64(script.Backlog[i].Messages)), 1)
	}
	return script, nil
}
