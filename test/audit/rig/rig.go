// Package rig runs a network of real processes on loopback, puts it under load, does it harm by a
// seeded schedule, and notes in the record what it did.
package rig

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/ports"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/audit/check"
	"github.com/shardline/shardline/test/audit/fault"
	"github.com/shardline/shardline/test/audit/load"
	"github.com/shardline/shardline/test/audit/record"
	"github.com/shardline/shardline/test/rig/launch"
)

const (
	shards = 4
	// patience bounds every wait for the product.
	patience = time.Minute
)

// Options are what every scenario of a run shares.
type Options struct {
	// Bin is a folder that Build has filled.
	Bin  string
	Seed uint64
	// Rate is posts a second.
	Rate float64
}

// Build compiles the product and the audit into a folder.
func Build(bin string) error {
	return launch.Build(context.Background(), bin, launch.Program, "github.com/shardline/shardline/test/audit")
}

type rig struct {
	Options
	Scenario
	dir            string
	random         *rand.Rand
	out            *record.Writer
	bridges, peers []*node
	gateways       []*node
	devices        []*device
	phones         []*load.Phone
	issuer         atomic.Pointer[ed25519.PrivateKey]
	// lapsing are the backends that withhold grants.
	lapsing  []*load.Lapsing
	channels []string
	load     *load.Load
	closers  []io.Closer
}

// abort carries a failure out of a scenario, which would otherwise be half error handling.
type abort struct{ error }

func must(err error) {
	if err != nil {
		panic(abort{err})
	}
}

func need[T any](value T, err error) T {
	must(err)
	return value
}

func attempt(step func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			failure, ours := cause.(abort)
			if !ours {
				panic(cause)
			}
			err = failure.error
		}
	}()
	step()
	return nil
}

// Run plays a scenario in a new folder, and checks its record. An error is a failure too: the
// network did not do what the scenario needed of it.
func (s Scenario) Run(dir string, options Options) (*check.Report, error) {
	out, err := record.Create(dir, s.Name)
	if err != nil {
		return nil, err
	}
	r := &rig{Options: options, Scenario: s, dir: filepath.Join(dir, "network"), out: out, random: rand.New(rand.NewPCG(options.Seed, 1))}
	failure := attempt(func() {
		r.startNodes()
		r.startLoad()
		r.load.Touch()
		time.Sleep(2 * time.Second)
		s.play(r)
		time.Sleep(2 * time.Second)
	})
	if r.load != nil {
		r.load.Finish()
	}
	failure = errors.Join(failure, r.close())
	recorded, err := record.Read(dir)
	return check.Check(recorded, 0), errors.Join(failure, err)
}

func (r *rig) close() (err error) {
	for _, n := range slices.Concat(r.peers, r.gateways, r.bridges) {
		err = errors.Join(err, attempt(n.kill))
	}
	for _, closer := range r.closers {
		err = errors.Join(err, closer.Close())
	}
	return errors.Join(err, r.out.Close())
}

func (r *rig) program() string { return filepath.Join(r.Bin, "shardline") }

// startNodes has `up` lay the network out, then runs each node itself, to see how each one ends.
func (r *rig) startNodes() {
	must(os.MkdirAll(r.dir, 0o700))
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	up, listed, err := launch.Up(ctx, r.program(), r.dir, launch.Size{Shards: shards, Bridges: cmp.Or(r.bridgeCount, 4), Peers: cmp.Or(r.peerCount, 8), Gateways: r.gatewayCount})
	must(err)
	up.Stop()
	for _, entry := range listed {
		n := &node{Node: entry}
		for _, address := range []string{n.Address, strings.TrimPrefix(cmp.Or(n.Admin, n.API), "http://")} {
			r.reserve(address)
		}
		if n.Web != "" {
			r.reserve(strings.TrimPrefix(n.Web, "ws://"))
		}
		switch n.Role {
		case localnet.RolePeer:
			r.peers = append(r.peers, n)
		case localnet.RoleGateway:
			r.gateways = append(r.gateways, n)
		default:
			r.bridges = append(r.bridges, r.equip(n))
		}
		n.launch()
	}
	awaitReady(slices.Concat(r.bridges, r.gateways, r.peers)...)
}

// equip has a bridge run under conditions, if the scenario needs that.
func (r *rig) equip(n *node) *node {
	if r.conditions {
		n.Argv[0], n.conditions = filepath.Join(r.Bin, "audit"), &fault.Conditions{RoundTrip: r.roundTrip}
	}
	return n
}

func (r *rig) reserve(preferred string) string {
	address, release, err := ports.Reserve(preferred)
	must(err)
	r.closers = append(r.closers, release)
	return address
}

func (r *rig) netmap() *netmap.Map { return need(operate.Open(r.dir)).Map }
