package shardline_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/testnet"
)

// A recipient learns of a new conversation from its inbox, to which anyone may post and which only it may read.
func Example_directMessages() {
	open, stop := startWithDirectMessages()
	defer stop()
	ctx, ada, bob := context.Background(), open("ada"), open("bob")
	subscription, err := bob.Subscribe(ctx, map[string]shardline.Position{"inbox/bob": shardline.Start()})
	check(err)

	// The notices come first, so that no message is left unannounced. With the key, a repeat adds nothing.
	const conversation = "dm/ada/bob"
	for _, user := range []string{"ada", "bob"} {
		_, err = ada.Send(ctx, "inbox/"+user, []byte(conversation), shardline.WithKey(conversation))
		check(err)
	}
	_, err = ada.Send(ctx, conversation, []byte("Lunch?"))
	check(err)

	for event, err := range subscription.Events(ctx) {
		check(err)
		switch message, named := event.Message, string(event.Message.Payload); {
		case event.Kind != shardline.EventMessage:
		case message.Channel != "inbox/bob":
			fmt.Printf("%s in %s: %s\n", message.User, message.Channel, message.Payload)
			return
		case strings.HasPrefix(named, "dm/") && slices.Contains(strings.Split(named, "/")[1:], message.User):
			if err := subscription.Add(ctx, map[string]shardline.Position{named: shardline.Start()}); err != nil {
				fmt.Println("a false notice:", err)
			}
		}
	}
	// Output: ada in dm/ada/bob: Lunch?
}

// startWithDirectMessages stands in for a network and a backend whose grants all have the same rights.
func startWithDirectMessages() (open func(user string) *shardline.Peer, stop func()) {
	scope := new(exampleScope)
	network := testnet.Start(scope, testnet.Config{Shards: 2, Bridges: 3})
	return func(user string) *shardline.Peer {
		key := identity.Generate()
		grant, err := access.Issue(network.Issuer, user, access.Grant{
			Identity: identity.Of(key),
			Read:     access.Scope{Members: []string{"dm/", "inbox/"}},
			Post:     access.Scope{Members: []string{"dm/"}, Prefixes: []string{"inbox/"}},
		}, time.Now(), time.Hour)
		check(err)
		return network.Peer(scope, func(o *shardline.Options) {
			o.Identity, o.Grant = key, func(context.Context, string) (string, error) { return grant, nil }
		})
	}, scope.end
}
