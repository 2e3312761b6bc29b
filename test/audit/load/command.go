package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

// command is the command line. It has no command for heads, so those go to the same peer's API.
type command struct {
	client
	program, dir string
	sends        bool
}

// Command returns an HTTP peer as the command line reaches it, by its folder. Unless sends is set, posts go to the API.
func Command(peer *Peer, program, dir string, sends bool) *Peer {
	return &Peer{Name: peer.Name, User: peer.User, client: command{peer.client, program, dir, sends}}
}

func (c command) prepare(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, c.program, append(args, "--json", "--peer", c.dir)...)
}

func (c command) send(ctx context.Context, post *record.Post, payload []byte, attempt *record.Attempt) error {
	if !c.sends {
		return c.client.send(ctx, post, payload, attempt)
	}
	cmd := c.prepare(ctx, "send", post.Channel, "--key", post.Key, "--timeout", "12s")
	cmd.Stdin = bytes.NewReader(payload)
	text, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		// Only its text would tell the failures apart, so each counts as the weakest.
		return &problem{record.Unknown, 100 * time.Millisecond, string(exit.Stderr)}
	} else if err != nil {
		return err
	}
	return json.Unmarshal(text, attempt)
}

func (c command) history(ctx context.Context, query *record.Query) error {
	args := []string{"history", query.Channel}
	for name, values := range bounds(query) {
		args = append(args, "--"+name, values[0])
	}
	// The command tells of the end by its exit code, and by notes on standard error.
	var notes strings.Builder
	cmd := c.prepare(ctx, args...)
	cmd.Stderr = &notes
	text, err := cmd.Output()
	_ = readHistory(bytes.NewReader(text), query)
	if err != nil {
		return fmt.Errorf("%w: %s", err, &notes)
	}
	for note := range strings.Lines(notes.String()) {
		_, _ = fmt.Sscanf(note, "retention has removed the messages up to #%d", &query.ExpiredThrough)
		var seq uint64
		if _, err := fmt.Sscanf(note, "the channel was reset to #%d", &seq); err == nil {
			query.ResetTo = &seq
		}
	}
	query.More = strings.Contains(notes.String(), "more messages than --limit")
	return nil
}

// follow runs tail from the start. It resumes by itself, so a second run would show as repeats.
func (c command) follow(ctx context.Context, s *subscriber) error {
	cmd := c.prepare(ctx, append([]string{"tail", "--after", "start"}, s.Channels...)...)
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		return err
	}
	s.take(record.EventReady, line{Cursors: map[string]shardline.Cursor{}}, record.Message{})
	lines := bufio.NewScanner(out)
	lines.Buffer(nil, maxLine)
	for lines.Scan() {
		kind, data := parseTail(lines.Text())
		s.take(kind, data, data.message())
	}
	return errors.Join(errCutShort, cmd.Wait())
}

func parseTail(text string) (kind string, data line) {
	if json.Unmarshal([]byte(text), &data) == nil {
		return record.EventMessage, data
	}
	if _, err := fmt.Sscanf(text, "%s was reset: the messages after #%d", &data.Channel, &data.Cursor.Seq); err == nil {
		return record.EventReset, data
	}
	if _, err := fmt.Sscanf(text, "retention has removed %s up to #%d", &data.Channel, &data.Cursor.Seq); err == nil {
		return record.EventExpired, data
	}
	if state, found := strings.CutPrefix(text, "the peer is "); found {
		return record.EventStatus, line{State: state}
	}
	return "note", line{State: text}
}
