package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// pair connects two links over loopback. The dialler expects want, or else the acceptor's own key.
func pair(t *testing.T, want *identity.Key) (dialled, accepted *Link, err error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	key := identity.Generate()
	if want == nil {
		want = new(identity.Of(key))
	}
	server, _ := NewEndpoint(key, nil)
	client, _ := NewEndpoint(identity.Generate(), nil)
	done := make(chan *Link)
	go func() {
		conn, _ := listener.Accept()
		l, _ := server.Accept(t.Context(), conn)
		done <- l
	}()
	dialled, err = client.Dial(t.Context(), listener.Addr().String(), *want)
	accepted = <-done
	for _, l := range []*Link{dialled, accepted} {
		if l != nil {
			t.Cleanup(l.Close)
		}
	}
	return dialled, accepted, err
}

func TestAnotherKeyAtTheAddressIsRefused(t *testing.T) {
	if _, _, err := pair(t, &identity.Key{1}); err == nil || !strings.Contains(err.Error(), "has key") {
		t.Errorf("got %v", err)
	}
}

func TestFramesKeepTheirOrderThroughABacklog(t *testing.T) {
	sender, receiver, _ := pair(t, nil)
	sender.SetQueueLimit(64 << 20)
	const frames = 300
	for i := range uint64(frames) {
		sender.Send(&wire.Run{After: i, Records: make([]byte, 100<<10)})
	}
	if sender.socket.backlog() == 0 {
		t.Error("the kernel took 30 MB, so the backlog went untested")
	}
	for i := range uint64(frames) {
		if frame, err := receiver.Read(); err != nil || frame.GetRun().After != i {
			t.Fatalf("frame %d: %v", i, err)
		}
	}
	if err := sender.Drained(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestAReaderThatStopsIsCutOff(t *testing.T) {
	sender, _, _ := pair(t, nil)
	for range 100 {
		sender.Send(&wire.Run{Records: make([]byte, 1<<20)})
	}
	if _, err := sender.Read(); !errors.Is(err, ErrTooSlow) || sender.socket.backlog() > DefaultQueueBytes {
		t.Errorf("got %v, with %d bytes held", err, sender.socket.backlog())
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte{0, 0, 0, 4, 0x1a, 2, 8, 1})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := newLink(bytes.NewBuffer(data), &socket{}).Read()
		if (frame == nil) == (err == nil) {
			t.Fatalf("got frame %v and error %v", frame, err)
		}
	})
}

func TestAFrameNamesNoMoreChannelsThanAPeerCanJoin(t *testing.T) {
	for _, count := range []int{wire.MaxChannels, wire.MaxChannels + 1} {
		heads := slices.Repeat([]*wire.Head{{}}, count)
		for _, message := range []wire.Message{
			&wire.Join{Wants: slices.Repeat([]*wire.Want{{}}, count)}, &wire.Leave{Channels: make([]string, count)},
			&wire.Pull{After: heads}, &wire.Have{Heads: heads},
		} {
			sender, receiver, _ := pair(t, nil)
			sender.Send(message)
			_, err := receiver.Read()
			if _, refused := errors.AsType[*wire.Problem](err); refused != (count > wire.MaxChannels) {
				t.Errorf("%T with %d channels: got %v", message, count, err)
			}
		}
	}
}

// readCost reads one frame, and returns the bytes that this allocated and those that keep holds.
func readCost(t *testing.T, body []byte, keep func(*wire.Frame) any) (allocated, held int64, err error) {
	t.Helper()
	l := newLink(bytes.NewBuffer(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)), &socket{})
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	frame, err := l.Read()
	kept := keep(frame)
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive([]any{kept, l, body})
	return int64(after.TotalAlloc - before.TotalAlloc), int64(after.HeapAlloc) - int64(before.HeapAlloc), err
}

func encode(t *testing.T, message wire.Message) []byte {
	t.Helper()
	body, err := wire.Wrap(message).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	return body
}

func TestAFrameOfCountlessEmptyPartsIsRefusedUndecoded(t *testing.T) {
	const parts = 1_000_000
	for name, body := range map[string][]byte{
		"queries":  encode(t, &wire.Read{Queries: slices.Repeat([]*wire.Query{{}}, parts)}),
		"contacts": encode(t, &wire.Introduce{Contacts: slices.Repeat([]*wire.Contact{{}}, parts)}),
		"merged":   bytes.Repeat(encode(t, &wire.Spans{Spans: slices.Repeat([]*wire.Span{{}}, 1000)}), 1000),
		"kinds":    bytes.Repeat(append(encode(t, &wire.Run{}), encode(t, &wire.Beat{})...), parts/2),
	} {
		allocated, _, err := readCost(t, body, func(*wire.Frame) any { return nil })
		if _, refused := errors.AsType[*wire.Problem](err); !refused || allocated > 2*wire.MaxFrameBytes {
			t.Errorf("%s: %d bytes took %d to read, and gave %v", name, len(body), allocated, err)
		}
	}
}

func TestARunsRecordsDoNotHoldItsPadding(t *testing.T) {
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, 1<<20))
	body := append(padding, encode(t, &wire.Run{Records: make([]byte, 100), Seal: &wire.Seal{Signature: make([]byte, 64)}})...)
	_, held, err := readCost(t, body, func(frame *wire.Frame) any {
		return [][]byte{frame.GetRun().GetRecords(), frame.GetRun().GetSeal().GetSignature()}
	})
	if err != nil || held > 1<<19 {
		t.Errorf("100 bytes of records hold %d: %v", held, err)
	}
}

func TestALinkWithAShortQueueHasNotDrainedWhileItsKernelHoldsMuch(t *testing.T) {
	sender, _, _ := pair(t, nil)
	sender.KeepKernelQueueShort(true)
	for err := error(nil); err == nil; {
		sender.Send(&wire.Run{Records: make([]byte, 16<<10)})
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		err = sender.Drained(ctx)
		cancel()
	}
	if held := sender.Unacknowledged(); held > 256<<10 {
		t.Errorf("%d bytes would stand before a live message", held)
	}
}

func TestReadersThatStopAreCutOffWhenTheirBacklogsFillTheSharedRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 4 << 20
		backlogs, links := NewBacklogs(room), make([]*Link, 20)
		for i := range links {
			near, far := Pipe(identity.Key{})
			near.CountAgainst(backlogs)
			if links[i] = near; i == 0 {
				go func() { _ = far.Serve(func(*wire.Frame) error { return nil }) }()
			}
			defer near.Close()
		}
		for range 20 {
			held := 0
			for _, l := range links {
				l.Send(&wire.Run{Records: make([]byte, 100_000)})
			}
			synctest.Wait()
			for _, l := range links {
				if l.socket.cause(nil) == nil {
					held += l.Backlog()
				}
			}
			if err := links[0].socket.cause(nil); held > room || err != nil {
				t.Fatalf("the links hold %d bytes, and the one that is read has ended with %v", held, err)
			}
		}
	})
}
