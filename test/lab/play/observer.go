package play

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/trace"
)

const (
	headsPerRequest = 500
	auditsAtOnce    = 8
)

// observer is a leaf that a machine runs for itself, only while the clock is not running.
type observer struct {
	*shardline.Peer
	machine *machine
}

func (m *machine) observe(ctx context.Context) (*observer, error) {
	options := node.Options(m.site, fmt.Sprint("observer-", m.Index))
	options.NoWait = true
	client, err := shardline.Open(ctx, options)
	return &observer{client, m}, err
}

func (o *observer) heads(ctx context.Context, channels []string) (map[string]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, o.machine.Patience)
	defer cancel()
	seqs := map[string]uint64{}
	for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(channels))), headsPerRequest) {
		err := node.Persist(ctx, func() error {
			heads, err := o.Heads(ctx, some)
			for _, head := range heads {
				seqs[head.Channel] = head.Seq
			}
			return err
		})
		if err != nil {
			return seqs, fmt.Errorf("asking for heads: %w", err)
		}
	}
	return seqs, nil
}

func stageChannel(stage string) string { return "shardline-lab: " + stage }

// announce posts that this machine has reached a stage.
func (o *observer) announce(ctx context.Context, stage string) error {
	ctx, cancel := context.WithTimeout(ctx, o.machine.Patience)
	defer cancel()
	return node.Persist(ctx, func() error {
		_, err := o.Send(ctx, stageChannel(stage), []byte(strconv.Itoa(o.machine.Index)), shardline.WithKey(stage))
		return err
	})
}

// awaitOthers waits until every machine has announced a stage, for as long as more keep doing so.
func (o *observer) awaitOthers(ctx context.Context, stage string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Another machine may itself be waiting out its patience.
	patience := 2 * o.machine.Patience
	giveUp := time.AfterFunc(patience, cancel)
	defer giveUp.Stop()
	var subscription *shardline.Subscription
	err := node.Persist(ctx, func() (err error) {
		subscription, err = o.Subscribe(ctx, map[string]shardline.Position{stageChannel(stage): shardline.Start()})
		return err
	})
	if err != nil {
		return err
	}
	defer subscription.Close()
	arrived := map[string]bool{}
	for event, err := range subscription.Events(ctx) {
		if err == nil && event.Kind == shardline.EventMessage {
			if arrived[string(event.Message.Payload)] = true; len(arrived) == o.machine.site.Machines() {
				return nil
			}
			giveUp.Reset(patience)
		}
	}
	return fmt.Errorf("only %d of %d machines said so", len(arrived), o.machine.site.Machines())
}

// auditShare returns the channels whose whole history this machine reads, and those that it reads
// only to look for its own senders' doubtful posts.
func (m *machine) auditShare(doubts []node.Doubt) (whole map[string]bool) {
	whole = map[string]bool{}
	for _, doubt := range doubts {
		whole[doubt.Channel] = false
	}
	claim := func(channel string) {
		if xxhash.Sum64String(channel)%uint64(m.site.Machines()) == uint64(m.Index) {
			whole[channel] = true
		}
	}
	for channel := range m.plan.backlog {
		claim(channel)
	}
	for _, event := range m.plan.Events {
		if event.Op == trace.OpSend {
			claim(event.Channel)
		}
	}
	return whole
}

// audit reads histories after the run: every saved post must still be there, and no refused one.
func (o *observer) audit(ctx context.Context, doubts []node.Doubt) (reads []record.Read, seen []record.Sighting) {
	byPost := map[int]node.Doubt{}
	for _, doubt := range doubts {
		byPost[doubt.Post] = doubt
	}
	whole := o.machine.auditShare(doubts)
	for _, channel := range slices.Sorted(maps.Keys(whole)) {
		read := record.Read{Channel: channel, From: -time.Minute.Milliseconds(), To: record.Never}
		if whole[channel] {
			read.From = record.Always
		}
		reads = append(reads, read)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	giveUp := time.AfterFunc(o.machine.Patience, cancel)
	defer giveUp.Stop()
	sightings := make([][]record.Sighting, len(reads))
	var auditors errgroup.Group
	auditors.SetLimit(auditsAtOnce)
	for i := range reads {
		auditors.Go(func() error {
			return node.Persist(ctx, func() error {
				sightings[i] = nil
				return node.Query(ctx, o.Peer, o.machine.stopwatch, &reads[i], func(message *shardline.Message, key node.Key) {
					giveUp.Reset(o.machine.Patience)
					if doubt, ours := byPost[key.Post]; ours && !key.IsBacklog() {
						sightings[i] = append(sightings[i], o.sighting(doubt, message)...)
					}
				})
			})
		})
	}
	// A read that failed stays unanswered, which the checker counts.
	_ = auditors.Wait()
	return reads, slices.Concat(sightings...)
}

// sighting returns nothing for a message that is just what its sender was told was saved.
func (o *observer) sighting(doubt node.Doubt, message *shardline.Message) []record.Sighting {
	told := doubt.Outcome
	if message.Key != doubt.Key {
		told = record.Refused
	}
	if told == record.Saved && message.Seq == doubt.Seq {
		return nil
	}
	return []record.Sighting{{Channel: message.Channel, Seq: message.Seq, Time: o.machine.stopwatch.Of(message.Time),
		Mark: record.MarkOf(message.ID, message.User, message.Key), Of: told}}
}
