package bridge

import (
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/identity"
)

const (
	gapsNote = "gaps.1"
	// keptGaps is twice what a shard keeps, since these may be of several histories.
	keptGaps = 512
	// gapsPause lets the shards that one fault has struck share a write.
	gapsPause = 200 * time.Millisecond
)

// pastGaps has the gaps that each shard has told this bridge in its latest epoch, in all the histories that rollbacks have
// given it. A force's survivor finds by them whether a reader can have had another history than its copy's.
type pastGaps struct {
	network identity.Key
	changed chan struct{}

	mu      sync.Mutex
	byShard map[uint32]epochGaps
}

// epochGaps has an empty gap at first, which says that the shard has been heard. Its list is replaced, never changed.
type epochGaps struct {
	epoch uint32
	gaps  [][2]uint64
}

// recallPastGaps believes only intact lines of this network.
func recallPastGaps(notes notebook, network identity.Key) *pastGaps {
	p := &pastGaps{network: network, byShard: map[uint32]epochGaps{}}
	inside, outside := notes.read(gapsNote)
	for line := range strings.Lines(string(outside) + "\n" + string(inside)) {
		var shard, epoch uint32
		var gap [2]uint64
		if _, err := fmt.Sscan(line, &shard, &epoch, &gap[0], &gap[1]); err == nil && line == p.line(shard, epoch, gap) {
			p.add(shard, epoch, gap[:])
		}
	}
	p.changed = make(chan struct{}, 1)
	return p
}

func (p *pastGaps) line(shard, epoch uint32, gap [2]uint64) string {
	fields := fmt.Sprint(shard, epoch, gap[0], gap[1])
	return fmt.Sprintf("%s %08x\n", fields, crc32.ChecksumIEEE([]byte(p.network.String()+fields)))
}

// add takes a shard's word, and any gaps that it has told.
func (p *pastGaps) add(shard, epoch uint32, told follow.Gaps) {
	p.mu.Lock()
	defer p.mu.Unlock()
	before, heard := p.byShard[shard]
	if heard && (epoch < before.epoch || epoch == before.epoch && len(told) == 0) {
		return
	}
	gaps := [][2]uint64{{}}
	if epoch == before.epoch {
		gaps = append(gaps, before.gaps...)
	}
	for i := 1; i < len(told); i += 2 {
		gaps = append(gaps, [2]uint64{told[i-1], told[i]})
	}
	slices.SortFunc(gaps, func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) })
	gaps = slices.Compact(gaps)
	p.byShard[shard] = epochGaps{epoch, gaps[max(len(gaps)-keptGaps, 0):]}
	if epoch != before.epoch || !slices.Equal(p.byShard[shard].gaps, before.gaps) {
		select {
		case p.changed <- struct{}{}:
		default:
		}
	}
}

// of returns no gaps only for a shard that has never been heard.
func (p *pastGaps) of(shard uint32) (gaps follow.Gaps, epoch uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, gap := range p.byShard[shard].gaps {
		gaps = append(gaps, gap[:]...)
	}
	return gaps, p.byShard[shard].epoch
}

func (p *pastGaps) encode() (text []byte) {
	p.mu.Lock()
	all := maps.Clone(p.byShard)
	p.mu.Unlock()
	for _, shard := range slices.Sorted(maps.Keys(all)) {
		for _, gap := range all[shard].gaps {
			text = append(text, p.line(shard, all[shard].epoch, gap)...)
		}
	}
	return text
}

// keep needs the data folder's lock.
func (p *pastGaps) keep(ctx context.Context, notes notebook, logger *slog.Logger) {
	for ctx.Err() == nil || len(p.changed) > 0 {
		select {
		case <-p.changed:
		case <-ctx.Done():
			continue
		}
		if err := notes.write(gapsNote, p.encode()); err != nil {
			logger.Warn("the shards' gaps cannot be stored", "error", err)
		}
		select {
		case <-time.After(gapsPause):
		case <-ctx.Done():
		}
	}
}
