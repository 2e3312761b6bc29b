// Package load plays an app's users against a network, and records all that they send and get.
// It reaches the product only as an app can: by the HTTP API, the command line, the Go package and the
// TypeScript client.
package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

// callTime is when a call counts as hung. It is far beyond any promise.
const callTime = 40 * time.Second

// Peer is one device.
type Peer struct {
	Name, User string
	client     client
}

// client is one of the product's interfaces. A method fills in the answer that its argument has room for.
type client interface {
	send(ctx context.Context, post *record.Post, payload []byte, attempt *record.Attempt) error
	history(ctx context.Context, query *record.Query) error
	heads(ctx context.Context, heads *record.Heads) error
	// follow connects once, and returns when that connection ends.
	follow(ctx context.Context, s *subscriber) error
}

// pipeliner is a client that can send without waiting. The posts of one launcher are saved in order.
type pipeliner interface{ pipeline() launcher }

type (
	launcher func(post *record.Post, payload []byte) awaiter
	awaiter  func(ctx context.Context, attempt *record.Attempt) error
)

func (p *Peer) isCommand() bool {
	_, is := p.client.(command)
	return is
}

func (p *Peer) isPhone() bool {
	_, is := p.client.(*Phone)
	return is
}

// problem is an answer other than success.
type problem struct {
	outcome record.Outcome
	hint    time.Duration
	detail  string
}

func (p *problem) Error() string { return fmt.Sprintf("%s: %s", p.outcome, p.detail) }

// call times a request and notes how it ended.
func (p *Peer) call(ctx context.Context, call *record.Call, request func(context.Context) error) {
	bounded, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	call.Peer, call.Began = p.Name, record.Now()
	conclude(ctx, call, request(bounded))
	if call.Outcome != record.OK && ctx.Err() == nil && bounded.Err() != nil {
		call.Outcome = record.Hung
	}
}

func conclude(ctx context.Context, call *record.Call, err error) {
	call.Ended = record.Now()
	answer, answered := errors.AsType[*problem](err)
	switch {
	case err == nil:
		call.Outcome = record.OK
	case ctx.Err() != nil:
		call.Outcome = record.Dropped
	case answered:
		call.Outcome, call.Hint, call.Detail = answer.outcome, answer.hint, answer.detail
	default:
		call.Outcome, call.Detail = record.Broken, err.Error()
	}
}

func seqOf(cursor *shardline.Cursor) *uint64 {
	if cursor == nil {
		return nil
	}
	return &cursor.Seq
}

func cursorOf(id string) (shardline.Cursor, error) {
	parsed, err := shardline.ParseID(id)
	return shardline.CursorAt(parsed), err
}

// pause waits, and reports whether ctx is still live.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
