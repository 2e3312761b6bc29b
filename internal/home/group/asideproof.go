package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// mostUnasked bounds the marks of a damaged-N folder that are in memory.
const mostUnasked = 32 * store.MarksPerPage

// asideProof is what the other holders have said of the messages in a damaged-N folder.
type asideProof struct {
	// tables are the files that have nothing but records of one shard.
	tables map[uint32][]store.AsideTable
	// unproven says why, for each shard of which not every other holder has vouched for all.
	unproven map[uint32]error
	// unread is the failure of a file that could not be compared.
	unread error
}

// failure is nil if the holders have every message of the folder, and is errUnique if they lack one.
func (p asideProof) failure() error {
	failures := p.unread
	for shard, err := range p.unproven {
		failures = errors.Join(failures, fmt.Errorf("shard %d: %w", shard, err))
	}
	return failures
}

// provenTables can go while the rest of the folder stays.
func (p asideProof) provenTables() (proven []store.AsideTable) {
	for shard, tables := range p.tables {
		if p.unproven[shard] == nil {
			proven = append(proven, tables...)
		}
	}
	return proven
}

// proveAside reads a whole folder, and asks the holders to vouch for it as they do for a leftover.
func (h *Host) proveAside(ctx context.Context, s *store.Store, m *netmap.Map, name string) (asideProof, error) {
	paths, err := h.folder.FilesOfAside(name)
	if err != nil {
		return asideProof{}, err
	}
	proof := asideProof{tables: map[uint32][]store.AsideTable{}, unproven: map[uint32]error{}}
	unasked, count := map[uint32][]*savepb.Mark{}, 0
	for i := 0; i < len(paths) && ctx.Err() == nil; i++ {
		file, err := s.ReadAside(m, paths[i])
		proof.unread = cmp.Or(proof.unread, err)
		for shard, marks := range file.Marks {
			unasked[shard], count = append(unasked[shard], marks...), count+len(marks)
			if file.OnlyRecords && len(file.Marks) == 1 {
				proof.tables[shard] = append(proof.tables[shard], file.AsideTable)
			}
		}
		if count < mostUnasked && i < len(paths)-1 {
			continue
		}
		for shard, marks := range unasked {
			if proof.unproven[shard] != nil {
				continue
			}
			question := &savepb.Vouch{Epoch: m.Shards[shard].Epoch, MayExpire: math.MaxUint64}
			if _, err := h.askHolders(ctx, m, shard, question, func() pages { return pagesOf(marks) }); err != nil {
				proof.unproven[shard] = err
			}
		}
		clear(unasked)
		count = 0
	}
	return proof, ctx.Err()
}

// pagesOf can be read once. The marks need not be in order.
func pagesOf(marks []*savepb.Mark) pages {
	return func(string) (page []*savepb.Mark, _ error) {
		size := min(len(marks), store.MarksPerPage)
		page, marks = marks[:size], marks[size:]
		return page, nil
	}
}
