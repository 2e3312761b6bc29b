package phone

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestFramesSurviveMessagesThatEndAnywhere(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var sender socket
	var want [][]byte
	for i := range 300 {
		want = append(want, bytes.Repeat([]byte{byte(i)}, 1+random.IntN(100)))
		sender.send(&wire.Run{Records: want[i]})
	}
	var reader FrameReader
	var got []*wire.Frame
	for stream := bytes.NewBuffer(slices.Concat(sender.queued...)); stream.Len() > 0; {
		frames, err := reader.Take(bytes.NewReader(stream.Next(random.IntN(1 << random.IntN(9)))))
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, frames...)
	}
	// Frames share their messages' memory, so they are compared only now.
	if !slices.EqualFunc(got, want, func(frame *wire.Frame, records []byte) bool { return bytes.Equal(frame.GetRun().GetRecords(), records) }) {
		t.Errorf("the %d frames read are not the %d sent", len(got), len(want))
	}
	if _, err := reader.Take(bytes.NewReader(binary.BigEndian.AppendUint32(nil, wire.MaxFrameBytes+1))); err == nil {
		t.Error("a frame over the limit was awaited")
	}
}
