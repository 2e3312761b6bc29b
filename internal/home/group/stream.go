package group

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// stream is one end of a link that carries the snapshots of a shard, whether to a seat, a learner or a following backup.
type stream struct {
	link  *link.Link
	of    uint32
	until context.Context
	// ahead may be nil.
	ahead Ahead
	// outsidersBytes is set if the other end is no bridge, and bounds the memory of its marks.
	outsidersBytes int
}

func (st stream) receive() (*savepb.Packet, error) {
	decode := decodePacket
	if st.outsidersBytes > 0 {
		decode = decodeOutsiders
	}
	return readBehind(st.link, stallTime, st.ahead, func() {}, decode)
}

func (st stream) send(packet *savepb.Packet) error {
	packet.Shard = st.of
	st.link.Send(wire.Group(savepb.Encode(packet)))
	ctx, cancel := context.WithTimeout(st.until, stallTime)
	defer cancel()
	return st.link.Drained(ctx)
}

func (st stream) sendPage(marks []*savepb.Mark) error {
	return st.send(&savepb.Packet{Kind: &savepb.Packet_Marks{Marks: &savepb.Marks{Marks: marks}}})
}

func (st stream) endTurn(progress *savepb.Progress) error {
	return st.send(&savepb.Packet{Kind: &savepb.Packet_End{End: progress}})
}

// pages returns the marks of some of the channels after a name, or none at the end. Nil has no marks.
type pages func(after string) ([]*savepb.Mark, error)

func (next pages) each(take func([]*savepb.Mark) error) error {
	for after := ""; next != nil; {
		marks, err := next(after)
		if err != nil || len(marks) == 0 {
			return err
		}
		if err := take(marks); err != nil {
			return err
		}
		after = marks[len(marks)-1].Channel
	}
	return nil
}

// endTurnInPages sends marks and then the end.
func (st stream) endTurnInPages(marks pages, progress *savepb.Progress) error {
	err := marks.each(func(page []*savepb.Mark) error {
		return st.send(&savepb.Packet{Kind: &savepb.Packet_Marks{Marks: &savepb.Marks{Marks: page, AsOf: progress}}})
	})
	if err != nil {
		return err
	}
	return st.endTurn(progress)
}

// sendPaced sends a run or pairs, and waits until the window has room for more.
func (st stream) sendPaced(w *window, packet *savepb.Packet) error {
	packet.Shard = st.of
	w.sent(time.Now(), packet.SizeVT())
	st.link.Send(wire.Group(savepb.Encode(packet)))
	ctx, cancel := context.WithTimeout(st.until, queueTarget)
	defer cancel()
	err := st.link.Drained(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		// On a narrow link a piece can outlast stallTime, and only the receiver can say that it still moves.
		err = nil
	}
	for err == nil && (w.full(time.Now()) || w.bytes > 0 && st.link.Backlog() > 0) {
		if _, err = st.receive(); err == nil {
			w.stored(time.Now())
		}
	}
	if err == nil && w.bytes == 0 {
		time.Sleep(w.rest(time.Now()))
	}
	return err
}

// readManifest is readTurn for a snapshot or a mending, whose marks it keeps in a list.
func (st stream) readManifest(take func(*savepb.Packet) error, marks *store.MarkList) (*replica.Manifest, error) {
	end, err := st.readTurn(take, marks.Add)
	if err != nil {
		return nil, err
	}
	return &replica.Manifest{Progress: end, Marks: marks.Pages, MarkBytes: marks.Bytes()}, nil
}

// readTurn reads up to the other side's end. It passes runs and pairs to take, and marks to takeMarks. Either may be nil.
func (st stream) readTurn(take func(*savepb.Packet) error, takeMarks func([]*savepb.Mark) error) (end *savepb.Progress, _ error) {
	if take != nil {
		st.link.WatchSlowFrames(func() {})
	}
	for held := 0; end == nil; {
		packet, err := st.receive()
		if err == nil && take != nil && (packet.GetRun() != nil || packet.GetPairs() != nil) {
			if err = take(packet); err == nil {
				err = st.acknowledge(packet)
			}
		}
		if err != nil {
			return nil, err
		}
		if marks := packet.GetMarks().GetMarks(); st.outsidersBytes > 0 && len(marks) > 0 {
			// A mark keeps its whole frame in memory.
			if held += max(markBytes(marks...), st.link.FrameBytes()); held > st.outsidersBytes {
				return nil, errors.New("the backup names far more channels than the shard has")
			}
		}
		if takeMarks != nil {
			if err := takeMarks(packet.GetMarks().GetMarks()); err != nil {
				return nil, err
			}
		}
		end = packet.GetEnd()
	}
	return end, nil
}

func (st stream) acknowledge(packet *savepb.Packet) error {
	return st.send(&savepb.Packet{Kind: &savepb.Packet_Stored{Stored: uint64(packet.SizeVT())}})
}

// sendMarks is the receiver's first turn.
func (st stream) sendMarks(disk *store.Shard) error {
	view, err := disk.View()
	if err != nil {
		return err
	}
	defer view.Close()
	return st.endTurnInPages(view.MarksAfter, view.Progress)
}

func parseRun(encoded []byte) (channel string, run chain.Run, err error) {
	var frame wire.Run
	if err := frame.UnmarshalVTUnsafe(encoded); err != nil {
		return "", run, err
	}
	run, err = chain.ParseRun(&frame)
	return frame.Channel, run, err
}
