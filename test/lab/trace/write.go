package trace

import (
	"bufio"
	"io"
	"iter"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Write writes a trace as plain JSON Lines.
func Write(sink io.Writer, trace *Trace) error {
	buffered := bufio.NewWriterSize(sink, 64<<10)
	encoder := jsontext.NewEncoder(buffered)
	for l := range trace.lines() {
		if err := json.MarshalEncode(encoder, &l); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

func (t *Trace) lines() iter.Seq[line] {
	return func(yield func(line) bool) {
		more := yield(t.Network.line())
		for i := 0; more && i < len(t.Peers); i++ {
			more = yield(t.Peers[i].line(i))
		}
		for i := 0; more && i < len(t.Backlog); i++ {
			backlog := &t.Backlog[i]
			more = yield(line{Op: opBacklog, Channel: &backlog.Channel, Messages: &backlog.Messages, Bytes: &backlog.Bytes})
		}
		for i := 0; more && i < len(t.Audiences); i++ {
			more = yield(line{Op: opAudience, Channel: &t.Audiences[i].Channel, Members: &t.Audiences[i].Members})
		}
		for i := 0; more && i < len(t.Events); i++ {
			more = yield(t.Events[i].line())
		}
	}
}

func (n Network) line() line {
	return line{
		Op: opNetwork, Name: &n.Name, Seed: &n.Seed, Shards: &n.Shards, DurationMS: &n.DurationMS, Share: n.Share.field(),
		Peers: jsontext.Value(strconv.Itoa(n.Peers)), Bridges: jsontext.Value(strconv.Itoa(n.Bridges)),
		MarkersMS: unlessZero(n.MarkersMS), Typing: unlessZero(n.Typing),
	}
}

func (p *Peer) line(number int) line {
	l := line{Op: opPeer, Peer: &number, Channels: append([]string{}, p.Channels...), Offline: unlessZero(p.Offline)}
	l.Phone, l.StandIn = unlessZero(p.Phone), unlessZero(p.StandIn)
	if len(p.Watch) > 0 {
		l.Watch = p.Watch
	}
	if !p.Reachable && !p.Phone {
		l.Reachable = new(false)
	}
	return l
}

func (e *Event) line() line {
	l := line{
		Op: e.Op, AtMS: &e.AtMS, Channel: unlessZero(e.Channel), FromMS: e.FromMS, ToMS: e.ToMS,
		BridgeOf: unlessZero(e.BridgeOf), Disk: unlessZero(e.Disk), Newest: unlessZero(e.Newest),
	}
	rule := grammar[e.Op]
	if slices.Contains(rule.needs, "peer") {
		l.Peer = &e.Peer
	}
	if e.Op == OpSend {
		l.Bytes = &e.Bytes
	}
	if e.NoRetry {
		l.Retry = new(false)
	}
	if len(e.Peers) > 0 || slices.Contains(rule.needs, "peers") {
		l.Peers = list(e.Peers)
	}
	switch {
	case e.Zone != nil:
		l.Zone = e.Zone
	case e.LastBridges:
		l.Bridges = jsontext.Value(lastBridges)
	case len(e.Bridges) > 0, l.Peers == nil && l.BridgeOf == nil && slices.Contains(rule.may, "bridges"):
		l.Bridges = list(e.Bridges)
	}
	return l
}

func list(numbers []int) jsontext.Value {
	value, _ := json.Marshal(numbers) // Whole numbers always encode.
	return value
}
