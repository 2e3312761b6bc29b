//go:build linux

package play

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/record"
)

const (
	headsPerRequest = 500
	requestsPerUser = 16
	// requestGap holds a machine to 10,000 heads a second, since all machines ask together.
	requestGap   = 50 * time.Millisecond
	auditsAtOnce = 24
)

// observer is a leaf that a machine runs for itself, only while the clock is not running.
type observer struct {
	*shardline.Peer
	machine *machine
}

func (m *machine) observe(ctx context.Context) (*observer, error) {
	return m.observeAs(ctx, fmt.Sprint("observer-", m.Index))
}

func (m *machine) observeAs(ctx context.Context, user string) (*observer, error) {
	options := node.Options(m.site, user)
	options.NoWait = true
	client, err := shardline.Open(ctx, options)
	return &observer{client, m}, err
}

// heads asks as several users at once if there are many channels, since one user's budget for reads would take long.
func (o *observer) heads(ctx context.Context, channels []string) (map[string]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, o.machine.Patience)
	defer cancel()
	parts := slices.Collect(slices.Chunk(slices.Compact(slices.Sorted(slices.Values(channels))), headsPerRequest))
	answers, asker := make([][]shardline.Head, len(parts)), o
	var requests errgroup.Group
	for i, some := range parts {
		if i > 0 && i%requestsPerUser == 0 {
			var err error
			if asker, err = o.machine.observeAs(ctx, fmt.Sprint("observer-", o.machine.Index, "-", i)); err != nil {
				return nil, err
			}
			defer asker.Close()
		}
		client := asker.Peer
		requests.Go(func() error {
			return node.Persist(ctx, func() (err error) {
				answers[i], err = client.Heads(ctx, some)
				return err
			})
		})
		_ = node.Sleep(ctx, requestGap)
	}
	err, seqs := requests.Wait(), map[string]uint64{}
	for _, head := range slices.Concat(answers...) {
		seqs[head.Channel] = head.Seq
	}
	if err != nil {
		return seqs, fmt.Errorf("asking for heads: %w", err)
	}
	return seqs, nil
}

// auditShare returns the channels whose whole history this machine reads, and those that it reads
// only to look for its own senders' doubtful posts.
func (m *machine) auditShare(doubts []node.Doubt) (whole map[string]bool) {
	whole = map[string]bool{}
	for _, doubt := range doubts {
		whole[doubt.Channel] = false
	}
	for channel := range m.plan.audited {
		whole[channel] = true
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
				return node.Query(ctx, node.Device{Peer: o.Peer}, o.machine.stopwatch, &reads[i], func(message *shardline.Message, key node.Key) {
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
