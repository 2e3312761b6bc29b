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
	var sent []byte
	var want [][]byte
	for i := range 300 {
		// Many are the same, and many differ only in their length.
		want = append(want, bytes.Repeat([]byte{byte(i % 3)}, 1+random.IntN(100)))
		body, _ := wire.Wrap(&wire.Run{Records: want[i]}).MarshalVT()
		sent = append(binary.BigEndian.AppendUint32(sent, uint32(len(body))), body...)
	}
	reader := FrameReader{seals: NewSeals()}
	var got []*wire.Frame
	for stream := bytes.NewBuffer(sent); stream.Len() > 0; {
		message := stream.Next(random.IntN(1 << random.IntN(9)))
		frames, err := reader.Take(message)
		clear(message)
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, frames...)
	}
	if !slices.EqualFunc(got, want, func(frame *wire.Frame, records []byte) bool { return bytes.Equal(frame.GetRun().GetRecords(), records) }) {
		t.Errorf("the %d frames read are not the %d sent", len(got), len(want))
	}
	if _, err := reader.Take(binary.BigEndian.AppendUint32(nil, wire.MaxFrameBytes+1)); err == nil {
		t.Error("a frame over the limit was awaited")
	}
}
