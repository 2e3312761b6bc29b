//go:build linux

package play

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/lab/node"
)

// Machines meet in a channel of the network under test, one for each stage. All read the same
// messages in the same order, so they agree on when a meeting ended.
const (
	stageReady    = "ready"
	stageJoined   = "joined"
	stageSettled  = "settled"
	stageFinished = "finished"

	// enough ends a meeting to which some never came.
	enough = "enough"
	// newsTime is how long the end of a meeting gets to reach every machine.
	newsTime = time.Second
)

var errAbsentees = errors.New("not all came")

func stageChannel(stage string) string { return "shardline-lab: " + stage }

func (o *observer) post(ctx context.Context, stage, text string) error {
	return node.Persist(ctx, func() error {
		_, err := o.Send(ctx, stageChannel(stage), []byte(text), shardline.WithKey(stage+text))
		return err
	})
}

// announce posts that this machine has reached a stage.
func (o *observer) announce(ctx context.Context, stage string) error {
	ctx, cancel := context.WithTimeout(ctx, o.machine.Patience)
	defer cancel()
	return o.post(ctx, stage, strconv.Itoa(o.machine.Index))
}

// awaitOthers waits until every machine has announced a stage, for as long as more keep doing so.
// It returns when the meeting ended, with errAbsentees too.
func (o *observer) awaitOthers(ctx context.Context, stage string) (ended time.Time, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Another machine may itself be waiting out its patience.
	patience := 2 * o.machine.Patience
	giveUp := time.AfterFunc(patience, func() {
		time.AfterFunc(5*newsTime, cancel)
		_ = o.post(ctx, stage, enough)
	})
	defer giveUp.Stop()
	var subscription *shardline.Subscription
	err = node.Persist(ctx, func() (err error) {
		subscription, err = o.Subscribe(ctx, map[string]shardline.Position{stageChannel(stage): shardline.Start()})
		return err
	})
	if err != nil {
		return ended, err
	}
	defer subscription.Close()
	arrived, machines := roll{}, o.machine.site.Machines()
	for event, err := range subscription.Events(ctx) {
		if err != nil || event.Kind != shardline.EventMessage {
			continue
		}
		if string(event.Message.Payload) == enough {
			o.machine.met = arrived
			return event.Message.Time, fmt.Errorf("%w: %d of %d", errAbsentees, len(arrived), machines)
		}
		if arrived[string(event.Message.Payload)] = true; len(arrived) == machines {
			o.machine.met = arrived
			return event.Message.Time, nil
		}
		giveUp.Reset(arrived.patience(o.machine.met, patience))
	}
	return ended, fmt.Errorf("only %d of %d machines said so", len(arrived), machines)
}

// meet announces a stage, and may wait for the other machines. It goes on without them if it must.
// It returns a time just ahead, the same on all machines, or zero if it could not learn one.
func (m *machine) meet(ctx context.Context, watcher *observer, stage string, wait bool) (next time.Time) {
	if m.site.Machines() == 1 {
		return time.Now().Add(m.stopwatch.Behind)
	}
	err := watcher.announce(ctx, stage)
	if err == nil && wait {
		m.say("%s; waiting for the other machines", stage)
		if next, err = watcher.awaitOthers(ctx, stage); !next.IsZero() {
			next = next.Add(newsTime)
		}
	}
	if err != nil {
		m.say("going on before all are %s: %v", stage, err)
		m.record.Notes = append(m.record.Notes, "went on before all were "+stage+": "+err.Error())
		m.explainStall(ctx)
	}
	return next
}

// joinTogether has the peers of all machines dial in the same instant. Unless the start is fixed,
// it then sets the clock to start after the last has joined.
func (m *machine) joinTogether(ctx context.Context) error {
	watcher, err := m.observe(ctx)
	if err != nil {
		return err
	}
	defer watcher.Close()
	meeting := ctx
	if m.startIsFixed() {
		var cancel context.CancelFunc
		meeting, cancel = context.WithTimeout(ctx, time.Until(m.Start)/2)
		defer cancel()
	}
	if together := m.meet(meeting, watcher, stageReady, true); !together.IsZero() {
		_ = node.Sleep(ctx, time.Until(together)-m.stopwatch.Behind)
	}
	if err := m.joinPeers(ctx, time.Now()); err != nil || m.startIsFixed() {
		return err
	}
	joined := m.meet(ctx, watcher, stageJoined, true)
	if joined.IsZero() {
		return errors.New("the machines could not agree on a start")
	}
	m.startClockAfter(joined)
	return nil
}
