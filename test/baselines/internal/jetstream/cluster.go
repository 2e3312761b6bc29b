// Package jetstream runs NATS JetStream as a store with Shardline's durability: three replicas, and an
// fsync on two of them before each ack.
package jetstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"github.com/shardline/shardline/internal/base/ports"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/baselines/internal/store"
	"github.com/shardline/shardline/test/rig/launch"
)

// The limits are raised until no workload meets one.
const configuration = `
server_name: "%d"
listen: %q
max_pending: 1GB
write_deadline: "60s"
cluster { name: baseline, listen: %q, routes: [%s] }
jetstream { store_dir: %q, sync_interval: always, max_buffered_msgs: 1000000, max_buffered_size: 1GB, request_queue_limit: 1000000 }
`

// Options are the choices that make JetStream faster in one workload and slower in another.
type Options struct {
	// Streams is the number of Raft groups over which channels are spread, like Shardline's shards.
	Streams int
	Read    ReadMethod
}

type cluster struct {
	options   Options
	homes     netmap.Map
	servers   []*exec.Cmd
	addresses []string
	reserved  []io.Closer
	// entrances are the addresses that clients may use.
	entrances []string
	attempt   time.Duration
}

// Start runs the nats-server at a path three times, with its data in dir.
func Start(ctx context.Context, server, dir string, options Options) (store.Cluster, error) {
	c := &cluster{options: options, attempt: patientAttempt, homes: netmap.Map{Shards: make([]netmap.Shard, options.Streams)}}
	addresses, err := c.reserve(2 * store.Servers)
	if err != nil {
		c.Close()
		return nil, err
	}
	c.addresses, c.entrances = addresses[:store.Servers], addresses[:store.Servers]
	routes := addresses[store.Servers:]
	for number := range store.Servers {
		data := filepath.Join(dir, strconv.Itoa(number))
		text := fmt.Sprintf(configuration, number, addresses[number], routes[number], `"nats://`+strings.Join(routes, `", "nats://`)+`"`, data)
		command := launch.Command(ctx, server, "--config", data+".conf", "--log", data+".log")
		command.Stderr = os.Stderr
		if err = os.WriteFile(data+".conf", []byte(text), 0o600); err != nil {
			break
		}
		if err = command.Start(); err != nil {
			break
		}
		c.servers = append(c.servers, command)
	}
	for stream := 0; err == nil && stream < options.Streams; stream++ {
		err = persist(ctx, func(ctx context.Context) error { return c.createStream(ctx, stream) })
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// reserve returns addresses that are the cluster's own until it closes.
func (c *cluster) reserve(count int) (addresses []string, err error) {
	for range count {
		address, release, err := ports.Reserve("")
		if err != nil {
			return nil, err
		}
		addresses, c.reserved = append(addresses, address), append(c.reserved, release)
	}
	return addresses, nil
}

// persist repeats a request that fails while servers start or elect a leader.
func persist(ctx context.Context, request func(context.Context) error) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		err := request(attempt)
		if cancel(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func streamName(stream int) string { return "S" + strconv.Itoa(stream) }

func (c *cluster) streamOf(channel string) string { return streamName(int(c.homes.Home(channel))) }

// subject needs a channel name without NATS's special characters, as generated traces have.
func (c *cluster) subject(channel string) string { return c.streamOf(channel) + "." + channel }

func (c *cluster) createStream(ctx context.Context, stream int) error {
	admin, err := c.dial(0)
	if err != nil {
		return err
	}
	defer admin.Close()
	if _, err := admin.api.CreateStream(ctx, jetstream.StreamConfig{
		Name: streamName(stream), Subjects: []string{streamName(stream) + ".>"}, Storage: jetstream.FileStorage,
		Replicas: store.Servers, AllowDirect: true, MaxConsumers: 100_000,
	}); err != nil {
		return err
	}
	created, err := admin.api.Stream(ctx, streamName(stream))
	if err != nil {
		return err
	}
	if created.CachedInfo().Cluster.Leader == "" {
		return errors.New("the stream has no leader yet")
	}
	for _, replica := range created.CachedInfo().Cluster.Replicas {
		if !replica.Current {
			return errors.New("a replica is not current yet")
		}
	}
	return nil
}

func (c *cluster) PIDs() (pids []int) {
	for _, server := range c.servers {
		pids = append(pids, server.Process.Pid)
	}
	return pids
}

// Doom also keeps later clients away from that server, so JetStream never pays for a reconnection.
func (c *cluster) Doom(ctx context.Context, channel string) (int, error) {
	admin, err := c.dial(0)
	if err != nil {
		return 0, err
	}
	defer admin.Close()
	stream, err := admin.api.Stream(ctx, c.streamOf(channel))
	if err != nil {
		return 0, err
	}
	leader, err := strconv.Atoi(stream.CachedInfo().Cluster.Leader)
	c.attempt = failoverAttempt
	c.entrances = []string{c.addresses[(leader+1)%store.Servers], c.addresses[(leader+2)%store.Servers]}
	return c.servers[leader].Process.Pid, err
}

func (c *cluster) Close() {
	for _, server := range c.servers {
		_ = server.Process.Kill()
		_ = server.Wait()
	}
	for _, port := range c.reserved {
		_ = port.Close()
	}
}
