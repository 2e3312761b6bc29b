package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/site"
)

const (
	grantLifetime = 24 * time.Hour
	// retryPause is the wait after a failure that came without a hint.
	retryPause = 200 * time.Millisecond
	// knownBridges is how many addresses a peer is given to fetch the map from.
	knownBridges = 3
)

// grantedAt gives a peer that returns the grant that it left with, as an app that keeps its grant does.
var grantedAt = time.Now()

// Options returns the options of a leaf with the given name, which is also its user. The lab
// stands in for the app's backend, and grants every channel.
func Options(layout *site.Site, name string) shardline.Options {
	key := layout.Key(name)
	options := shardline.Options{
		Network:  identity.Of(layout.NetworkKey()).String(),
		Identity: key,
		Grant: func(context.Context, string) (string, error) {
			grant := access.Grant{Identity: identity.Of(key), Read: access.Everything(), Post: access.Everything()}
			return access.Issue(layout.IssuerKey(), name, grant, grantedAt, grantLifetime)
		},
	}
	for _, bridge := range knownTo(key, layout.Bridges) {
		options.Bridges = append(options.Bridges, layout.Address(site.BridgeNode(bridge)).String())
	}
	return options
}

// knownTo picks a peer's few of so many servers. For gateways, that stands in for a balancer.
func knownTo(key ed25519.PrivateKey, servers int) (places []int) {
	for i := range min(knownBridges, servers) {
		places = append(places, (int(identity.Of(key).Signer())+i)%servers)
	}
	return places
}

// Hint reports whether an error invites another attempt, and after how long.
func Hint(err error) (wait time.Duration, again bool) {
	if refused, ok := errors.AsType[*shardline.RefusedError](err); ok {
		return refused.RetryAfter, true
	}
	if unknown, ok := errors.AsType[*shardline.UnknownError](err); ok {
		return unknown.RetryAfter, true
	}
	return retryPause, errors.Is(err, shardline.ErrUnavailable)
}

// Persist repeats a request for as long as the network asks for that.
func Persist(ctx context.Context, request func() error) error {
	for {
		err := request()
		wait, again := Hint(err)
		if !again || Sleep(ctx, wait) != nil {
			return err
		}
	}
}

// Query runs the history query that read describes, and fills in the answer. It shows each message
// to see, if that is not nil.
func Query(ctx context.Context, client Device, clock *Stopwatch, read *record.Read, see func(*shardline.Message, Key)) error {
	query := shardline.Query{Channel: read.Channel, Limit: read.Newest, Descending: read.Newest > 0}
	if read.From != record.Always {
		query.Since = clock.Wall(read.From)
	}
	if read.To != record.Never {
		query.Until = clock.Wall(read.To)
	}
	read.Asked, read.Tape = clock.Now(), record.Tape{}
	tape := recorder{tape: &read.Tape}
	end, err := client.history(ctx, query, func(message *shardline.Message) {
		if saved := clock.Of(message.Time); saved < read.From || saved >= read.To {
			read.Garbled++
		}
		key := tape.add(message)
		if see != nil {
			see(message, key)
		}
	})
	if err != nil {
		return err
	}
	read.Answered, read.CutShort = true, end.More && query.Limit == 0
	read.CompleteUntil = max(clock.Of(end.CompleteUntil), record.Always)
	return nil
}
