package main

import (
	"context"
	"encoding/gob"
	"io"
	"net/http/httptest"
	"strings"
	"time"

	"github.com/centrifugal/centrifuge"
)

// door is how a client reaches the server.
type door struct {
	URL         string
	Certificate []byte
}

// serve is told how long to batch, answers with its door, and serves until it is stopped.
func serve(input io.Reader, output io.Writer) error {
	var batch time.Duration
	if err := gob.NewDecoder(input).Decode(&batch); err != nil {
		return err
	}
	node, err := centrifuge.New(centrifuge.Config{ClientChannelLimit: 1_000})
	if err != nil {
		return err
	}
	node.OnConnecting(func(context.Context, centrifuge.ConnectEvent) (centrifuge.ConnectReply, error) {
		// Replies pass the batch, as Shardline's acknowledgments do, or a sender could post only once a tick.
		return centrifuge.ConnectReply{Credentials: &centrifuge.Credentials{}, ReplyWithoutQueue: true,
			WriteDelay: batch, WriteWithTimer: batch > 0, MaxMessagesInFrame: -1}, nil
	})
	node.OnConnect(func(client *centrifuge.Client) {
		client.OnSubscribe(func(_ centrifuge.SubscribeEvent, answer centrifuge.SubscribeCallback) {
			answer(centrifuge.SubscribeReply{Options: centrifuge.SubscribeOptions{EnableRecovery: true}}, nil)
		})
		client.OnPublish(func(_ centrifuge.PublishEvent, answer centrifuge.PublishCallback) {
			answer(centrifuge.PublishReply{Options: centrifuge.PublishOptions{HistorySize: 10_000, HistoryTTL: time.Hour}}, nil)
		})
	})
	if err := node.Run(); err != nil {
		return err
	}
	server := httptest.NewTLSServer(centrifuge.NewWebsocketHandler(node, centrifuge.WebsocketConfig{
		UseWriteBufferPool: true, ReadBufferSize: 512, WriteBufferSize: 16 << 10, MessageSizeLimit: 1 << 20,
	}))
	if err := gob.NewEncoder(output).Encode(door{strings.Replace(server.URL, "https", "wss", 1), server.Certificate().Raw}); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, input)
	return err
}
