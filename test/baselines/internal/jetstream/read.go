package jetstream

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/test/baselines/internal/store"
)

// ReadMethod is a way to read one channel. A client reads all its channels in parallel, and is told
// for free at which stream sequence each begins.
type ReadMethod func(*client, context.Context, *store.Reader) error

// The ways to read.
var (
	PushConsumer ReadMethod = (*client).push
	DirectGet    ReadMethod = (*client).directGet
)

const directBatch = 20_000

func (c *client) Fetch(ctx context.Context, readers []*store.Reader) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, reader := range readers {
		group.Go(func() error { return c.cluster.options.Read(c, ctx, reader) })
	}
	return group.Wait()
}

// push uses the cheapest consumer: unreplicated, in memory, without acks or flow control.
func (c *client) push(ctx context.Context, reader *store.Reader) error {
	return c.receive(ctx, func(inbox string) error {
		config := jetstream.ConsumerConfig{
			FilterSubject: c.cluster.subject(reader.Channel), DeliverSubject: inbox,
			DeliverPolicy: jetstream.DeliverByStartSequencePolicy, OptStartSeq: reader.NextSeq(),
			AckPolicy: jetstream.AckNonePolicy, Replicas: 1, MemoryStorage: true, InactiveThreshold: 5 * time.Minute,
		}
		_, err := c.api.CreatePushConsumer(ctx, c.cluster.streamOf(reader.Channel), config)
		return err
	}, func(message *nats.Msg) (bool, error) {
		metadata, err := message.Metadata()
		if err != nil {
			return false, err
		}
		err = reader.Accept(metadata.Sequence.Stream, message.Data)
		return reader.Left() == 0, err
	})
}

func (c *client) directGet(ctx context.Context, reader *store.Reader) (err error) {
	for err == nil && reader.Left() > 0 {
		err = c.getBatch(ctx, c.cluster.streamOf(reader.Channel), c.cluster.subject(reader.Channel), reader.NextSeq(), min(reader.Left(), directBatch),
			func(_ string, seq uint64, payload []byte) error { return reader.Accept(seq, payload) })
	}
	return err
}

func (c *client) getBatch(ctx context.Context, stream, subject string, from uint64, count int, each func(subject string, seq uint64, payload []byte) error) error {
	request := fmt.Appendf(nil, `{"seq":%d,"next_by_subj":%q,"batch":%d}`, from, subject, count)
	return c.receive(ctx, func(inbox string) error {
		return c.connection.PublishRequest("$JS.API.DIRECT.GET."+stream, inbox, request)
	}, func(message *nats.Msg) (bool, error) {
		if status := message.Header.Get("Status"); status == "204" {
			return true, nil
		} else if status != "" {
			return false, fmt.Errorf("direct get of %s: status %s", subject, status)
		}
		seq, err := strconv.ParseUint(message.Header.Get(jetstream.SequenceHeader), 10, 64)
		if err != nil {
			return false, err
		}
		return false, each(message.Header.Get(jetstream.SubjectHeader), seq, message.Data)
	})
}

// receive opens an inbox, makes a request, and hands on the replies until the last.
func (c *client) receive(ctx context.Context, request func(inbox string) error, each func(*nats.Msg) (last bool, err error)) error {
	inbox, ended, over := nats.NewInbox(), make(chan error, 1), false
	// The mutex keeps a late reply from reaching each after this call has given up.
	var mutex sync.Mutex
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		over = true
	}()
	// A callback's queue is a list, where a synchronous subscription would allocate 65,536 slots.
	subscription, err := c.connection.Subscribe(inbox, func(message *nats.Msg) {
		mutex.Lock()
		defer mutex.Unlock()
		if over {
			return
		}
		if last, err := each(message); last || err != nil {
			over = true
			ended <- err
		}
	})
	if err != nil {
		return err
	}
	defer func() { _ = subscription.Unsubscribe() }()
	if err := subscription.SetPendingLimits(-1, -1); err != nil {
		return err
	}
	if err := request(inbox); err != nil {
		return err
	}
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *client) Dump(ctx context.Context, readers map[string]*store.Reader) error {
	for number := range c.cluster.options.Streams {
		name, next, last := streamName(number), uint64(1), uint64(0)
		err := persist(ctx, func(ctx context.Context) error {
			stream, err := c.api.Stream(ctx, name)
			if err == nil {
				last = stream.CachedInfo().State.LastSeq
			}
			return err
		})
		for err == nil && next <= last {
			// Any replica may answer, even one that lags, so a batch is asked for again.
			var wrong error
			err = persist(ctx, func(ctx context.Context) error {
				return c.getBatch(ctx, name, name+".>", next, directBatch, func(subject string, seq uint64, payload []byte) error {
					next = seq + 1
					if reader := readers[strings.TrimPrefix(subject, name+".")]; reader == nil {
						wrong = fmt.Errorf("%s holds a message that was never acknowledged", subject)
					} else if err := reader.Accept(seq, payload); err != nil {
						wrong = err
					}
					return nil
				})
			})
			if wrong != nil {
				return wrong
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
