package httpapi

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
)

func checkEncoding(t rapid.TB, name string, payload []byte) {
	id := chain.NewID(1<<56+12345, 3, 1, 77)
	line := AppendMessage(nil, shardline.Message{
		ID: id, Channel: name, Seq: 77, Time: id.Time(), Sender: shardline.Identity{0xff, 1}, User: name, Key: name, Payload: payload,
	})
	want := Message{ID: id, Channel: name, Seq: 77, Time: id.Time(), Sender: shardline.Identity{0xff, 1}, User: name, Key: name, Base64: payload}
	if utf8.Valid(payload) {
		want.Text, want.Base64 = new(string(payload)), nil
	}
	var got Message
	if err := json.Unmarshal(line, &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("%q is %+v, not %+v: %v", line, got, want, err)
	}
	if bytes.IndexAny(line, "\n\r\v\f\u0085\u2028\u2029") != len(line)-1 {
		t.Fatalf("%q is not one line", line)
	}
}

func TestAnyMessageIsOneLineOfJSON(t *testing.T) {
	text := rapid.StringOf(rapid.OneOf(rapid.Rune(), rapid.SampledFrom([]rune("aaaa \"\\\n\x00\x1f\x7f\u0085\u00a0\u2019\u2028\u2029"))))
	rapid.Check(t, func(t *rapid.T) {
		checkEncoding(t, text.Draw(t, "name"), []byte(text.Draw(t, "text")))
		checkEncoding(t, "a", rapid.SliceOf(rapid.Byte()).Draw(t, "bytes"))
	})
}

func FuzzAppendMessage(f *testing.F) {
	f.Add([]byte("eight by\"tes \\ and \u2028 more\n"))
	f.Fuzz(func(t *testing.T, payload []byte) { checkEncoding(t, "a", payload) })
}
