package fleet_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/bridge/fleet"
	"github.com/shardline/shardline/internal/proto/wire"
)

// settle has all gateways choose at once, until none changes. It returns how many partners they have given up.
func settle(t *testing.T, cards []*wire.Gateway) (dropped int) {
	for range 10 {
		var chosen []fleet.Partners
		for _, card := range cards {
			chosen = append(chosen, fleet.Choose(card.Id, cards))
		}
		changed := false
		for i, card := range cards {
			for _, id := range card.Partners {
				if id != 0 && !slices.Contains(chosen[i][:], id) {
					dropped++
				}
			}
			changed, card.Partners = changed || fleet.PartnersOf(card) != chosen[i], chosen[i][:]
		}
		if !changed {
			return dropped
		}
	}
	t.Fatalf("the partners keep changing: %v", cards)
	return 0
}

func TestPartnersSpanTheZonesAreEvenAndMostlyStay(t *testing.T) {
	for seed := range uint64(20) {
		random, zones := rand.New(rand.NewPCG(seed, 1)), 1+int(seed%4)
		var cards []*wire.Gateway
		for size := 1; size <= 24; size++ {
			cards = append(cards, &wire.Gateway{Id: 1 + random.Uint32N(1<<31), Zone: fmt.Sprint(size % zones), Web: "ws://own"})
			slices.SortFunc(cards, func(a, b *wire.Gateway) int { return int(a.Id) - int(b.Id) })
			if dropped := settle(t, cards); dropped > 6 {
				t.Errorf("seed %d: gateway %d has made the others drop %d partners", seed, size, dropped)
			}
			zoneOf, load := map[uint32]string{}, map[uint32]int{}
			for _, card := range cards {
				zoneOf[card.Id] = card.Zone
			}
			for _, card := range cards {
				members, spanned := map[uint32]bool{}, map[string]bool{}
				for _, id := range slices.DeleteFunc(append(slices.Clone(card.Partners), card.Id), func(id uint32) bool { return id == 0 }) {
					members[id], spanned[zoneOf[id]] = true, true
					if load[id]++; size%zones == 0 && load[id] > 4 {
						t.Errorf("seed %d: one of %d gateways is in %d groups", seed, size, load[id])
					}
				}
				if len(members) != min(size, 3) || len(spanned) != min(size, zones, 3) {
					t.Errorf("seed %d: of %d gateways in %d zones, a group has %v in %v", seed, size, zones, members, spanned)
				}
			}
		}
	}
}

func TestNoGatewayIsAPartnerThatCannotKeepStandbys(t *testing.T) {
	cards := []*wire.Gateway{
		{Id: 1, Web: "ws://own", Partners: []uint32{2, 3}}, {Id: 2, Web: "ws://own", Closed: true},
		{Id: 3, Web: "ws://own", AgeMs: uint32(fleet.Silence.Milliseconds())}, {Id: 4}, {Id: 5, Web: "ws://own"},
	}
	if got := fleet.Choose(1, cards); got != (fleet.Partners{5, 0}) {
		t.Errorf("it has chosen %v", got)
	}
}

func TestASilentGatewaysPlacesStopCountingBeforeAnyAreShed(t *testing.T) {
	var ledger fleet.Ledger
	limits := fleet.Limits{Places: 4, Bursts: [...]float64{1, 1, 1}}
	report := &wire.Usage{Users: []*wire.UserUsage{{User: "ada", Places: 4}}}
	ledger.Take(time.Second, "frozen", report, limits)
	if near := ledger.Take(2*time.Second, "partner", report, limits); len(near) != 1 || near[0].Places != 4 {
		t.Errorf("at first the answer is %v", near)
	}
	if near := ledger.Take(time.Second+fleet.ShedAfter-fleet.ReportEvery, "partner", report, limits); len(near) > 0 {
		t.Errorf("later it is %v", near)
	}
}
