package bridge

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
)

// Order is what a running `network force` tells the seats of its shards.
type Order struct {
	// Processes has each seat's Status.Process by its bridge's name, so the order is void once that has restarted.
	Processes map[string]string `json:"processes"`
	// Forced is as in netmap.Shard.
	Forced uint64                   `json:"forced"`
	Shards map[uint32]replica.Order `json:"shards"`
}

type orderClaims struct {
	jwt.RegisteredClaims
	Order Order `json:"order"`
}

// Sign needs the network's key, since a backend that can issue an operator's grant must not be able to force.
func (o Order) Sign(network ed25519.PrivateKey) (string, error) {
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, orderClaims{Order: o}).SignedString(network)
}

func parseOrder(signed string, network identity.Key) (Order, error) {
	if !network.SignedToken(signed) {
		return Order{}, errors.New("the network's key has not signed the order")
	}
	var claims orderClaims
	_, _, err := jwt.NewParser().ParseUnverified(signed, &claims)
	return claims.Order, err
}

// orders are those in effect. Each ends with the link that brought it.
type orders struct {
	mu      sync.Mutex
	byShard map[uint32]linkedOrder
}

type linkedOrder struct {
	replica.Order
	link *link.Link
}

func (o *orders) of(shard uint32) replica.Order {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.byShard[shard].Order
}

// hadOne reports whether a shard has been forced since the bridge started.
func (o *orders) hadOne(shard uint32) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, had := o.byShard[shard]
	return had
}

func (o *orders) put(l *link.Link, shards map[uint32]replica.Order) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for shard, order := range shards {
		o.byShard[shard] = linkedOrder{order, l}
	}
}

func (o *orders) endWith(l *link.Link) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for shard, order := range o.byShard {
		if order.link == l {
			o.byShard[shard] = linkedOrder{}
		}
	}
}

// takeOrder puts an order into effect, if it is for this process and for the forces in this bridge's map.
func (b *Bridge) takeOrder(l *link.Link, signed string) error {
	order, err := parseOrder(signed, b.network)
	if err != nil {
		return err
	}
	if order.Processes[b.name] != b.process {
		return errors.New("it has restarted since the order was given")
	}
	if lost := b.maps.lostMap(); lost != "" {
		return errors.New(lost)
	}
	b.server.Maps.Adopting.Lock()
	defer b.server.Maps.Adopting.Unlock()
	m := b.server.Maps.Current()
	for shard := range order.Shards {
		if int(shard) >= len(m.Shards) || m.Shards[shard].Forced != order.Forced {
			return fmt.Errorf("its map has another force of shard %d", shard)
		}
	}
	b.orders.put(l, order.Shards)
	// The command has just asked every bridge that it can reach for its map.
	b.maps.caughtUp.Store(true)
	b.host.SetMap(b.maps.forSeats(m))
	return nil
}
