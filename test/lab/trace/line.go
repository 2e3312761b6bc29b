package trace

import (
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// line is the JSON form of every op. A nil field is absent.
type line struct {
	Op   Op      `json:"op"`
	AtMS *int64  `json:"at_ms,omitzero"`
	Name *string `json:"name,omitzero"`
	Seed *int64  `json:"seed,omitzero"`
	Peer *int    `json:"peer,omitzero"`
	// Peers and Bridges are counts on the network line and lists elsewhere.
	Peers      jsontext.Value `json:"peers,omitzero"`
	Shards     *int           `json:"shards,omitzero"`
	Bridges    jsontext.Value `json:"bridges,omitzero"`
	BridgeOf   *string        `json:"bridge_of,omitzero"`
	Zone       *int           `json:"zone,omitzero"`
	DurationMS *int64         `json:"duration_ms,omitzero"`
	MarkersMS  *int64         `json:"markers_ms,omitzero"`
	Typing     *bool          `json:"typing,omitzero"`
	Share      *[2]int        `json:"share,omitzero"`
	Channels   []string       `json:"channels,omitzero"`
	Watch      []string       `json:"watch,omitzero"`
	Reachable  *bool          `json:"reachable,omitzero"`
	Offline    *bool          `json:"offline,omitzero"`
	Phone      *bool          `json:"phone,omitzero"`
	StandIn    *bool          `json:"stand_in,omitzero"`
	Channel    *string        `json:"channel,omitzero"`
	Members    *int           `json:"members,omitzero"`
	Messages   *int           `json:"messages,omitzero"`
	Bytes      *int           `json:"bytes,omitzero"`
	Retry      *bool          `json:"retry,omitzero"`
	FromMS     *int64         `json:"from_ms,omitzero"`
	ToMS       *int64         `json:"to_ms,omitzero"`
	Newest     *int           `json:"newest,omitzero"`
	Disk       *Disk          `json:"disk,omitzero"`
}

const lastBridges = `"last"`

// grammar lists the fields that each op needs, and the others that it may have.
var grammar = map[Op]struct{ needs, may []string }{
	opNetwork:   {[]string{"peers", "shards", "bridges", "duration_ms"}, []string{"name", "seed", "share", "markers_ms", "typing"}},
	opPeer:      {[]string{"peer"}, []string{"channels", "watch", "reachable", "offline", "phone", "stand_in"}},
	opAudience:  {[]string{"channel", "members"}, nil},
	opBacklog:   {[]string{"channel", "messages", "bytes"}, nil},
	OpSend:      {[]string{"at_ms", "peer", "channel", "bytes"}, []string{"retry"}},
	OpJoin:      {[]string{"at_ms", "peer", "channel"}, nil},
	OpLeave:     {[]string{"at_ms", "peer", "channel"}, nil},
	OpHistory:   {[]string{"at_ms", "peer", "channel"}, []string{"from_ms", "to_ms", "newest"}},
	OpOffline:   {[]string{"at_ms", "peers"}, nil},
	OpOnline:    {[]string{"at_ms", "peers"}, nil},
	OpPause:     {[]string{"at_ms"}, []string{"peers", "bridges", "bridge_of", "zone"}},
	OpResume:    {[]string{"at_ms"}, []string{"peers", "bridges", "bridge_of", "zone"}},
	OpKill:      {[]string{"at_ms"}, []string{"bridges", "bridge_of", "zone"}},
	OpSnapshot:  {[]string{"at_ms"}, []string{"bridges", "bridge_of", "zone"}},
	OpStart:     {[]string{"at_ms"}, []string{"bridges", "bridge_of", "zone", "disk"}},
	OpPartition: {[]string{"at_ms"}, []string{"peers", "bridges", "bridge_of", "zone"}},
	OpHeal:      {[]string{"at_ms"}, nil},
}

func (l *line) checkFields() error {
	rule, known := grammar[l.Op]
	if !known {
		return fmt.Errorf("unknown op %q", l.Op)
	}
	fields := [...]struct {
		name    string
		present bool
	}{
		{"at_ms", l.AtMS != nil}, {"name", l.Name != nil}, {"seed", l.Seed != nil}, {"peer", l.Peer != nil},
		{"peers", l.Peers != nil}, {"shards", l.Shards != nil}, {"bridges", l.Bridges != nil},
		{"bridge_of", l.BridgeOf != nil}, {"duration_ms", l.DurationMS != nil}, {"channels", l.Channels != nil},
		{"reachable", l.Reachable != nil}, {"offline", l.Offline != nil}, {"channel", l.Channel != nil},
		{"messages", l.Messages != nil}, {"bytes", l.Bytes != nil}, {"retry", l.Retry != nil},
		{"from_ms", l.FromMS != nil}, {"to_ms", l.ToMS != nil}, {"disk", l.Disk != nil}, {"zone", l.Zone != nil},
		{"phone", l.Phone != nil}, {"stand_in", l.StandIn != nil}, {"members", l.Members != nil}, {"newest", l.Newest != nil},
		{"watch", l.Watch != nil}, {"share", l.Share != nil}, {"markers_ms", l.MarkersMS != nil}, {"typing", l.Typing != nil},
	}
	for _, field := range fields {
		needed := slices.Contains(rule.needs, field.name)
		if needed && !field.present {
			return fmt.Errorf("op %q needs the field %q", l.Op, field.name)
		}
		if field.present && !needed && !slices.Contains(rule.may, field.name) {
			return fmt.Errorf("op %q takes no field %q", l.Op, field.name)
		}
	}
	return nil
}

func valueOr[T any](field *T, absent T) T {
	if field == nil {
		return absent
	}
	return *field
}

// unlessZero makes a field that is left out when it has its zero value.
func unlessZero[T comparable](value T) *T {
	if value == *new(T) {
		return nil
	}
	return &value
}
