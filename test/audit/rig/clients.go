package rig

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/test/audit/fault"
	"github.com/shardline/shardline/test/audit/load"
	"github.com/shardline/shardline/test/audit/phone"
)

// device is a peer of the Go package, in this process.
type device struct {
	*load.Peer
	faults fault.Node
	// tether is nil unless a cut takes the device's backend away too.
	tether *load.Tethered
}

func (r *rig) startLoad() {
	m := r.netmap()
	r.issueWith(filepath.Join(r.dir, operate.IssuerKeyFile))
	for shard := range uint32(shards) {
		for _, prefix := range []string{"audit/busy", "audit/quiet", "audit/lively", "audit/still"} {
			r.channels = append(r.channels, localnet.ChannelIn(m, shard, prefix))
		}
	}
	var peers, lurkers []*load.Peer
	for _, n := range r.peers {
		peers = append(peers, need(load.HTTP(n.Name, n.API, n.Token)))
	}
	peers[0] = load.Command(peers[0], r.program(), r.peers[0].Dir, !r.refuses)
	for i := range cmp.Or(r.deviceCount, 8) {
		// Each user has two devices, in different shards.
		name, user := fmt.Sprint("device-", i), fmt.Sprint("user-", i/2)
		if r.lapses && i%4 < 2 {
			grant := r.lapse(name, user, false)
			// Their lapses begin at different times.
			r.rest(time.Second)
			r.devices = append(r.devices, r.openWith(name, grant, i))
		} else {
			r.devices = append(r.devices, r.openMember(name, user, i))
		}
		peers = append(peers, r.devices[i].Peer)
	}
	for i := range r.lurkerCount {
		name := fmt.Sprint("lurker-", i)
		r.devices = append(r.devices, r.openMember(name, name, i))
		lurkers = append(lurkers, r.devices[len(r.devices)-1].Peer)
	}
	for i := range r.Phones {
		r.phones = append(r.phones, r.openPhone(i))
		peers = append(peers, r.phones[i].Peer)
	}
	r.load = load.Start(load.Config{
		Name: r.Name, Seed: r.Seed, Channels: r.channels, Peers: peers, Lurkers: lurkers, Lapsing: r.lapsing, Rate: r.Rate, Out: r.out,
		Stranger: r.open("stranger", "stranger", "elsewhere/", 0).Peer, RoundTrip: r.roundTrip,
	})
}

func (r *rig) open(name, user, prefix string, index int) *device {
	return r.openWith(name, r.grants(user, prefix), index)
}

// openMember starts a device that may use the load's channels.
func (r *rig) openMember(name, user string, index int) *device {
	if !r.tethered {
		return r.open(name, user, "audit/", index)
	}
	// Leaves are every third, so each way to fail gets leaves and relays.
	tether := r.backend(user, "audit/").Tethered(r.out, name, load.Outages[index/2%len(load.Outages)])
	d := r.openWith(name, tether.Grant, index)
	d.tether = tether
	return d
}

// openWith starts a peer of the Go package. Every third one is a leaf. With gateways, all use those.
func (r *rig) openWith(name string, grant load.GrantFunc, index int) *device {
	m, d := r.netmap(), &device{}
	options := shardline.Options{
		Network: m.Network.String(), Bridges: []string{r.bridges[0].Address}, Shard: new(index % shards), Dial: d.faults.DialAsPeer,
		Grant: grant,
	}
	if !r.throughGateways(&options) && index%3 != 0 {
		options.Listener = d.faults.Listen(need(net.Listen("tcp", "127.0.0.1:0")))
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	peer := need(shardline.Open(ctx, options))
	d.Peer, r.closers = load.Library(name, peer), append(r.closers, peer)
	return d
}

func (r *rig) backend(user, prefix string) load.Backend {
	return load.Backend{Issuer: *r.issuer.Load(), User: user, Prefix: prefix, Lifetime: load.GrantLifetime}
}

func (r *rig) issueWith(keyFile string) { r.issuer.Store(new(need(keyfile.Read(keyFile)))) }

// grants returns a callback that follows a change of issuer.
func (r *rig) grants(user, prefix string) load.GrantFunc {
	return func(ctx context.Context, identity string) (string, error) {
		return r.backend(user, prefix).Grant(ctx, identity)
	}
}

// lapse returns a callback that withholds grants now and then.
func (r *rig) lapse(name, user string, phone bool) load.GrantFunc {
	backend := r.backend(user, "audit/").Lapsing(r.out, name, phone)
	r.lapsing = append(r.lapsing, backend)
	return backend.Grant
}

// openPhone starts a TypeScript client, whose user also has two devices of the Go package.
func (r *rig) openPhone(index int) *load.Phone {
	name, user := fmt.Sprint("phone-", index), fmt.Sprint("user-", index)
	config := phone.Config{
		Bin: r.Bin, Dir: filepath.Join(r.dir, name), User: user, Network: r.netmap().Network.String(),
		Channels: r.channels[index*len(r.channels)/shards:], Grant: r.grants(user, "audit/"), Bridges: r.webURLs(),
	}
	if r.lapses && index < r.Phones/2 {
		config.Grant = r.lapse(name, user, true)
	}
	p := need(load.OpenPhone(name, user, index, config, r.out))
	r.closers = append(r.closers, p)
	return p
}
