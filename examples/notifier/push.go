package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline"
)

const (
	// One round takes up to batchUsers, and a message can add maxMentions. So its users fit in one call of Presence.
	maxMentions = 100
	batchUsers  = shardline.MaxPresenceUsers - maxMentions
	idleWait    = 100 * time.Millisecond
	retryWait   = time.Second
)

// push is what the push service gets. It has no text, so the phone fetches the message, and sees any edit or deletion.
type push struct {
	User    string       `json:"user"`
	Channel string       `json:"channel"`
	Message shardline.ID `json:"message"`
}

// pusher works through the queue, and keeps its place there in a file. A crash repeats a round, under the same keys.
type pusher struct {
	peer              *shardline.Peer
	url, queue, place string
}

func (p pusher) run(ctx context.Context) error {
	var done int64
	text, err := os.ReadFile(p.place)
	// A power cut can leave the file empty.
	if len(text) > 0 {
		done, err = strconv.ParseInt(string(text), 10, 64)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for ctx.Err() == nil {
		pushes, length, err := p.read(done)
		if err != nil {
			return err
		}
		if length == 0 {
			time.Sleep(idleWait)
		} else if err := p.pushToAbsent(ctx, pushes); err != nil {
			log.Println("trying again:", err)
			time.Sleep(retryWait)
		} else if err := p.keepPlace(done + length); err != nil {
			return err
		} else {
			done += length
		}
	}
	return ctx.Err()
}

func (p pusher) keepPlace(done int64) error {
	if err := os.WriteFile(p.place+".new", strconv.AppendInt(nil, done, 10), 0o600); err != nil {
		return err
	}
	return os.Rename(p.place+".new", p.place)
}

// read returns the pushes of the queue's next whole lines, and their length.
func (p pusher) read(from int64) (pushes []push, length int64, err error) {
	file, err := os.Open(p.queue)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	for lines := bufio.NewReader(io.NewSectionReader(file, from, 1<<62)); len(pushes) < batchUsers; {
		var next entry
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			break
		} else if err = errors.Join(err, json.Unmarshal(line, &next)); err != nil {
			return nil, 0, err
		}
		for _, user := range next.Notify[:min(len(next.Notify), maxMentions)] {
			pushes = append(pushes, push{user, next.Channel, next.Message})
		}
		length += int64(len(line))
	}
	return pushes, length, nil
}

// pushToAbsent also pushes to a user whose presence is unknown. A needless push is better than a missed one.
func (p pusher) pushToAbsent(ctx context.Context, pushes []push) error {
	pushes = slices.DeleteFunc(pushes, func(one push) bool { return len(one.User) > shardline.MaxNameBytes })
	if len(pushes) == 0 {
		return nil
	}
	var users []string
	for _, one := range pushes {
		users = append(users, one.User)
	}
	found, err := p.peer.Presence(ctx, users)
	for i := 0; err == nil && i < len(found); i++ {
		if !found[i].Online {
			err = p.post(ctx, pushes[i])
		}
	}
	return err
}

func (p pusher) post(ctx context.Context, one push) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	body, _ := json.Marshal(one) // It cannot fail.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", fmt.Sprintf("%v-%x", one.Message, one.User))
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the push service answered %s", answer.Status)
	}
	return nil
}
