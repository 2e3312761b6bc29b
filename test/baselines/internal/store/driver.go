package store

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/rig/launch"
)

const (
	// A bulk load keeps inFlight saves open, over bulkClients connections.
	inFlight    = 4096
	bulkClients = 16
)

type driver struct {
	cluster  Cluster
	seed     int64
	ledger   ledger
	refusals atomic.Int64
}

func newDriver(cluster Cluster, script *trace.Trace) *driver {
	return &driver{cluster: cluster, seed: script.Network.Seed, ledger: ledger{channels: map[string][]entry{}}}
}

type clients []Client

func (c clients) close() {
	for _, client := range c {
		if client != nil {
			client.Close()
		}
	}
}

func (d *driver) connect(ctx context.Context, count int) (clients, error) {
	opened := make(clients, count)
	var group errgroup.Group
	group.SetLimit(32)
	for number := range opened {
		group.Go(func() (err error) {
			opened[number], err = d.cluster.Connect(ctx, number)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		opened.close()
		return nil, err
	}
	return opened, nil
}

// save repeats a post until it is acknowledged.
func (d *driver) save(ctx context.Context, client Client, index int, channel string, size int) error {
	payload := trace.Payload(d.seed, uint64(index), size)
	for {
		seq, err := client.Save(ctx, channel, strconv.Itoa(index), payload)
		retry, again := errors.AsType[*RetryError](err)
		if !again {
			if err == nil {
				d.ledger.note(channel, seq, payload)
			}
			return err
		}
		if retry.Refused {
			d.refusals.Add(1)
		}
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(retry.After):
		}
	}
}

// load saves posts as fast as the store takes them, until next has no more, and returns the rate.
func (d *driver) load(ctx context.Context, next func(index int) (channel string, size int, more bool)) (perSecond float64, err error) {
	senders, err := d.connect(ctx, bulkClients)
	if err != nil {
		return 0, err
	}
	defer senders.close()
	var taken, saved atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for worker := range inFlight {
		group.Go(func() error {
			for {
				index := int(taken.Add(1) - 1)
				channel, size, more := next(index)
				if !more {
					return nil
				}
				if err := d.save(ctx, senders[worker%len(senders)], index, channel, size); err != nil {
					return err
				}
				saved.Add(1)
			}
		})
	}
	err = group.Wait()
	return float64(saved.Load()) / time.Since(start).Seconds(), err
}

// audit reads everything back and compares it with the ledger.
func (d *driver) audit(ctx context.Context) error {
	client, err := d.cluster.Connect(ctx, 0)
	if err != nil {
		return err
	}
	defer client.Close()
	readers := map[string]*Reader{}
	for channel := range d.ledger.channels {
		readers[channel] = d.ledger.reader(channel, math.MaxInt)
	}
	if err := client.Dump(ctx, readers); err != nil {
		return err
	}
	return checkDone(slices.Collect(maps.Values(readers)))
}

// serverCPU returns what the servers have used so far. One that has died counts for nothing.
func (d *driver) serverCPU() (total time.Duration) {
	for _, pid := range d.cluster.PIDs() {
		used, _ := launch.CPU(pid)
		total += used
	}
	return total
}
