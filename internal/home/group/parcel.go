package group

import (
	"cmp"

	"github.com/shardline/shardline/internal/base/pipeline"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// leastParcelBytes keeps the cost of a packet small beside that of its records.
const leastParcelBytes = 16 << 10

// shipment is the sender's side of a snapshot. It packs runs into parcels of one size, since a quiet channel's run is
// one record. Each transfer keeps a parcel under way however narrow the link, so those that a bridge makes at once share one page's size.
type shipment struct {
	transfer
	refill *store.Refill
	paced  window
	// mayRead, unless it is nil, is asked before each parcel.
	mayRead func() *wire.Problem
	// singly is set for a receiver of a release before 0.9.0, which takes one run in a packet.
	singly bool
	parcel [][]byte
	bytes  int
}

// beginShipment reads the receiver's marks.
func (t transfer) beginShipment(mayRead func() *wire.Problem) (*shipment, error) {
	sh := &shipment{transfer: t, mayRead: mayRead}
	var err error
	sh.refill, err = t.disk.BeginRefill(func(take func([]*savepb.Mark) error) error {
		theirs, err := t.streamTurn(nil, take)
		sh.singly = !theirs.GetTakesParcels()
		return err
	}, sh.pack)
	sh.refill.Working = func() { t.link.Send(&wire.Ping{}) }
	return sh, err
}

// ship runs work that packs runs, and sends the last of them.
func (sh *shipment) ship(work func() error) error {
	sh.host.shipments.Add(1)
	defer sh.host.shipments.Add(-1)
	if err := work(); err != nil {
		return err
	}
	return sh.sendParcel()
}

func parcelBytes(shipments int) int { return max(chain.RunBytes/shipments, leastParcelBytes) }

func (sh *shipment) pack(channel string, run chain.Run) (err error) {
	for err == nil && run.Len() > 0 {
		full, through := parcelBytes(int(sh.host.shipments.Load())), run.After()
		for size := sh.bytes; through == run.After() || through < run.Through() && size < full; through++ {
			size += len(run.Record(through + 1))
		}
		part := run.Slice(run.After(), through)
		sh.host.metrics.snapshotBytes.Add(float64(part.Bytes()))
		encoded := savepb.Encode(part.Frame(channel, nil))
		sh.parcel, sh.bytes, run = append(sh.parcel, encoded), sh.bytes+len(encoded), run.Since(through)
		if sh.bytes >= full || sh.singly {
			err = sh.sendParcel()
		}
	}
	return err
}

func (sh *shipment) sendParcel() error {
	runs := sh.parcel
	if sh.parcel, sh.bytes = nil, 0; len(runs) == 0 {
		return nil
	}
	if sh.mayRead != nil {
		if problem := sh.mayRead(); problem != nil {
			return problem
		}
	}
	return sh.sendPaced(&sh.paced, &savepb.Packet{Kind: &savepb.Packet_Run{Run: runs[0]}, MoreRuns: runs[1:]})
}

func unpack(parcel *savepb.Packet) ([]ChannelRun, error) {
	runs := make([]ChannelRun, 0, 1+len(parcel.MoreRuns))
	for _, encoded := range append([][]byte{parcel.GetRun()}, parcel.MoreRuns...) {
		var frame wire.Run
		if err := frame.UnmarshalVTUnsafe(encoded); err != nil {
			return nil, err
		}
		run, err := chain.ParseRun(&frame)
		if err != nil {
			return nil, err
		}
		runs = append(runs, ChannelRun{Channel: frame.Channel, Run: run})
	}
	return runs, nil
}

// takeParcels reads a sender's turn. Hashing one parcel, staging the one before and syncing earlier ones go on at once.
func (st stream) takeParcels(to *store.Store, stage func([]ChannelRun) error) (*savepb.Manifest, error) {
	var staging, syncing pipeline.Stage
	unsynced := 0
	st.takeAnswers = true
	manifest, err := st.readTurn(func(parcel *savepb.Packet) error {
		runs, err := unpack(parcel)
		if err != nil {
			return err
		}
		return staging.Next(func() (err error) {
			if unsynced += parcel.SizeVT(); unsynced > syncBytes {
				unsynced, err = 0, syncing.Next(to.Sync)
			}
			if err == nil {
				err = stage(runs)
			}
			if err != nil {
				// The sender may be waiting for this parcel's answer, and so would the read of the next.
				st.link.Close()
				return err
			}
			return st.sayStored(parcel)
		})
	})
	return manifest, cmp.Or(staging.Wait(), syncing.Wait(), err)
}
