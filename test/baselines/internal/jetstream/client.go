package jetstream

import (
	"context"
	"errors"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/shardline/shardline/test/baselines/internal/store"
)

const (
	// A post is repeated soon when a leader is about to fail, and not while it is only queued under load.
	failoverAttempt = 250 * time.Millisecond
	patientAttempt  = 5 * time.Second
	retryPause      = 20 * time.Millisecond
)

type client struct {
	cluster    *cluster
	connection *nats.Conn
	api        jetstream.JetStream
}

func (c *cluster) Connect(_ context.Context, number int) (store.Client, error) {
	opened, err := c.dial(number)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (c *cluster) dial(number int) (*client, error) {
	connection, err := nats.Connect(c.entrances[number%len(c.entrances)], nats.NoReconnect(), nats.Timeout(10*time.Second))
	if err != nil {
		return nil, err
	}
	api, err := jetstream.New(connection)
	return &client{c, connection, api}, err
}

func (c *client) Save(ctx context.Context, channel, key string, payload []byte) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, c.cluster.attempt)
	defer cancel()
	ack, err := c.api.Publish(ctx, c.cluster.subject(channel), payload, jetstream.WithMsgID(key), jetstream.WithRetryAttempts(0))
	if err == nil {
		return ack.Sequence, nil
	}
	if errors.Is(err, nats.ErrConnectionClosed) {
		return 0, err
	}
	return 0, &store.RetryError{Cause: err, After: retryPause}
}

func (c *client) Close() { c.connection.Close() }
