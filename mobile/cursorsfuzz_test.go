package mobile

import (
	"encoding/base64"
	"encoding/binary"
	"testing"

	"github.com/shardline/shardline"
)

func FuzzAParsedCursorCanBeStoredAgain(f *testing.F) {
	start, _ := shardline.Position{}.MarshalBinary()
	f.Add(start)
	f.Fuzz(func(t *testing.T, body []byte) {
		data := append([]byte{cursorFormat}, body...)
		position, err := parseCursor("room", base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, cursorChecksum("room", data))))
		if err != nil {
			return
		}
		text := formatCursor("room", position)
		if again, err := parseCursor("room", text); err != nil || formatCursor("room", again) != text {
			t.Fatalf("%q comes back as %v: %v", text, again, err)
		}
	})
}
