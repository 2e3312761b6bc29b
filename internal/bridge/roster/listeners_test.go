package roster

import (
	"testing"

	"github.com/shardline/shardline/internal/bridge/signals"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestManyPhonesGetWritesOfTheirOwnOnlyForTheSignalsOfSmallChannels(t *testing.T) {
	for _, c := range []struct {
		phones, listeners int
		prompt            bool
	}{{manyPhones, fewListeners, true}, {manyPhones, fewListeners + 1, false}, {100, fewListeners + 1, true}} {
		h, courier := newHall(t, c.phones), signals.NewCourier(oneHome{})
		h.ServeSignals(courier)
		for link := range wire.LinkID(c.listeners) {
			h.Receive(h.now, link+1, wire.Wrap(&wire.Listen{Adds: []*wire.Listening{{Channel: "0", Signals: true}}}))
		}
		h.wait(2 * slotTime)
		signal := &wire.Signal{User: "ada", Payload: []byte("typing"), LifetimeMs: 6000, Stamp: h.now.Microseconds()}
		courier.Take(h.now.Milliseconds(), "", &wire.Boards{Boards: []*wire.Board{{Channel: "0", Signals: []*wire.Signal{signal}, Count: 1}}}, h.BoardChanged)
		if h.wait(2 * slotTime); (h.phones[1].signals == 1) != c.prompt {
			t.Errorf("%+v: a phone has %d signals at once", c, h.phones[1].signals)
		}
		if h.wait(wire.BeatEvery + lateSlots*slotTime); h.phones[1].signals != 1 {
			t.Errorf("%+v: a phone has %d signals after a beat", c, h.phones[1].signals)
		}
	}
}
