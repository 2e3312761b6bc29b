package store

import (
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// prepared is a walk's next messages, which it has merged while its last answer was on its way.
type prepared struct {
	messages []byte
	// through is where the walk stands once they have been taken.
	through chain.Stamp
	// revisions are those at which they were read.
	revisions *[revisionSlots]uint64
}

// PrepareTail reads the answer that follows a place, if a walk waits there. The tail's next request waits for that.
func (s *Shard) PrepareTail(place *wire.TailPlace) {
	at, done := chain.Stamp(place.Stamp), make(chan struct{})
	if _, busy := s.tails.preparing.LoadOrStore(at, done); busy {
		return
	}
	defer close(done)
	defer s.tails.preparing.Delete(at)
	w := s.tails.resume(place.Epoch, at)
	if w == nil {
		return
	}
	v, err := s.tailView()
	if err != nil {
		return
	}
	defer v.Close()
	// The request meets any error again, when it finds no walk.
	if v.Epoch != w.epoch {
		return
	}
	if err := w.prepare(v); err == nil {
		s.tails.park(w)
	}
}

func (t *tails) awaitPrepared(at chain.Stamp) {
	if done, busy := t.preparing.Load(at); busy {
		<-done.(chan struct{})
	}
}

func (w *walk) prepare(v tailView) error {
	if len(w.prepared.messages) > 0 {
		return nil
	}
	at, left := w.at, w.left
	messages, err := w.take(v, wire.MaxTailBytes)
	w.prepared, w.at, w.left = prepared{messages, w.at, v.counts}, at, left
	return err
}

// takePrepared is take for a walk that has prepared some messages.
func (w *walk) takePrepared(v tailView, size int) ([]byte, error) {
	all, rest := w.prepared.messages, w.prepared.messages
	for len(rest) > 0 && len(all)-len(rest) < size {
		var record chain.Record
		_, record, rest, _ = chain.NextNamed(rest)
		w.at, w.left = record.ID().Stamp(), w.left-1
	}
	taken, readAt := all[:len(all)-len(rest)], w.prepared.revisions
	if w.prepared.messages = rest; len(rest) == 0 {
		w.at, w.prepared = w.prepared.through, prepared{}
	}
	if *readAt == *v.counts {
		return taken, nil
	}
	return v.reread(taken, readAt)
}

// reread replaces the messages of each channel in which any may have been erased since they were read.
func (v tailView) reread(messages []byte, readAt *[revisionSlots]uint64) (current []byte, err error) {
	for len(messages) > 0 {
		channel, record, rest, _ := chain.NextNamed(messages)
		name := string(channel)
		if readAt[revisionSlot(name)] != v.revision(name) {
			if record, _, err = v.shard.record(name, record.ID()); err != nil {
				return nil, err
			} else if record == nil {
				return nil, errExpired
			}
		}
		current, messages = chain.AppendNamed(current, name, record), rest
	}
	return current, nil
}
