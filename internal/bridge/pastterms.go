package bridge

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/identity"
)

const (
	termsNote = "terms.1"
	keptTerms = 16
	// termsDelay keeps the note's writes away from the elections that cause them.
	termsDelay = time.Second
)

// pastTerms has a mark of each of a shard's latest terms, which is the last one once the term is over.
// A force's survivor may be many elections behind, and only the start of the very next term shows
// which of its entries were never committed.
type pastTerms struct {
	network identity.Key
	changed chan struct{}

	mu sync.Mutex
	// byShard's lists are replaced, never changed.
	byShard map[uint32][]marks.Mark
}

// recallPastTerms believes only intact lines of this network.
func recallPastTerms(notes notebook, network identity.Key) *pastTerms {
	p := &pastTerms{network: network, byShard: map[uint32][]marks.Mark{}}
	inside, outside := notes.read(termsNote)
	for line := range strings.Lines(string(outside) + "\n" + string(inside)) {
		var shard uint32
		var m marks.Mark
		if _, err := fmt.Sscan(line, &shard, &m.Epoch, &m.Term, &m.Index, &m.TermStart); err == nil && line == p.line(shard, m) {
			p.add(shard, m)
		}
	}
	p.changed = make(chan struct{}, 1)
	return p
}

func (p *pastTerms) line(shard uint32, m marks.Mark) string {
	fields := fmt.Sprint(shard, m.Epoch, m.Term, m.Index, m.TermStart)
	return fmt.Sprintf("%s %08x\n", fields, crc32.ChecksumIEEE([]byte(p.network.String()+fields)))
}

func (p *pastTerms) add(shard uint32, more ...marks.Mark) {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := slices.DeleteFunc(slices.Concat(p.byShard[shard], more), func(m marks.Mark) bool { return m.Index == 0 })
	slices.SortFunc(all, func(a, b marks.Mark) int { return b.Compare(a) })
	all = slices.CompactFunc(all, sameTerm)
	p.byShard[shard] = all[:min(len(all), keptTerms)]
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

func sameTerm(a, b marks.Mark) bool { return a.Epoch == b.Epoch && a.Term == b.Term }

func (p *pastTerms) of(shard uint32) []marks.Mark {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.byShard[shard]
}

func (p *pastTerms) all() map[uint32][]marks.Mark {
	p.mu.Lock()
	defer p.mu.Unlock()
	return maps.Clone(p.byShard)
}

// keepPastTerms needs the data folder's lock.
func (k *markKeeper) keepPastTerms() {
	for done := k.server.Hub.Context().Done(); ; {
		select {
		case <-k.pastTerms.changed:
		case <-done:
			return
		}
		select {
		case <-time.After(termsDelay):
		case <-done:
		}
		var text []byte
		for shard, past := range k.pastTerms.all() {
			for _, mark := range past {
				text = append(text, k.pastTerms.line(shard, mark)...)
			}
		}
		if err := k.notes.write(termsNote, text); err != nil {
			k.notes.logger.Warn("the shards' past terms cannot be stored", "error", err)
		}
	}
}
