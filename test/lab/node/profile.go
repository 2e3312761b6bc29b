package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/shardline/shardline/test/lab/record"
)

const (
	// profileMS is how much of the run each profile covers, so that calm and storm can be told apart.
	profileMS = 20_000
	// countersInterval is how often a profiled process writes down its counters.
	countersInterval = 5 * time.Second
)

// profileJoin profiles the process until the returned function is called.
func (p *Process) profileJoin() (stop func()) {
	return startProfile(filepath.Join(filepath.Dir(p.Profile), "join-"+filepath.Base(p.Profile)+".prof"))
}

// profileRun profiles what is left of the run.
func (p *Process) profileRun(clock *Stopwatch) {
	for from := max(clock.Now(), 0) / profileMS * profileMS; from < p.DurationMS; from += profileMS {
		time.Sleep(clock.Until(from))
		stop := startProfile(fmt.Sprintf("%s.%03ds.prof", p.Profile, from/1000))
		time.Sleep(clock.Until(min(from+profileMS, p.DurationMS)))
		stop()
	}
	file, err := os.Create(p.Profile + ".heap")
	if err == nil {
		err = errors.Join(pprof.WriteHeapProfile(file), file.Close())
	}
	if err != nil {
		Fatal(err)
	}
}

func startProfile(path string) (stop func()) {
	file, err := os.Create(path)
	if err == nil {
		err = pprof.StartCPUProfile(file)
	}
	if err != nil {
		Fatal(err)
	}
	return func() {
		pprof.StopCPUProfile()
		_ = file.Close()
	}
}

// writeCounters appends a line of the process's counters now and then, while the clock runs.
func (p *Process) writeCounters(clock *Stopwatch) {
	file, err := os.OpenFile(p.Profile+".counters.jsonl", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	for at := max(clock.Now(), 0); err == nil && at <= p.DurationMS; at += countersInterval.Milliseconds() {
		_ = Sleep(context.Background(), clock.Until(at))
		line := record.Counters{"at_ms": clock.Now()}
		line.Add(p.Counters())
		err = json.NewEncoder(file).Encode(line)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		Fatal(err)
	}
}
