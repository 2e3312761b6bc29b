package peer

import (
	"reflect"
	"testing"

	"github.com/shardline/shardline/internal/peer/outbox"
)

func FuzzDamageCostsNoOtherNoteOfAWrite(f *testing.F) {
	note := outbox.Note{Channel: "club", User: "ada", Key: "k", PayloadHash: []byte{1}, Number: 7, Salts: [][]byte{{2}}}
	line := appendNote(nil, note)
	f.Add(line)
	f.Add(line[:len(line)/2])
	f.Fuzz(func(t *testing.T, damage []byte) {
		text := append(append(appendNote(nil, note), damage...), '\n')
		notes, _ := parseNotes(appendNote(text, note))
		if len(notes) < 2 || !reflect.DeepEqual(notes[0], note) || !reflect.DeepEqual(notes[len(notes)-1], note) {
			t.Fatalf("the notes around the damage were read as %+v", notes)
		}
	})
}
