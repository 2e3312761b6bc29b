package main

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"math"
	"time"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"

	"github.com/shardline/shardline/test/baselines/internal/player"
)

const (
	nodeCommand = "node"
	// queueLength replaces queues of 32, which drop messages long before the CPU runs out.
	queueLength = 1024
)

type node struct {
	part    part
	host    host.Host
	router  *pubsub.PubSub
	topics  map[string]*pubsub.Topic
	checker *player.Checker
}

// serve answers the player's three questions, then relays until it is stopped.
func serve(ctx context.Context, input io.Reader, output io.Writer) error {
	questions, answers := gob.NewDecoder(input), gob.NewEncoder(output)
	n := node{topics: map[string]*pubsub.Topic{}}
	if err := questions.Decode(&n.part); err != nil {
		return err
	}
	if err := n.open(ctx); err != nil {
		return err
	}
	var targets []string
	if err := errors.Join(answers.Encode(n.address()), questions.Decode(&targets)); err != nil {
		return err
	}
	if err := n.dial(ctx, targets); err != nil {
		return err
	}
	var times player.Schedule
	if err := errors.Join(answers.Encode(true), questions.Decode(&times)); err != nil {
		return err
	}
	record, err := n.part.Play(times, n.checker, func(channel string, payload []byte) error { return n.publish(ctx, channel, payload) })
	if err != nil {
		return err
	}
	if err := answers.Encode(record); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, input)
	return err
}

// open starts a host with only what GossipSub needs: it finds no peer and maps no port by itself.
func (n *node) open(ctx context.Context) (err error) {
	listen := libp2p.NoListenAddrs
	if n.part.Reachable {
		listen = libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0")
	}
	n.host, err = libp2p.New(listen,
		libp2p.Transport(tcp.NewTCPTransport, tcp.DisableReuseport()),
		libp2p.Security(libp2ptls.ID, libp2ptls.New), libp2p.Muxer(yamux.ID, yamux.DefaultTransport),
		libp2p.ResourceManager(&network.NullResourceManager{}), libp2p.ConnectionManager(connmgr.NullConnMgr{}),
		libp2p.DisableRelay(), libp2p.DisableMetrics(), libp2p.DisableIdentifyAddressDiscovery(), libp2p.Ping(false))
	if err != nil {
		return err
	}
	n.checker = player.NewChecker(n.part.Seed, n.part.Expects)
	parameters := pubsub.DefaultGossipSubParams()
	parameters.Dhi = n.part.Settings.MaxDegree
	// For 1 KB payloads, IDONTWANT costs more CPU and bytes than it saves.
	parameters.IDontWantMessageThreshold = math.MaxInt
	n.router, err = pubsub.NewGossipSub(ctx, n.host, pubsub.WithGossipSubParams(parameters),
		pubsub.WithMessageSignaturePolicy(pubsub.StrictSign), pubsub.WithValidateWorkers(1),
		pubsub.WithValidateQueueSize(queueLength), pubsub.WithPeerOutboundQueueSize(queueLength),
		pubsub.WithAppSpecificRpcInspector(func(_ peer.ID, rpc *pubsub.RPC) error {
			n.checker.Copies.Add(int64(len(rpc.Publish)))
			return nil
		}))
	for _, name := range n.part.Topics {
		if err == nil {
			err = n.subscribe(ctx, name)
		}
	}
	return err
}

func (n *node) address() string {
	if !n.part.Reachable {
		return ""
	}
	return n.host.Addrs()[0].String() + "/p2p/" + n.host.ID().String()
}

func (n *node) dial(ctx context.Context, targets []string) error {
	for _, target := range targets {
		other, err := peer.AddrInfoFromString(target)
		if err != nil {
			return err
		}
		if err := n.host.Connect(ctx, *other); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) topic(name string) (topic *pubsub.Topic, err error) {
	if n.topics[name] == nil {
		n.topics[name], err = n.router.Join(name)
	}
	return n.topics[name], err
}

func (n *node) subscribe(ctx context.Context, name string) error {
	topic, err := n.topic(name)
	if err != nil {
		return err
	}
	subscription, err := topic.Subscribe(pubsub.WithBufferSize(queueLength))
	if err != nil {
		return err
	}
	go func() {
		for message, err := subscription.Next(ctx); err == nil; message, err = subscription.Next(ctx) {
			n.checker.Receive(message.Data, time.Now())
		}
	}()
	return nil
}

func (n *node) publish(ctx context.Context, channel string, payload []byte) error {
	topic, err := n.topic(n.part.topicOf(channel))
	if err != nil {
		return err
	}
	return topic.Publish(ctx, payload)
}
