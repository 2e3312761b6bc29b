package link

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

func fromClient(code ws.OpCode, final bool, payload []byte) []byte {
	return ws.MustCompileFrame(ws.MaskFrameWith(ws.NewFrame(code, final, payload), [4]byte{1, 22, 133, 244}))
}

// readAsServer returns the data in a client's stream, and the server's answers.
func readAsServer(t *testing.T, stream io.Reader) (data []byte, answers []ws.Frame, err error) {
	var written bytes.Buffer
	data, err = io.ReadAll(newWebFrames(struct {
		io.Reader
		io.Writer
	}{stream, &written}, new(socket), ws.StateServerSide))
	for written.Len() > 0 {
		answer, torn := ws.ReadFrame(&written) //nolint:staticcheck // It reads only what the test has written.
		if err := errors.Join(torn, ws.CheckHeader(answer.Header, ws.StateClientSide)); err != nil {
			t.Fatalf("the server sent %+v: %v", answer.Header, err)
		}
		answers = append(answers, answer)
	}
	return data, answers, err
}

func TestDataSurvivesFragmentsAndPingsAnywhere(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var stream, want []byte
	pings, code := 0, ws.OpBinary
	for range 300 {
		part := make([]byte, random.IntN(1<<random.IntN(18)))
		for i := range part {
			part[i] = byte(random.Uint32())
		}
		final := random.IntN(2) == 0
		stream, want = append(stream, fromClient(code, final, part)...), append(want, part...)
		if code = ws.OpContinuation; final {
			code = ws.OpBinary
		}
		if random.IntN(4) == 0 {
			stream, pings = append(stream, fromClient(ws.OpPing, true, []byte("there?"))...), pings+1
		}
	}
	for _, cut := range []func(io.Reader) io.Reader{iotest.HalfReader, iotest.OneByteReader} {
		got, answers, err := readAsServer(t, cut(bytes.NewReader(stream)))
		if err != nil || !bytes.Equal(got, want) || len(answers) != pings || string(answers[0].Payload) != "there?" {
			t.Errorf("got %d of %d bytes and %d of %d pongs: %v", len(got), len(want), len(answers), pings, err)
		}
	}
}

var badFrames = map[string]struct {
	stream []byte
	status ws.StatusCode
}{
	"unmasked":              {ws.MustCompileFrame(ws.NewBinaryFrame([]byte("x"))), ws.StatusProtocolError},
	"text":                  {fromClient(ws.OpText, true, []byte("x")), ws.StatusUnsupportedData},
	"a reserved code":       {fromClient(3, true, []byte("x")), ws.StatusProtocolError},
	"compressed":            {[]byte{0xc2, 0x81, 0, 0, 0, 0, 'x'}, ws.StatusProtocolError},
	"a lone continuation":   {fromClient(ws.OpContinuation, true, []byte("x")), ws.StatusProtocolError},
	"an unfinished message": {fromClient(ws.OpBinary, false, nil), ws.StatusProtocolError},
	"a long ping":           {fromClient(ws.OpPing, true, make([]byte, 126)), ws.StatusProtocolError},
	"part of a ping":        {fromClient(ws.OpPing, false, nil), ws.StatusProtocolError},
	"half a status":         {fromClient(ws.OpClose, true, []byte{3}), ws.StatusProtocolError},
	"a goodbye":             {fromClient(ws.OpClose, true, ws.NewCloseFrameBody(ws.StatusGoingAway, "")), ws.StatusGoingAway},
}

func TestNothingIsReadPastABadFrame(t *testing.T) {
	for name, bad := range badFrames {
		stream := slices.Concat(fromClient(ws.OpBinary, true, []byte("before")), bad.stream, fromClient(ws.OpBinary, true, []byte("after")))
		data, answers, _ := readAsServer(t, bytes.NewReader(stream))
		if string(data) != "before" || len(answers) != 1 || answers[0].Header.OpCode != ws.OpClose {
			t.Fatalf("%s: read %q, and answered %v", name, data, answers)
		}
		if status, _ := ws.ParseCloseFrameData(answers[0].Payload); status != bad.status {
			t.Errorf("%s: the status is %d", name, status)
		}
	}
}

// readByLibrary is a second reader of the same stream, by way of the library's own, which has buffers.
func readByLibrary(stream []byte) []byte {
	var data bytes.Buffer
	reader := wsutil.NewServerSideReader(bytes.NewReader(stream))
	reader.OnIntermediate = func(header ws.Header, _ io.Reader) error {
		if header.OpCode == ws.OpClose {
			return errors.New("closed")
		}
		return nil
	}
	for {
		header, err := reader.NextFrame()
		if err != nil || header.OpCode == ws.OpText || header.OpCode == ws.OpClose {
			return data.Bytes()
		}
		into := io.Discard
		if header.OpCode == ws.OpBinary {
			into = &data
		}
		if _, err := io.Copy(into, reader); err != nil {
			return data.Bytes()
		}
	}
}

func FuzzWebFrames(f *testing.F) {
	for _, bad := range badFrames {
		f.Add(slices.Concat(fromClient(ws.OpBinary, false, []byte("ab")), fromClient(ws.OpPing, true, nil), fromClient(ws.OpContinuation, true, []byte("cde")), bad.stream))
	}
	f.Add([]byte{0x82, 0xff, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1, 2, 3, 4, 5})
	f.Fuzz(func(t *testing.T, stream []byte) {
		if got, _, _ := readAsServer(t, iotest.HalfReader(bytes.NewReader(stream))); !bytes.Equal(got, readByLibrary(stream)) {
			t.Errorf("read %x, and the library %x", got, readByLibrary(stream))
		}
	})
}
