package record

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
)

// SharedStream is what several of a machine's peers got in a channel, all exactly alike.
type SharedStream struct {
	Stream
	// Peer is the first of them, and Others how many more there are. Peer is left out if no other
	// subscriber on the machine got anything else.
	Peer   *int `json:",omitempty"`
	Others int  `json:",omitempty"`
}

// packed returns the record with its peers' streams moved into Streams. Most of a channel's
// subscribers get the same, so that is much smaller.
func (r *Record) packed() *Record {
	small, places, variants := *r, map[string]int{}, map[string]int{}
	small.Peers, small.Streams = slices.Clone(r.Peers), slices.Clone(r.Streams)
	for i, peer := range r.Peers {
		for _, stream := range peer.Streams {
			whole := fmt.Sprintf("%#v", stream)
			if place, known := places[whole]; known {
				small.Streams[place].Others++
			} else {
				places[whole] = len(small.Streams)
				small.Streams = append(small.Streams, SharedStream{Stream: stream, Peer: &peer.Peer})
				variants[stream.Channel]++
			}
		}
		small.Peers[i].Streams = nil
	}
	for i, stream := range small.Streams {
		if variants[stream.Channel] == 1 {
			small.Streams[i].Peer = nil
		}
	}
	slices.SortStableFunc(small.Streams, func(a, b SharedStream) int { return cmp.Compare(a.Channel, b.Channel) })
	return &small
}

// AllStreams returns every stream of the machine's peers.
func (r *Record) AllStreams() []SharedStream { return r.packed().Streams }

// Table is a list that is stored field by field, since values of one kind compress best together.
type Table[Row any] []Row

// MarshalJSON writes an object of equally long arrays.
func (t Table[Row]) MarshalJSON() ([]byte, error) {
	var rows []map[string]json.RawMessage
	if err := recast([]Row(t), &rows); err != nil {
		return nil, err
	}
	columns := map[string][]json.RawMessage{}
	for i, row := range rows {
		for field, value := range row {
			if columns[field] == nil {
				columns[field] = make([]json.RawMessage, len(rows))
			}
			columns[field][i] = value
		}
	}
	return json.Marshal(columns)
}

// UnmarshalJSON is the inverse of MarshalJSON. It decodes whole columns, since a large run has tens of millions of rows.
func (t *Table[Row]) UnmarshalJSON(text []byte) error {
	var columns map[string]json.RawMessage
	if err := json.Unmarshal(text, &columns); err != nil {
		return err
	}
	for name, column := range columns {
		field, known := reflect.TypeFor[Row]().FieldByName(name)
		if !known || !field.IsExported() {
			continue
		}
		values := reflect.New(reflect.SliceOf(field.Type))
		if err := json.Unmarshal(column, values.Interface()); err != nil {
			return err
		}
		*t = append(*t, make([]Row, max(values.Elem().Len()-len(*t), 0))...)
		for i := range values.Elem().Len() {
			reflect.ValueOf(&(*t)[i]).Elem().FieldByIndex(field.Index).Set(values.Elem().Index(i))
		}
	}
	return nil
}

func recast(from, to any) error {
	text, err := json.Marshal(from)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, to)
}
