package trace

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// maxMS keeps every time, and the sum of two, within a time.Duration.
const maxMS = math.MaxInt64 / int64(2*time.Millisecond)

// ReadFile reads the trace at a path.
func ReadFile(path string) (*Trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	trace, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return trace, nil
}

// Read reads and checks a plain or gzipped trace. An error names the line at fault.
func Read(source io.Reader) (*Trace, error) {
	text, err := uncompressed(source)
	if err != nil {
		return nil, err
	}
	lines := bufio.NewScanner(text)
	lines.Buffer(make([]byte, 64<<10), MaxLineBytes)
	r, number := reader{names: map[string]string{}}, 1
	for ; lines.Scan(); number++ {
		content := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\uFEFF")))
		if len(content) == 0 {
			continue
		}
		if err := r.add(content); err != nil {
			// A cut-off file ends in half a line, and the cut is the better explanation.
			return nil, fmt.Errorf("line %d: %w", number, cmp.Or(lines.Err(), err))
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("line %d: %w", number, err)
	}
	if r.trace.Peers == nil {
		return nil, errors.New("the trace is empty")
	}
	if missing := slices.Index(r.declared, false); missing >= 0 {
		return nil, fmt.Errorf("peer %d has no peer line, and the network line counts %d peers", missing, len(r.declared))
	}
	return &r.trace, nil
}

func uncompressed(source io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(source)
	switch magic, _ := buffered.Peek(2); string(magic) {
	case "\x1f\x8b":
		return gzip.NewReader(buffered)
	case "\xff\xfe", "\xfe\xff":
		return nil, errors.New("line 1: the file is UTF-16: save it as UTF-8")
	}
	return buffered, nil
}

type reader struct {
	trace    Trace
	declared []bool
	// names holds one copy of each channel name, which a million peer lines share.
	names        map[string]string
	bridgesNamed bool
}

func (r *reader) add(content []byte) error {
	var l line
	if err := json.Unmarshal(content, &l, json.RejectUnknownMembers(true)); err != nil {
		return plainly(err)
	}
	if err := l.checkFields(); err != nil {
		return err
	}
	switch {
	case (l.Op == opNetwork) != (r.trace.Peers == nil):
		return errors.New("the network line must come first, and only once")
	case l.Op == opNetwork:
		return r.addNetwork(&l)
	case l.AtMS != nil:
		return r.addEvent(&l)
	case len(r.trace.Events) > 0:
		return fmt.Errorf("a %s line must come before the timed lines", l.Op)
	case l.Op == opPeer:
		return r.addPeer(&l)
	}
	channel, err := r.channel(l.Channel)
	if l.Op == opAudience {
		r.trace.Audiences = append(r.trace.Audiences, Audience{Channel: channel, Members: *l.Members})
		return cmp.Or(err, within("members", *l.Members, 1, MaxPeers))
	}
	r.trace.Backlog = append(r.trace.Backlog, Backlog{Channel: channel, Messages: *l.Messages, Bytes: *l.Bytes})
	return cmp.Or(err, within("messages", *l.Messages, 0, math.MaxInt32), within("bytes", *l.Bytes, 0, chain.MaxPayloadBytes))
}

// plainly words a decoding error in the trace's terms instead of Go's.
func plainly(err error) error {
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return err
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("unknown field %q", semantic.JSONPointer.LastToken())
	case semantic.JSONPointer == "":
		return errors.New("a line must be a JSON object")
	}
	return fmt.Errorf("field %q has a value of the wrong type", semantic.JSONPointer[1:])
}

func (r *reader) addNetwork(l *line) error {
	network := Network{Name: valueOr(l.Name, ""), Seed: valueOr(l.Seed, 0), Shards: *l.Shards, DurationMS: *l.DurationMS}
	if json.Unmarshal(l.Peers, &network.Peers) != nil || json.Unmarshal(l.Bridges, &network.Bridges) != nil {
		return errors.New(`"peers" and "bridges" must be whole numbers on the network line`)
	}
	network.MarkersMS, network.Typing = valueOr(l.MarkersMS, 0), valueOr(l.Typing, false)
	if l.Share != nil {
		network.Share = Share{l.Share[0], l.Share[1]}
	}
	if err := cmp.Or(network.check(), network.Share.check()); err != nil {
		return err
	}
	r.trace.Network, r.trace.Peers, r.declared = network, make([]Peer, network.Peers), make([]bool, network.Peers)
	return nil
}

func (n Network) check() error {
	return cmp.Or(within("peers", n.Peers, 1, MaxPeers), within("shards", n.Shards, 1, chain.MaxShards),
		within("bridges", n.Bridges, netmap.Seats, MaxBridges), within("duration_ms", n.DurationMS, 0, maxMS),
		within("markers_ms", n.MarkersMS, 0, maxMS))
}

func (r *reader) addPeer(l *line) error {
	if err := within("peer", *l.Peer, 0, len(r.declared)-1); err != nil {
		return err
	}
	if r.declared[*l.Peer] {
		return fmt.Errorf("peer %d already has a peer line", *l.Peer)
	}
	peer := Peer{Offline: valueOr(l.Offline, false), Phone: valueOr(l.Phone, false), StandIn: valueOr(l.StandIn, false)}
	peer.Reachable = valueOr(l.Reachable, !peer.Phone)
	if peer.Phone && peer.Reachable {
		return errors.New("a phone cannot be reachable")
	}
	var joinErr, watchErr error
	peer.Channels, joinErr = r.channels(l.Channels)
	peer.Watch, watchErr = r.channels(l.Watch)
	r.trace.Peers[*l.Peer], r.declared[*l.Peer] = peer, true
	return cmp.Or(joinErr, watchErr, within("the number of watched channels", len(peer.Watch), 0, wire.MaxChannels))
}

// channels leaves out the names that repeat.
func (r *reader) channels(names []string) (distinct []string, err error) {
	distinct = slices.Grow(distinct, len(names))
	for i := range names {
		channel, err := r.channel(&names[i])
		if err != nil {
			return nil, err
		}
		if !slices.Contains(distinct, channel) {
			distinct = append(distinct, channel)
		}
	}
	return distinct, nil
}

func (r *reader) addEvent(l *line) error {
	event := Event{
		AtMS: *l.AtMS, Op: l.Op, Peer: valueOr(l.Peer, 0), Bytes: valueOr(l.Bytes, 0), NoRetry: !valueOr(l.Retry, true),
		FromMS: l.FromMS, ToMS: l.ToMS, Newest: valueOr(l.Newest, 0),
	}
	if l.Newest != nil && (l.FromMS != nil || l.ToMS != nil) {
		return errors.New(`give "newest" or a range, not both`)
	}
	if count := len(r.trace.Events); count > 0 && event.AtMS < r.trace.Events[count-1].AtMS {
		return fmt.Errorf("at_ms goes back from %d to %d", r.trace.Events[count-1].AtMS, event.AtMS)
	}
	var channelErr, peersErr error
	event.Channel, channelErr = r.channel(l.Channel)
	event.Peers, peersErr = numbers("peers", l.Peers, r.trace.Network.Peers)
	err := cmp.Or(channelErr, peersErr, r.pickBridges(l, &event),
		within("at_ms", event.AtMS, 0, maxMS),
		within("peer", event.Peer, 0, r.trace.Network.Peers-1),
		within("bytes", event.Bytes, 0, chain.MaxPayloadBytes),
		within("newest", valueOr(l.Newest, 1), 1, math.MaxInt32),
		within("from_ms", valueOr(l.FromMS, 0), -maxMS, maxMS),
		within("to_ms", valueOr(l.ToMS, 0), -maxMS, maxMS))
	r.trace.Events = append(r.trace.Events, event)
	return err
}

func (r *reader) pickBridges(l *line, event *Event) (err error) {
	switch {
	case l.Bridges != nil && l.BridgeOf != nil:
		return errors.New(`give "bridges" or "bridge_of", not both`)
	case l.Zone != nil && (l.Bridges != nil || l.BridgeOf != nil):
		return errors.New(`"zone" takes the place of "bridges" and "bridge_of"`)
	case l.Zone != nil:
		event.Zone, event.Bridges, err = l.Zone, r.trace.Network.bridgesIn(*l.Zone), within("zone", *l.Zone, 0, Zones-1)
	case l.BridgeOf != nil:
		event.BridgeOf, err = r.channel(l.BridgeOf)
	case string(l.Bridges) == lastBridges && !r.bridgesNamed:
		return errors.New(`"bridges" is "last", but no earlier line names a bridge`)
	case string(l.Bridges) == lastBridges:
		event.LastBridges = true
	case l.Bridges != nil:
		event.Bridges, err = numbers("bridges", l.Bridges, r.trace.Network.Bridges)
	case l.Peers == nil && slices.Contains(grammar[l.Op].may, "bridges"):
		return fmt.Errorf("op %q names no node", l.Op)
	}
	r.bridgesNamed = r.bridgesNamed || event.NamesBridges()
	if l.Op == OpStart {
		event.Disk = valueOr(l.Disk, DiskKept)
		if !slices.Contains([]Disk{DiskKept, DiskEmpty, DiskOld}, event.Disk) {
			return fmt.Errorf("disk is %q, and must be kept, empty or old", event.Disk)
		}
	}
	return err
}

func (r *reader) channel(field *string) (string, error) {
	if field == nil {
		return "", nil
	}
	if name, known := r.names[*field]; known {
		return name, nil
	}
	r.names[*field] = *field
	return *field, chain.CheckChannel(*field)
}

// numbers decodes a list of nodes, of which the network has count.
func numbers(field string, value jsontext.Value, count int) ([]int, error) {
	var list []int
	if value != nil && json.Unmarshal(value, &list) != nil {
		return nil, fmt.Errorf("%q must be a list of whole numbers", field)
	}
	if len(list) == 0 {
		return nil, nil
	}
	name := "a number in " + field
	return list, cmp.Or(within(name, slices.Min(list), 0, count-1), within(name, slices.Max(list), 0, count-1))
}

func within[T int | int64 | float64](name string, value, lowest, highest T) error {
	if value >= lowest && value <= highest {
		return nil
	}
	return fmt.Errorf("%s is %v, and must be from %v to %v", name, value, lowest, highest)
}
