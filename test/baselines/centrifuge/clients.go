package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/gob"
	"errors"
	"io"
	"time"

	client "github.com/centrifugal/centrifuge-go"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/test/baselines/internal/player"
)

const (
	joinLimit = time.Minute
	// joinGap keeps the garbage of a rush of handshakes out of the server's memory, as for Shardline.
	joinGap  = 8 * time.Millisecond
	joinPoll = 10 * time.Millisecond
)

// cast is the clients of one process.
type cast struct {
	Door  door
	Parts []player.Part
}

// runClients is told its cast, and answers once all have subscribed. It answers the schedule with their records.
func runClients(input io.Reader, output io.Writer) error {
	questions, answers := gob.NewDecoder(input), gob.NewEncoder(output)
	var own cast
	if err := questions.Decode(&own); err != nil {
		return err
	}
	certificate, err := x509.ParseCertificate(own.Door.Certificate)
	if err != nil {
		return err
	}
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AddCert(certificate)
	clients, checkers := make([]*client.Client, len(own.Parts)), make([]*player.Checker, len(own.Parts))
	if err := each(own.Parts, func(i int, part *player.Part) error {
		time.Sleep(time.Duration(i) * joinGap)
		clients[i] = client.NewProtobufClient(own.Door.URL, client.Config{TLSConfig: trust, HandshakeTimeout: joinLimit})
		checkers[i] = player.NewChecker(part.Seed, part.Expects)
		return join(clients[i], part.Channels, checkers[i])
	}); err != nil {
		return err
	}
	var times player.Schedule
	if err := errors.Join(answers.Encode(true), questions.Decode(&times)); err != nil {
		return err
	}
	records := make([]player.Record, len(own.Parts))
	if err := each(own.Parts, func(i int, part *player.Part) (err error) {
		records[i], err = part.Play(times, checkers[i], func(channel string, payload []byte) error {
			_, err := clients[i].Publish(context.Background(), channel, payload)
			return err
		})
		return err
	}); err != nil {
		return err
	}
	return answers.Encode(records)
}

func each(parts []player.Part, act func(int, *player.Part) error) error {
	var group errgroup.Group
	for i := range parts {
		group.Go(func() error { return act(i, &parts[i]) })
	}
	return group.Wait()
}

func join(c *client.Client, channels []string, checker *player.Checker) error {
	for _, channel := range channels {
		subscription, err := c.NewSubscription(channel, client.SubscriptionConfig{Recoverable: true})
		if err != nil {
			return err
		}
		subscription.OnPublication(func(event client.PublicationEvent) { checker.Receive(event.Data, time.Now()) })
		if err := subscription.Subscribe(); err != nil {
			return err
		}
	}
	if err := c.Connect(); err != nil {
		return err
	}
	deadline := time.Now().Add(joinLimit)
	for _, subscription := range c.Subscriptions() {
		for ; subscription.State() != client.SubStateSubscribed; time.Sleep(joinPoll) {
			if time.Now().After(deadline) {
				return errors.New("a client could not subscribe")
			}
		}
	}
	return nil
}
