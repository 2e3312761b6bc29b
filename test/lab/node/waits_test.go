package node

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/peer/mesh"
	"github.com/shardline/shardline/test/lab/record"
)

const ms = time.Millisecond

func TestADeliveryIsSplitByItsRoute(t *testing.T) {
	for want, route := range map[record.Stages]shardline.Route{
		{record.ToHome: 10, record.AtBridges: 980, record.AtReader: 10}: {Source: mesh.BridgePush, Arrived: 10 * ms, Age: 400 * ms},
		{record.ToHome: 10, record.InRepair: 990}:                       {Source: mesh.Repair},
		{record.ToHome: 10, record.AtBridges: 390, record.AmongRelays: 600}: {
			Source: mesh.ParentPush, Relays: []time.Duration{200 * ms, 240 * ms}, Age: 800 * ms},
		{record.ToHome: 10, record.Untraced: 990}: {},
	} {
		if got := stagesOf(10, 1000, route, route.Source != ""); got != want {
			t.Errorf("%+v is split into %v, not %v", route, got, want)
		}
	}
}

func TestAReturnIsSplitAtTheDialThatWasWelcomed(t *testing.T) {
	began := time.Now()
	at := func(after time.Duration) time.Time { return began.Add(after * ms) }
	e := &entry{dials: []dial{{7, at(30), at(40)}, {7, at(500), at(520)}, {8, at(600), at(610)}}}
	if wait, _, ok := e.split(began, at(1000), at(3000)); ok {
		t.Errorf("without a welcome it is split into %+v", wait)
	}
	e.noteWelcome("", at(100))
	e.noteWelcome("bridge-7", at(900))
	e.noteWelcome("bridge-8", at(950))
	want := record.Wait{Dials: 3, Stages: record.Stages{30, 470, 20, 380, 100, 2000}}
	if wait, server, _ := e.split(began, at(1000), at(3000)); wait != want || server != 7 {
		t.Errorf("it is split into %+v at bridge %d, not %+v", wait, server, want)
	}
}
