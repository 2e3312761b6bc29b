// Direct-messages has Ada begin a conversation with Bob. He learns of it from his inbox, to which
// anyone may post and which only he may read. `shardline network show` prints what the flags need.
package main

import (
	"context"
	"crypto"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline"
)

// noticePrefix and the recipient name an entry in an inbox.
const noticePrefix = "to/"

const maxNameBytes = 128

func main() {
	network := flag.String("network", "", "the network's public key")
	bridge := flag.String("bridge", "", "a bridge's HOST:PORT")
	issuerFile := flag.String("issuer", ".shardline/issuer.pem", "the key that signs grants")
	flag.Parse()
	pem, err := os.ReadFile(*issuerFile)
	if err != nil {
		log.Fatal(err)
	}
	issuer, err := jwt.ParseEdPrivateKeyFromPEM(pem)
	if err != nil {
		log.Fatal(err)
	}
	options := shardline.Options{Network: *network, Bridges: []string{*bridge}}
	if err := converse(context.Background(), options, issuer, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func converse(ctx context.Context, options shardline.Options, issuer crypto.PrivateKey, out io.Writer) error {
	ada, err := open(ctx, options, issuer, "ada")
	if err != nil {
		return err
	}
	defer ada.Close()
	bob, err := open(ctx, options, issuer, "bob")
	if err != nil {
		return err
	}
	defer bob.Close()

	if err := send(ctx, ada, "ada", "bob", "Lunch?"); err != nil {
		return err
	}
	return printFirstMessage(ctx, bob, "bob", out)
}

// open signs the user's grants itself. In a real app only the backend has the issuer's key.
func open(ctx context.Context, options shardline.Options, issuer crypto.PrivateKey, user string) (*shardline.Peer, error) {
	options.Grant = func(_ context.Context, identity string) (string, error) {
		return jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
			"sub":      user,
			"identity": identity,
			"iat":      time.Now().Unix(),
			"exp":      time.Now().Add(time.Hour).Unix(),
			"read":     map[string][]string{"members": {"dm/", "inbox/"}},
			"post":     map[string][]string{"members": {"dm/"}, "prefixes": {"inbox/"}},
		}).SignedString(issuer)
	}
	return shardline.Open(ctx, options)
}

func conversationOf(one, other string) string {
	return "dm/" + min(one, other) + "/" + max(one, other)
}

func send(ctx context.Context, peer *shardline.Peer, from, to, text string) error {
	// The notices come first, so that no message is left unannounced. As state, they outlast a retention.
	for _, user := range []string{from, to} {
		if err := peer.SetState(ctx, "inbox/"+user, shardline.StateKey{Name: noticePrefix + to}, nil); err != nil {
			return err
		}
	}
	_, err := peer.Send(ctx, conversationOf(from, to), []byte(text))
	return err
}

// conversationsOf reads the user's inbox once. An app would go on with FollowState.
func conversationsOf(ctx context.Context, peer *shardline.Peer, user string) (map[string]shardline.Position, error) {
	inbox, err := peer.State(ctx, shardline.StateQuery{Channel: "inbox/" + user, Prefix: noticePrefix})
	if err != nil {
		return nil, err
	}
	conversations := map[string]shardline.Position{}
	for _, notice := range inbox.Entries {
		// A stranger can give a notice any name, but cannot choose whose entry it is.
		other := notice.User
		if other == user {
			other = strings.TrimPrefix(notice.Name, noticePrefix)
		}
		// One name that is too long would fail the whole subscription.
		if channel := conversationOf(user, other); len(channel) <= maxNameBytes {
			conversations[channel] = shardline.Start()
		}
	}
	return conversations, nil
}

func printFirstMessage(ctx context.Context, peer *shardline.Peer, user string, out io.Writer) error {
	conversations, err := conversationsOf(ctx, peer, user)
	if err != nil {
		return err
	}
	subscription, err := peer.Subscribe(ctx, conversations)
	if err != nil {
		return err
	}
	for event, err := range subscription.Events(ctx) {
		if err != nil {
			return err
		}
		if message := event.Message; event.Kind == shardline.EventMessage && len(message.Payload) > 0 {
			_, err := fmt.Fprintf(out, "%q in %q: %q\n", message.User, message.Channel, message.Payload)
			return err
		}
	}
	return nil
}
