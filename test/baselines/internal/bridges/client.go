package bridges

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/baselines/internal/store"
)

type client struct{ peer *shardline.Peer }

func (c client) Save(ctx context.Context, channel, key string, payload []byte) (uint64, error) {
	ack, err := c.peer.Send(ctx, channel, payload, shardline.WithKey(key))
	if refused, ok := errors.AsType[*shardline.RefusedError](err); ok {
		return 0, &store.RetryError{Cause: err, After: refused.RetryAfter, Refused: true}
	}
	if unknown, ok := errors.AsType[*shardline.UnknownError](err); ok {
		return 0, &store.RetryError{Cause: err, After: unknown.RetryAfter}
	}
	return ack.Seq, err
}

func (c client) Fetch(ctx context.Context, readers []*store.Reader) error {
	from, open := map[string]shardline.Position{}, map[string]*store.Reader{}
	for _, reader := range readers {
		from[reader.Channel], open[reader.Channel] = shardline.Last(reader.Left()), reader
		if reader.Whole {
			from[reader.Channel] = shardline.Start()
		}
	}
	subscription, err := c.peer.Subscribe(ctx, from)
	if err != nil {
		return err
	}
	defer subscription.Close()
	behind := len(readers)
	for event, err := range subscription.Events(ctx) {
		switch event.Kind {
		case shardline.EventMessage:
			err = open[event.Channel].Accept(event.Message.Seq, event.Message.Payload)
		case shardline.EventCaughtUp:
			behind--
		case shardline.EventDenied, shardline.EventReset, shardline.EventExpired:
			err = fmt.Errorf("%s was cut short by the event %+v", event.Channel, event)
		}
		if err != nil || behind == 0 {
			return err
		}
	}
	return nil
}

func (c client) Dump(ctx context.Context, readers map[string]*store.Reader) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for channel, reader := range readers {
		group.Go(func() error {
			for message, err := range c.peer.History(ctx, shardline.Query{Channel: channel}).Messages() {
				if err == nil {
					err = reader.Accept(message.Seq, message.Payload)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (c client) Close() { _ = c.peer.Close() }
