package localnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gofrs/flock"

	"github.com/shardline/shardline/internal/link/lobby"
	"github.com/shardline/shardline/web"
)

// Network is a running local network.
type Network struct {
	// Nodes has the bridges, then the gateways, then the peers.
	Nodes []Node
	// Page is the URL of the chat page.
	Page string
	// Deaths describes each node that ends. None is started again.
	Deaths chan string

	plan      *plan
	held      bool
	lock      *flock.Flock
	page      http.Server
	processes []*Process
}

// Start brings a folder's network up, making it first if need be, and returns once sends can succeed.
func Start(ctx context.Context, options Options) (_ *Network, err error) {
	if options.Dir, err = filepath.Abs(options.Dir); err != nil {
		return nil, err
	}
	n := &Network{held: options.Held, lock: flock.New(filepath.Join(options.Dir, "up.lock"))}
	if n.plan, err = loadPlan(options); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(options.Dir, 0o700); err != nil {
		return nil, err
	}
	if locked, err := n.lock.TryLock(); !locked {
		return nil, errors.Join(fmt.Errorf("%s is in use by another `shardline up`", options.Dir), err)
	}
	if err := n.start(ctx); err != nil {
		n.Stop()
		return nil, err
	}
	return n, nil
}

func (n *Network) start(ctx context.Context) (err error) {
	if err := checkStrays(n.plan); err != nil {
		return err
	}
	if err := os.Remove(n.plan.path(NodesFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var pageAddress string
	if n.Nodes, pageAddress, err = n.plan.layOut(); err != nil {
		return err
	}
	n.Deaths = make(chan string, len(n.Nodes))
	if err := n.servePage(pageAddress); err != nil {
		return err
	}
	bridges, others := n.Nodes[:n.plan.Bridges], n.Nodes[n.plan.Bridges:]
	for _, nodes := range [][]Node{bridges, others} {
		if err := n.launch(nodes); err != nil {
			return err
		}
		if err := n.await(ctx, nodes); err != nil {
			return err
		}
	}
	return writeJSON(n.plan.path(NodesFile), n.Nodes)
}

func (n *Network) servePage(address string) error {
	const pageCallersBytes = 64 << 20
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	config := web.Config{Network: n.plan.network.Map.Network.String(), Grant: n.plan.grant}
	for _, bridge := range n.Nodes[:n.plan.Bridges] {
		config.Bridges, config.Admins = append(config.Bridges, bridge.Web), append(config.Admins, bridge.Admin)
	}
	for _, gateway := range n.Nodes[n.plan.Bridges:][:n.plan.Gateways] {
		config.Gateways, config.Admins = append(config.Gateways, gateway.Web), append(config.Admins, gateway.Admin)
	}
	n.Page, n.page.Handler = "http://"+address, web.Handler(config)
	guarded := lobby.Guard(&n.page, listener, lobby.Limits{Bytes: pageCallersBytes, PerConnection: lobby.ConnectionBytes})
	go func() { _ = n.page.Serve(guarded) }()
	return nil
}

func (n *Network) launch(nodes []Node) error {
	for i, node := range nodes {
		if n.held && node.Role == RoleBridge {
			// The listed argv stays without it, since that is for later starts.
			node.Argv = append(slices.Clip(node.Argv), "--hold")
		}
		process, err := Launch(node.Argv, node.Log)
		if err != nil {
			return fmt.Errorf("starting %s: %w", node.Name, err)
		}
		nodes[i].PID, n.processes = process.PID(), append(n.processes, process)
		go func() {
			<-process.Ended
			n.Deaths <- fmt.Sprintf("%s (pid %d) has died: %s; its log is %s", node.Name, process.PID(), process.Outcome(), node.Log)
		}()
	}
	return nil
}

// Stop ends every node that Start started.
func (n *Network) Stop() {
	var stopping sync.WaitGroup
	for _, process := range n.processes {
		stopping.Go(process.Stop)
	}
	stopping.Wait()
	_ = n.page.Close()
	n.plan.release()
	_ = n.lock.Unlock()
}
