//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/lab/phone"
	"github.com/shardline/shardline/test/rig/launch"
)

// The two kinds of client.
const (
	typeScript = iota
	labPhone
	kinds
)

type order string

const (
	start      order = "start"
	count      order = "count"
	disconnect order = "disconnect"
	connect    order = "connect"
	post       order = "post"
	read       order = "read"
)

// crowd is clients of one kind.
type crowd interface {
	// carryOut has every client do so, and returns all their deliveries so far.
	carryOut(order) (deliveries int, err error)
}

// app is app.mjs, running in Node.
type app struct {
	orders  io.Writer
	answers io.Reader
}

func startApp(n *network, dir string) (crowd, error) {
	script := filepath.Join(dir, "app.cjs")
	bundle := launch.Command(n.ctx, "node_modules/.bin/esbuild", "../../test/lab/phone/parity/app.mjs", "--bundle", "--platform=node",
		"--alias:@shardline/client=./src/index.ts", "--alias:ws=ws", "--outfile="+script)
	bundle.Dir = filepath.Join("sdk", "js")
	if output, err := bundle.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("run this from the repository's root, after `npm ci` in sdk/js: %w\n%s", err, output)
	}
	settings, err := json.Marshal(map[string]any{"clients": crowdSize, "network": n.key.String(), "bridges": n.webURLs,
		"channels": channels, "grants": n.grantsURL, "payloadBytes": payloadBytes, "screenful": screenful})
	if err != nil {
		return nil, err
	}
	node := launch.Command(n.ctx, "node", script, string(settings))
	node.Stderr = os.Stderr
	orders, ordersErr := node.StdinPipe()
	answers, answersErr := node.StdoutPipe()
	return app{orders, answers}, errors.Join(ordersErr, answersErr, node.Start())
}

func (a app) carryOut(what order) (deliveries int, err error) {
	if _, err := fmt.Fprintln(a.orders, what); err != nil {
		return 0, err
	}
	_, err = fmt.Fscanln(a.answers, &deliveries)
	return deliveries, err
}

// phones is the crowd of the lab's phones.
type phones struct {
	network    *network
	users      [crowdSize]user
	deliveries atomic.Int64
}

// user is an app on one phone.
type user struct {
	*phone.Phone
	cursors map[string]*shardline.Cursor
	reading sync.WaitGroup
	stop    context.CancelFunc
}

func (p *phones) carryOut(what order) (int, error) {
	var all errgroup.Group
	for i := range p.users {
		all.Go(func() error { return p.carryOutOn(&p.users[i], what) })
	}
	err := all.Wait()
	return int(p.deliveries.Load()), err
}

func (p *phones) carryOutOn(u *user, what order) (err error) {
	switch ctx := p.network.ctx; what {
	case start:
		err = p.start(u)
	case connect:
		p.connect(u)
	case disconnect:
		u.Disconnect()
		u.stop()
		u.reading.Wait()
	case post:
		_, err = u.Send("aside", "first", make([]byte, payloadBytes), nil).Wait(ctx)
	case read:
		_, _, err = u.History(ctx, shardline.Query{Channel: channels[0], Limit: screenful, Descending: true})
	}
	return err
}

func (p *phones) start(u *user) error {
	n, key, dialer := p.network, identity.Generate(), net.Dialer{LocalAddr: &net.TCPAddr{IP: phonesAddress}, KeepAlive: -1}
	grant, err := n.grant(n.ctx, identity.Of(key).String())
	if err != nil {
		return err
	}
	u.Phone = phone.New(phone.Config{Key: key, Network: n.key, Bridges: n.webURLs, Grant: grant, Channels: channels, Seals: phone.NewSeals(),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp4", address)
		}})
	u.cursors = map[string]*shardline.Cursor{}
	for _, channel := range channels {
		u.cursors[channel] = nil
	}
	p.connect(u)
	return nil
}

// connect leaves a subscription's failure to show in the count of deliveries.
func (p *phones) connect(u *user) {
	ctx, stop := context.WithCancel(p.network.ctx)
	u.stop = stop
	u.Connect()
	u.reading.Go(func() {
		subscription, err := u.Subscribe(ctx, u.cursors)
		if err != nil {
			return
		}
		for channel, cursor := range subscription.Starts() {
			u.cursors[channel] = &cursor
		}
		for event, err := range subscription.Events(ctx) {
			if err == nil && event.Kind == shardline.EventMessage {
				u.cursors[event.Channel] = new(event.Message.Cursor())
				p.deliveries.Add(1)
			}
		}
	})
}
