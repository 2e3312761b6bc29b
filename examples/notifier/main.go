// Notifier tails the network, queues a notification for each message that has an @mention, and pushes it if the user is absent.
//
// The queue is a file of JSON Lines, standing in for a table of the app's database. Each line holds the tail's cursor
// too, so a crash at any moment neither loses nor repeats a notification.
//
//	shardline grant notifier --tail --presence --lifetime 2160h --identity "$(shardline key notifier/identity.pem)" > notifier/grant
//	go run ./examples/notifier -dir notifier -network KEY -bridge HOST:PORT -push http://127.0.0.1:7421
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
)

var mention = regexp.MustCompile(`@([\pL\pN_-]+)`)

type entry struct {
	Notify  []string     `json:"notify,omitempty"`
	Channel string       `json:"channel,omitempty"`
	Message shardline.ID `json:"message,omitzero"`
	// Reset withdraws the shard's notifications for later messages. One that is saved again is queued again.
	Reset *boundary `json:"reset,omitempty"`
	// Expired says that retention has taken earlier messages of the shard unread.
	Expired *boundary            `json:"expired,omitempty"`
	Cursor  shardline.TailCursor `json:"cursor"`
}

type boundary struct {
	Shard   int          `json:"shard"`
	Through shardline.ID `json:"through"`
}

func entryFor(event shardline.TailEvent) (next entry, due bool) {
	switch event.Kind {
	case shardline.EventReset:
		return entry{Reset: &boundary{event.Shard, event.Through}}, true
	case shardline.EventExpired:
		return entry{Expired: &boundary{event.Shard, event.Through}}, true
	default:
		next = entry{Channel: event.Message.Channel, Message: event.Message.ID}
		for _, match := range mention.FindAllSubmatch(event.Message.Payload, -1) {
			// A real app first checks that the user may read the channel.
			next.Notify = append(next.Notify, string(match[1]))
		}
		return next, len(next.Notify) > 0
	}
}

// openQueue drops a line that a crash has left half written, and returns the last cursor.
func openQueue(path string) (*os.File, shardline.TailCursor, error) {
	queue, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC, 0o600)
	if err != nil {
		return nil, "", err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, "", err
	}
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	last := entry{Cursor: shardline.TailNow}
	if len(text) > 0 {
		if err := json.Unmarshal(text[bytes.LastIndexByte(text[:len(text)-1], '\n')+1:], &last); err != nil {
			return nil, "", err
		}
	}
	return queue, last.Cursor, queue.Truncate(int64(len(text)))
}

func run(ctx context.Context, options shardline.Options, pushURL string) error {
	peer, err := shardline.Open(ctx, options)
	if err != nil {
		return err
	}
	defer peer.Close()
	path := filepath.Join(options.Dir, "queue.jsonl")
	file, cursor, err := openQueue(path)
	if err != nil {
		return err
	}
	defer file.Close()
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return fillQueue(ctx, peer, cursor, file) })
	if pushURL != "" {
		both.Go(func() error { return pusher{peer, pushURL, path, filepath.Join(options.Dir, "pushed")}.run(ctx) })
	}
	return both.Wait()
}

func fillQueue(ctx context.Context, peer *shardline.Peer, cursor shardline.TailCursor, file *os.File) error {
	tail, err := peer.Tail(ctx, cursor)
	if err != nil {
		return err
	}
	queue := json.NewEncoder(file)
	if err := queue.Encode(entry{Cursor: tail.Cursor()}); err != nil {
		return err
	}
	for event, err := range tail.Events(ctx) {
		if next, due := entryFor(event); due {
			next.Cursor = tail.Cursor()
			err = queue.Encode(next)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func main() {
	dir := flag.String("dir", "notifier", "the folder of its key, grant and queue")
	network := flag.String("network", "", "the network's key")
	bridge := flag.String("bridge", "", "a bridge's address")
	pushURL := flag.String("push", "", "the URL of the push service; without one it only fills the queue")
	flag.Parse()
	log.Fatal(run(context.Background(), shardline.Options{
		Dir: *dir, Network: *network, Bridges: []string{*bridge},
		Grant: func(context.Context, string) (string, error) {
			grant, err := os.ReadFile(filepath.Join(*dir, "grant"))
			return string(bytes.TrimSpace(grant)), err
		},
	}, *pushURL))
}
