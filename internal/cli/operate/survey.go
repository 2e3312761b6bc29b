package operate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// visitTime bounds the wait for one bridge's report.
	visitTime     = 5 * time.Second
	guestLifetime = time.Hour
)

var errLate = fmt.Errorf("no answer in %v", visitTime)

// Report is what one bridge says of itself, or why it says nothing.
type Report struct {
	Name   string              `json:"name"`
	Error  string              `json:"error,omitempty"`
	Status *bridge.Status      `json:"status,omitempty"`
	User   *serving.UserStatus `json:"user,omitempty"`

	// held is the bridge's map as the visit began, and digest that of its map as it answered.
	held   *netmap.Map
	digest uint64
	// late is set if the bridge took the link, and then did not answer in time.
	late bool
	// The rest are as in bridge.Inspection.
	refusal       string
	expiring      map[uint32]group.Expiring
	pastTerms     map[uint32][]marks.Mark
	inDoubt       []uint32
	awaitedMap    uint64
	heard         map[uint32]replica.Record
	emptied       bool
	notesBehind   bool
	notesFrozen   bool
	expiredBefore map[uint32]time.Time
	expiredScopes map[uint32][]group.ExpiredScope
}

// Seat returns the bridge's seat in a shard, or nil if it reports none.
func (r Report) Seat(shard uint32) *bridge.ShardStatus {
	if r.Status != nil {
		for i, seat := range r.Status.Shards {
			if seat.Shard == shard {
				return &r.Status.Shards[i]
			}
		}
	}
	return nil
}

// Survey has a report for each bridge, in the map's order.
type Survey []Report

// Of returns the named bridge's report.
func (s Survey) Of(name string) Report {
	if i := slices.IndexFunc(s, func(r Report) bool { return r.Name == name }); i >= 0 {
		return s[i]
	}
	return Report{Name: name, Error: "it is not in the map"}
}

// Survey asks every bridge how it is, and about a channel if one is named. The folder keeps
// every fact that any of them holds.
func (n *Network) Survey(ctx context.Context, channel string) (Survey, error) {
	return n.survey(ctx, visit{channel: channel})
}

// SurveyUser is Survey, about a user.
func (n *Network) SurveyUser(ctx context.Context, user string) (Survey, error) {
	return n.survey(ctx, visit{user: user})
}

// CountExpiring returns how many of a scope's messages lie before a time, and whether every shard has counted all of its own.
func (n *Network) CountExpiring(ctx context.Context, scope expiry.Scope, before time.Time) (messages uint64, whole bool, _ error) {
	survey, err := n.survey(ctx, visit{channel: scope.Name, prefix: scope.Prefix, expiringBefore: max(chain.StampAt(before), 1)})
	counts := map[uint32]group.Expiring{}
	for _, report := range survey {
		maps.Copy(counts, report.expiring)
	}
	whole = len(counts) == len(n.Map.Shards)
	for _, count := range counts {
		messages, whole = messages+count.Messages, whole && count.Whole
	}
	return messages, whole, err
}

func (n *Network) survey(ctx context.Context, v visit) (Survey, error) {
	for {
		asked := n.Map
		survey, err := n.visitAll(ctx, n.Map.Bridges, v)
		if err = cmp.Or(err, n.learnFrom(survey)); err != nil || n.Map == asked {
			return survey, err
		}
	}
}

func (n *Network) learnFrom(survey Survey) (err error) {
	for _, report := range survey {
		if report.held != nil && err == nil {
			err = n.Learn(report.held)
		}
	}
	return err
}

// visit is one guest link to a bridge.
type visit struct {
	channel, user string
	publish       bool
	// expiringBefore, if set, asks for a count in the channel, or under it as a prefix.
	expiringBefore chain.Stamp
	prefix         bool
	// order, if set, stays in effect at the bridge until the context ends.
	order string
	// giveUp, if set, makes the visit reserve its bridge until the context ends. It is called if another has.
	giveUp context.CancelCauseFunc

	own *netmap.Map
	guest
}

func (n *Network) visitAll(ctx context.Context, bridges []netmap.Bridge, v visit) (_ Survey, err error) {
	if v.guest, err = n.newGuest(access.Grant{Operator: true}, guestLifetime); err != nil {
		return nil, err
	}
	v.own = n.Map
	survey := make(Survey, len(bridges))
	var visits sync.WaitGroup
	for i, target := range bridges {
		visits.Go(func() {
			survey[i].Name = target.Name
			err := v.run(ctx, target, &survey[i])
			if problem, _ := errors.AsType[*wire.Problem](err); v.publish && problem.GetCode() == wire.Code_CODE_DENIED {
				// The bridge judged the grant by the issuers of the map that it had before this visit.
				err = v.run(ctx, target, &survey[i])
			}
			if err != nil {
				survey[i].Error, survey[i].Status, survey[i].late = err.Error(), nil, errors.Is(err, errLate)
			}
			survey[i].useNamesOf(v.own)
		})
	}
	visits.Wait()
	return survey, context.Cause(ctx)
}

func (v visit) run(ctx context.Context, target netmap.Bridge, report *Report) error {
	answer, err := v.inspect(ctx, target, report)
	if err != nil {
		return err
	}
	return v.read(answer, report)
}

// inspect returns a bridge's or a gateway's answer, and notes its map in the report.
func (v visit) inspect(outer context.Context, target netmap.Bridge, report *Report) ([]byte, error) {
	ctx, cancel := context.WithTimeout(outer, visitTime)
	defer cancel()
	l, err := v.endpoint.Dial(ctx, target.Address, target.Key)
	if err != nil {
		return nil, err
	}
	keepOpen := context.AfterFunc(ctx, l.Close)
	l.Queue(v.hello())
	if v.publish {
		l.Queue(wire.SignedMap(v.own.Signed))
	}
	l.Send(&wire.Inspect{Channel: v.channel, User: v.user, Reserve: v.giveUp != nil, Order: v.order, Prefix: v.prefix, ExpiringBefore: uint64(v.expiringBefore)})
	for {
		frame, err := l.Read()
		switch {
		case ctx.Err() != nil:
			return nil, errLate
		case err != nil:
			return nil, err
		case frame.GetGoodbye() != nil:
			return nil, frame.GetGoodbye()
		case frame.GetMap() != "" && report.held == nil:
			if report.held, err = netmap.Parse(frame.GetMap(), v.own.Network); err != nil {
				return nil, err
			}
		case frame.GetReport() != nil:
			if (v.giveUp != nil || v.order != "") && keepOpen() {
				context.AfterFunc(outer, l.Close)
			}
			return frame.GetReport(), nil
		}
	}
}

func (v visit) read(text []byte, report *Report) error {
	var answer bridge.Inspection
	if err := json.Unmarshal(text, &answer); err != nil {
		return err
	}
	if report.Status, report.User = &answer.Status, answer.User; answer.Taken && v.giveUp != nil {
		v.giveUp(errReserved)
	}
	report.refusal, report.pastTerms, report.inDoubt, report.digest = answer.Refusal, answer.PastTerms, answer.InDoubt, answer.MapDigest
	report.awaitedMap, report.emptied, report.heard = answer.AwaitedMap, answer.Emptied, map[uint32]replica.Record{}
	report.notesBehind, report.notesFrozen, report.expiredBefore = answer.NotesBehind, answer.NotesFrozen, answer.ExpiredBefore
	report.expiredScopes = answer.ExpiredScopes
	report.expiring = answer.Expiring
	for shard, record := range answer.Heard {
		report.heard[shard], _ = replica.ParseRecord(record)
	}
	return nil
}
