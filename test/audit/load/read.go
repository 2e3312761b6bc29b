package load

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

const (
	historians = 4
	// farRoundTrip adds one closing reader. With one alone, round trips this long would use up all of settleTime.
	farRoundTrip = 300 * time.Millisecond
)

func (l *Load) ask(ctx context.Context, peer *Peer, query *record.Query) {
	peer.call(ctx, &query.Call, func(ctx context.Context) error { return peer.client.history(ctx, query) })
	l.Out.Write(record.Entry{Query: query})
}

// study reads history and heads through any peer, mostly the moment after an ack.
func (l *Load) study(random *rand.Rand) {
	for pause(l.talking, about(random, 80*time.Millisecond)) {
		peer, channel := pick(random, l.Peers), pick(random, l.Channels)
		query := l.someQuery(random, channel)
		select {
		case channel = <-l.fresh:
		case <-time.After(50 * time.Millisecond):
		}
		switch random.IntN(4) {
		case 0:
			heads := &record.Heads{Channels: []string{channel}}
			if query.Channel != channel {
				heads.Channels = append(heads.Channels, query.Channel)
			}
			peer.call(l.settling, &heads.Call, func(ctx context.Context) error { return peer.client.heads(ctx, heads) })
			l.Out.Write(record.Entry{Heads: heads})
		case 1:
			l.ask(l.settling, peer, &record.Query{Channel: channel, Limit: 1 + random.IntN(20), Descending: true})
		default:
			l.ask(l.settling, peer, query)
		}
	}
}

// someQuery picks bounds on, and just beside, messages of any age. Few ranges are long.
func (l *Load) someQuery(random *rand.Rand, channel string) *record.Query {
	query := &record.Query{Channel: channel, Descending: random.IntN(2) == 0}
	from, to := l.someRange(random, pick(random, []string{channel, channel, pick(random, l.Channels)}))
	if from == "" {
		return query
	}
	near := func(id string) record.Time {
		parsed, _ := shardline.ParseID(id)
		return record.TimeOf(parsed.Time()).Add(pick(random, []time.Duration{0, 0, -1, 1, time.Millisecond}))
	}
	lower, upper := random.IntN(5), random.IntN(5)
	switch lower {
	case 0, 1:
		query.After = from
	case 2, 3:
		query.Since = near(from)
	}
	switch upper {
	case 0, 1:
		query.Before = to
	case 2:
		query.Until = near(to)
	case 3:
		query.Until, query.Descending = record.Now(), true
	}
	if lower == 4 || upper >= 3 || random.IntN(3) == 0 {
		query.Limit = 1 + random.IntN(60)
	}
	return query
}

// someRange returns two IDs that were acknowledged close together, or none.
func (l *Load) someRange(random *rand.Rand, channel string) (from, to string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ids := l.acked[channel]
	if len(ids) == 0 {
		return "", ""
	}
	first := pick(random, []int{random.IntN(len(ids)), max(len(ids)-1-random.IntN(30), 0)})
	return ids[first], ids[min(first+random.IntN(100), len(ids)-1)]
}

// readAll reads each channel whole through two peers, and returns the place after each one's head.
func (l *Load) readAll() map[string]shardline.Cursor {
	ctx, cancel := context.WithTimeout(context.Background(), settleTime)
	defer cancel()
	heads := map[string]shardline.Cursor{}
	// A channel may have its only acks on other machines.
	channels := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(l.Channels), maps.Keys(l.acked)))))
	// A phone reads only by the page.
	peers := slices.DeleteFunc(slices.Clone(l.Peers), (*Peer).isPhone)
	var readers errgroup.Group
	readers.SetLimit(1 + int(l.RoundTrip/farRoundTrip))
	for i, channel := range channels {
		readers.Go(func() error {
			if head, found := l.readTwice(ctx, channel, peers, i); found {
				l.mu.Lock()
				defer l.mu.Unlock()
				heads[channel] = head
			}
			return nil
		})
	}
	_ = readers.Wait()
	return heads
}

func (l *Load) readTwice(ctx context.Context, channel string, peers []*Peer, turn int) (head shardline.Cursor, found bool) {
	for whole := 0; whole < 2 && ctx.Err() == nil; turn++ {
		query := &record.Query{Channel: channel}
		if l.ask(ctx, peers[turn%len(peers)], query); query.Outcome != record.OK {
			pause(ctx, waitAfter(query.Call))
			continue
		}
		if whole++; whole == 1 && len(query.Messages) > 0 {
			head, _ = cursorOf(query.Messages[len(query.Messages)-1].ID)
			found = true
		}
	}
	return head, found
}
