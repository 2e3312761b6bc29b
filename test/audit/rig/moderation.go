package rig

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/audit/fault"
	"github.com/shardline/shardline/test/audit/load"
	"github.com/shardline/shardline/test/audit/record"
)

const moderatedPrefix = "moderated/"

// moderation deletes posts and tails the network throughout, and revokes a user in each fault.
func moderation(r *rig) {
	faults := []func(b *node){
		func(b *node) { r.down(b, "disk kept", outage, func() {}) },
		func(b *node) { r.freeze(b, outage) },
		func(b *node) { r.down(b, "disk emptied", outage, b.wipe) },
	}
	cuts := kindsOfCut
	if r.gatewayCount > 0 {
		// It is then the outlaw's gateway that fails, which cannot be cut off here.
		faults, cuts = slices.Repeat(faults[:2], 3), nil
	}
	for _, c := range cuts {
		faults = append(faults, func(b *node) { r.cut(b, c, outage) })
	}
	m := r.moderate(len(faults))
	defer m.Finish()
	r.rest(outage / 2)
	for i, harm := range faults {
		// The outlaw's own bridge misses the revocation, and must learn of it when it is back.
		outlaw := m.Outlaws[i].Status()
		revoked := make(chan error)
		go func() {
			time.Sleep(time.Second)
			revoked <- attempt(func() { r.revoke(outlaw.User, []string{"", m.Channels[i%shards], moderatedPrefix}[i%3]) })
		}()
		harm(r.serverNamed(outlaw.Bridge))
		must(<-revoked)
		r.rest(outage / 2)
	}
	r.blackout(func() {})
	r.rest(outage)
}

func (r *rig) moderate(outlaws int) *load.Moderation {
	m := &load.Moderation{Out: r.out}
	for shard := range uint32(shards) {
		m.Channels = append(m.Channels, localnet.ChannelIn(r.netmap(), shard, moderatedPrefix))
		m.Members = append(m.Members, r.openModerated(fmt.Sprint("member-", shard), int(shard), false))
	}
	m.Backends = []*shardline.Peer{r.openModerated("backend-0", 0, true), r.openModerated("backend-1", 1, true)}
	for i := range outlaws {
		m.Outlaws = append(m.Outlaws, r.openModerated(fmt.Sprint("outlaw-", i), i/2, false))
	}
	m.Start(r.Seed)
	return m
}

// revoke takes one channel, none, or moderatedPrefix. That leaves the user nothing, and so is recorded as none.
func (r *rig) revoke(user, channel string) {
	act, args := record.Act{Kind: record.Revoked, User: user, Channel: channel}, []string{"revoke", user}
	if channel == moderatedPrefix {
		act.Channel, args = "", append(args, "--prefix", channel)
	} else if channel != "" {
		args = append(args, "--channel", channel)
	}
	act.Began = record.Now()
	r.operate(args...)
	act.Ended, act.Outcome = record.Now(), record.OK
	r.out.Write(record.Entry{Act: &act})
}

// openModerated starts a relay whose backend gives it one grant, again and again, so that a revocation lasts.
func (r *rig) openModerated(user string, shard int, backend bool) *shardline.Peer {
	issuer, issued := *r.issuer.Load(), time.Now()
	scope := map[string]any{"prefixes": []string{moderatedPrefix}}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	options := shardline.Options{
		Network: r.netmap().Network.String(), Bridges: []string{r.bridges[0].Address}, Shard: new(shard % 2), Dial: new(fault.Node).DialAsPeer,
		Grant: func(_ context.Context, identity string) (string, error) {
			claims := jwt.MapClaims{"sub": user, "identity": identity, "iat": issued.Unix(), "exp": issued.Add(time.Hour).Unix(), "read": scope, "post": scope}
			if backend {
				claims["moderate"], claims["tail"], claims["act_for"] = scope, true, true
			}
			return jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(issuer)
		},
	}
	if backend || !r.throughGateways(&options) {
		options.Listener = need(net.Listen("tcp", "127.0.0.1:0"))
	}
	peer := need(shardline.Open(ctx, options))
	r.closers = append(r.closers, peer)
	return peer
}
