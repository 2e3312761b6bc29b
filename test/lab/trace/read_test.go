package trace

import (
	"bytes"
	"compress/gzip"
	"reflect"
	"strings"
	"testing"
	"time"
)

const setUp = `{"op":"network","name":"evening","seed":7,"peers":2,"shards":1,"bridges":3,"duration_ms":900}
{"op":"peer","peer":1,"channels":["a","é"],"reachable":false,"offline":true}
{"op":"peer","peer":0}
`

const sample = setUp + `{"op":"backlog","channel":"a","messages":20,"bytes":100}
{"op":"send","at_ms":0,"peer":0,"channel":"a","bytes":9,"retry":false}
{"at_ms":1,"op":"history","peer":1,"channel":"a","from_ms":0}
{"op":"kill","at_ms":2,"bridge_of":"a"}
{"op":"start","at_ms":3,"bridges":"last","disk":"empty"}
{"op":"partition","at_ms":3,"bridges":[2],"peers":[0,1]}
{"op":"heal","at_ms":4}
`

func gzipped(text []byte) []byte {
	var packed bytes.Buffer
	writer := gzip.NewWriter(&packed)
	_, _ = writer.Write(text)
	_ = writer.Close()
	return packed.Bytes()
}

func TestReadAsPeopleSaveIt(t *testing.T) {
	want := &Trace{
		Network: Network{Name: "evening", Seed: 7, Peers: 2, Shards: 1, Bridges: 3, DurationMS: 900},
		Peers:   []Peer{{Reachable: true}, {Channels: []string{"a", "é"}, Offline: true}},
		Backlog: []Backlog{{Channel: "a", Messages: 20, Bytes: 100}},
		Events: []Event{
			{Op: OpSend, Channel: "a", Bytes: 9, NoRetry: true},
			{AtMS: 1, Op: OpHistory, Peer: 1, Channel: "a", FromMS: new(int64(0))},
			{AtMS: 2, Op: OpKill, BridgeOf: "a"},
			{AtMS: 3, Op: OpStart, LastBridges: true, Disk: DiskEmpty},
			{AtMS: 3, Op: OpPartition, Bridges: []int{2}, Peers: []int{0, 1}},
			{AtMS: 4, Op: OpHeal},
		},
	}
	for name, text := range map[string]string{
		"clean":            sample,
		"gzipped":          string(gzipped([]byte(sample))),
		"no last newline":  strings.TrimSpace(sample),
		"saved in Notepad": "\uFEFF" + strings.ReplaceAll(sample, "\n", "\r\n") + "\r\n\r\n",
	} {
		if got, err := Read(strings.NewReader(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestErrorsNameTheLineAndCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                        "the trace is empty",
		"\xff\xfe{\x00":           "line 1: the file is UTF-16",
		`{"op":"heal","at_ms":0}`: "line 1: the network line must come first",
		`{"op":"network","peers":1,"shards":1,"bridges":3,"duration_ms":1}`:           "peer 0 has no peer line",
		`{"op":"network","peers":99999999999,"shards":1,"bridges":3,"duration_ms":1}`: "line 1: peers is 99999999999",
		string(gzipped([]byte(sample))[:150]):                                         "unexpected EOF",

		setUp + `{"op":"shout"}`:                                               `line 4: unknown op "shout"`,
		setUp + `[1]`:                                                          "line 4: a line must be a JSON object",
		setUp + `{"op":"heal","at_ms":1,"colour":2}`:                           `line 4: unknown field "colour"`,
		setUp + `{"op":"heal","at_ms":1,"peer":1}`:                             `line 4: op "heal" takes no field "peer"`,
		setUp + `{"op":"heal","at_ms":1,"at_ms":2}`:                            "line 4: jsontext: duplicate",
		setUp + `{"op":"heal","at_ms":"1"}`:                                    `line 4: field "at_ms" has a value of the wrong type`,
		setUp + `{"op":"heal"}`:                                                `line 4: op "heal" needs the field "at_ms"`,
		setUp + `{"op":"peer","peer":0}`:                                       "line 4: peer 0 already has",
		setUp + `{"op":"join","at_ms":1,"peer":2,"channel":"a"}`:               "line 4: peer is 2",
		setUp + `{"op":"join","at_ms":1,"peer":1,"channel":""}`:                "line 4: the channel name is empty",
		setUp + `{"op":"backlog","channel":"a","messages":1,"bytes":-1}`:       "line 4: bytes is -1",
		setUp + `{"op":"kill","at_ms":1}`:                                      "line 4: op \"kill\" names no node",
		setUp + `{"op":"kill","at_ms":1,"bridges":[3]}`:                        "line 4: a number in bridges is 3",
		setUp + `{"op":"kill","at_ms":1,"bridges":"last"}`:                     "no earlier line names a bridge",
		setUp + `{"op":"kill","at_ms":1,"bridges":[0],"bridge_of":"a"}`:        "not both",
		setUp + `{"op":"start","at_ms":1,"bridges":[0],"disk":"new"}`:          `line 4: disk is "new"`,
		setUp + `{"op":"kill","at_ms":1,"zone":3}`:                             "line 4: zone is 3",
		setUp + `{"op":"kill","at_ms":1,"zone":0,"bridges":[0]}`:               `"zone" takes the place`,
		setUp + `{"op":"history","at_ms":1,"peer":0,"channel":"a","newest":0}`: "line 4: newest is 0",
		setUp + `{"op":"audience","channel":"a","members":0}`:                  "line 4: members is 0",
		strings.Replace(setUp, `false,"offline"`, `true,"phone"`, 1):           "line 2: a phone cannot be reachable",
		sample + "\n" + `{"op":"heal","at_ms":3}`:                              "line 12: at_ms goes back from 4 to 3",
		sample + `{"op":"backlog","channel":"a","messages":1,"bytes":1000}`:    "line 11: a backlog line must come before",
	} {
		if _, err := Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestPayloadIsSeededAndIncompressible(t *testing.T) {
	payload := Payload(1, 2, 4096)
	if !bytes.Equal(payload[:99], Payload(1, 2, 99)) || bytes.Equal(payload, Payload(1, 3, 4096)) || bytes.Equal(payload, Payload(2, 2, 4096)) {
		t.Error("a payload must depend on its seed and index, and on nothing else")
	}
	if len(gzipped(payload)) < len(payload) {
		t.Error("the payload compresses")
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte(sample))
	f.Add(gzipped([]byte(sample)))
	f.Add([]byte(setUp + `{"op":"pause","at_ms":1,"peers":[]}`))
	f.Add([]byte(setUp + `{"op":"pause","at_ms":1,"zone":0}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		trace, err := Read(bytes.NewReader(text))
		if err != nil {
			return
		}
		var written bytes.Buffer
		if err := Write(&written, trace); err != nil {
			t.Fatal(err)
		}
		if again, err := Read(&written); err != nil || !reflect.DeepEqual(again, trace) {
			t.Fatalf("%+v came back as %+v, %v", trace, again, err)
		}
	})
}

func BenchmarkReadMillionPeers(b *testing.B) {
	var text bytes.Buffer
	if err := Write(&text, generate(b, Spec{Peers: 1_000_000, Duration: time.Minute})); err != nil {
		b.Fatal(err)
	}
	b.SetBytes(int64(text.Len()))
	for b.Loop() {
		if _, err := Read(bytes.NewReader(text.Bytes())); err != nil {
			b.Fatal(err)
		}
	}
}
