package keyed

import (
	"reflect"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
)

func TestAWriteParsesOnlyUnderTheKeyOfItsEntry(t *testing.T) {
	write := Write{About: chain.NewID(1, 2, 3, 4), Name: "edit", Shared: true, Value: []byte("text")}
	sent := write.Content("club", "k")
	if parsed, err := Parse(sent.Key, sent.Payload); err != nil || !reflect.DeepEqual(parsed, write) {
		t.Errorf("it came back as %+v: %v", parsed, err)
	}
	for _, key := range []string{"", "k", sent.Key[1:], "x" + sent.Key[1:], "s!" + sent.Key[2:], Write{Name: "other"}.Content("club", "k").Key} {
		if _, err := Parse(key, sent.Payload); err == nil {
			t.Errorf("the key %q passed", key)
		}
	}
	for _, payload := range []string{"", "\x00", "\x00\x05edit", "\x02\x04edit", "\x01\x04edit and a value", "\x00\x04edit" + string(make([]byte, MaxValueBytes+1))} {
		if _, err := Parse(sent.Key, []byte(payload)); err == nil {
			t.Errorf("the payload %.20q passed", payload)
		}
	}
}
