package fleet

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// ReportEvery is how often a gateway reports what has changed.
	ReportEvery = time.Second
	// RestateEvery is how often it reports all its users' places.
	RestateEvery = 10 * time.Second
	// reporterSilence voids a gateway's places, since its peers have gone to others by then.
	reporterSilence = 5 * ReportEvery / 2
	// ShedAfter is how long a user must have too many places before a live device loses one. A device that has failed over
	// or moved counts twice until its old link has missed a ping, and that has been reported.
	ShedAfter = wire.PingEvery + 2*wire.BeatEvery + 4*ReportEvery
	// longestDebt bounds how long a user waits for a budget.
	longestDebt = 10 * time.Minute
	maxAccounts = 1 << 20
)

// Budget is one of a user's token buckets.
type Budget int

// The budgets, and their number.
const (
	Joins Budget = iota
	Reads
	Signals
	Budgets
)

func (b Budget) String() string { return [Budgets]string{"joins", "reads", "signals"}[b] }

// In returns a budget's field.
func (b Budget) In(usage *wire.UserUsage) *int64 {
	return [Budgets]*int64{&usage.Joins, &usage.Reads, &usage.Signals}[b]
}

// Limits are what one user may have of all gateways together.
type Limits struct {
	Places int
	// Rates are per second.
	Rates, Bursts [Budgets]float64
}

// Ledger adds up the gateways' reports on some users. It needs no storing, since they restate their places,
// and a budget that is forgotten gives one more burst. The zero value is empty.
type Ledger struct {
	accounts map[string]*account
	// heard has each gateway's last report.
	heard   map[string]time.Duration
	sweptAt time.Duration
}

type account struct {
	places []places
	// spent is what each budget lacked of its burst at spentAt.
	spent   [Budgets]float64
	spentAt time.Duration
}

type places struct {
	gateway string
	count   uint32
	at      time.Duration
}

// Take adds a gateway's report, and returns the users that have used half of any limit.
func (l *Ledger) Take(now time.Duration, gateway string, report *wire.Usage, limits Limits) (near []*wire.UserUsage) {
	if l.accounts == nil {
		l.accounts, l.heard = map[string]*account{}, map[string]time.Duration{}
	}
	if l.heard[gateway] = now; now-l.sweptAt > RestateEvery {
		l.sweep(now, limits)
	}
	for _, usage := range report.Users {
		a := l.accounts[usage.User]
		if a == nil && len(l.accounts) >= maxAccounts {
			continue
		} else if a == nil {
			a = &account{spentAt: now}
			l.accounts[strings.Clone(usage.User)] = a
		}
		answer := &wire.UserUsage{User: usage.User, Places: l.place(now, a, places{gateway, usage.Places, now})}
		isNear := answer.Places > 0 && 2*int(answer.Places+usage.Places) >= limits.Places
		a.refill(now, limits)
		for b := range Budgets {
			a.spent[b] = min(a.spent[b]+float64(max(*b.In(usage), 0)), limits.Bursts[b]+limits.Rates[b]*longestDebt.Seconds())
			*b.In(answer), isNear = int64(limits.Bursts[b]-a.spent[b]), isNear || 2*a.spent[b] > limits.Bursts[b]
		}
		if isNear {
			near = append(near, answer)
		}
	}
	return near
}

// place notes one gateway's places, and returns those of the others.
func (l *Ledger) place(now time.Duration, a *account, own places) (elsewhere uint32) {
	a.places = slices.DeleteFunc(a.places, func(p places) bool { return p.gateway == own.gateway })
	for _, p := range a.places {
		if now-l.heard[p.gateway] < reporterSilence {
			elsewhere += p.count
		}
	}
	if own.count > 0 {
		a.places = append(a.places, own)
	}
	return elsewhere
}

func (a *account) refill(now time.Duration, limits Limits) {
	for b := range Budgets {
		a.spent[b] = max(a.spent[b]-limits.Rates[b]*(now-a.spentAt).Seconds(), 0)
	}
	a.spentAt = now
}

func (l *Ledger) sweep(now time.Duration, limits Limits) {
	const unstated = 2*RestateEvery + ReportEvery
	l.sweptAt = now
	maps.DeleteFunc(l.heard, func(_ string, at time.Duration) bool { return now-at > unstated })
	maps.DeleteFunc(l.accounts, func(_ string, a *account) bool {
		a.places = slices.DeleteFunc(a.places, func(p places) bool { return now-p.at > unstated })
		a.refill(now, limits)
		return len(a.places) == 0 && a.spent == [Budgets]float64{}
	})
}
