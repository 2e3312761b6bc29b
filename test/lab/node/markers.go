package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/shardline/shardline"
)

const (
	// A peer reads its markers back after one write in markersPerRead, and whenever it returns.
	markersPerRead = 5
	markerRetry    = time.Second
)

// markers are a peer's read markers, in a channel of its own. Each write's value is higher than the last.
// They belong to one task of the present session.
type markers struct {
	written int
	// saved and begun have each marker's highest such value.
	saved, begun map[string]int
}

// sleepUntil waits for a time of the trace, and reports whether both the session and the trace go on then.
func (a *actor) sleepUntil(ctx context.Context, at int64) bool {
	if at >= a.cast.DurationMS {
		return false
	}
	select {
	case <-time.After(a.clock().Until(at)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// chatBesidePosts starts what a chat app does that no line of the trace says.
func (a *actor) chatBesidePosts(s *session) {
	if a.StandIn || len(a.Channels) == 0 {
		return
	}
	start := func(task func(*session, *rand.Rand)) {
		s.tasks.Go(func() {
			select {
			case <-a.cast.started:
				task(s, rand.New(rand.NewPCG(uint64(a.cast.Seed+a.clock().Now()), uint64(a.Number))))
			case <-s.ctx.Done():
			}
		})
	}
	if a.cast.MarkerGap > 0 {
		start(a.keepMarkers)
	}
	if a.cast.Typing {
		start(a.typeBeforePosts)
		start(a.seeTyping)
	}
}

func (a *actor) keepMarkers(s *session, random *rand.Rand) {
	if a.markers.saved == nil {
		a.markers = markers{saved: map[string]int{}, begun: map[string]int{}}
	}
	if a.clock().Now() > 0 {
		a.readMarkers(s)
	}
	for a.sleepUntil(s.ctx, max(a.clock().Now(), 0)+int64(random.ExpFloat64()*float64(a.cast.MarkerGap.Milliseconds()))) {
		a.writeMarker(s, a.Channels[random.IntN(min(len(a.Channels), screenChannels))])
		if random.IntN(markersPerRead) == 0 {
			a.readMarkers(s)
		}
	}
}

func (a *actor) markerChannel() string { return fmt.Sprint("markers/", a.Number) }

// writeMarker repeats nothing, since the next write makes up for one that has failed.
func (a *actor) writeMarker(s *session, name string) {
	m, began := &a.markers, time.Now()
	m.written++
	m.begun[name] = m.written
	err := s.client.setState(s.ctx, a.markerChannel(), name, strconv.Itoa(m.written))
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil {
		m.saved[name] = m.written
		a.figures.Marker.Add(time.Since(began).Microseconds(), 1)
	} else if s.ctx.Err() == nil {
		a.figures.Counters.Add(map[string]int64{"markers_unsaved": 1})
	}
}

func (a *actor) readMarkers(s *session) {
	values, err := s.client.state(s.ctx, a.markerChannel())
	for err != nil && a.sleepUntil(s.ctx, a.clock().Now()+retryAfter(err).Milliseconds()) {
		values, err = s.client.state(s.ctx, a.markerChannel())
	}
	if err != nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.figures.Counters.Add(map[string]int64{"marker_reads": 1})
	if err := a.markers.check(values); err != nil {
		a.fail("%v", err)
	}
}

func retryAfter(err error) time.Duration {
	if refused, ok := errors.AsType[*shardline.RefusedError](err); ok {
		return max(refused.RetryAfter, markerRetry)
	}
	return markerRetry
}

func (m *markers) check(values map[string]string) error {
	names := maps.Clone(m.saved)
	for name := range values {
		names[name] = m.saved[name]
	}
	for name, least := range names {
		if value, _ := strconv.Atoi(values[name]); value < max(least, 1) || value > m.begun[name] {
			return fmt.Errorf("read %q as its marker of %q, having saved %d and begun %d", values[name], name, least, m.begun[name])
		}
	}
	return nil
}
