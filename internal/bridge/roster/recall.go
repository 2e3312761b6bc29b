package roster

import "github.com/shardline/shardline/internal/proto/chain"

func (ch *channels) recall(channel string, epoch uint32, head chain.ID, after, through uint64) (runs []chain.Run) {
	t := ch.topics.Get(channel)
	if t == nil || t.epoch != epoch || head.Seq() == 0 || !t.window.Head.Known {
		return nil
	}
	if last, held := t.next(head.Seq() - 1); !held || last.Record(head.Seq()).ID() != head {
		return nil
	}
	// The window hears of a deletion only with its seal.
	var deleted []chain.ID
	for _, run := range t.unsealed {
		deleted = append(deleted, run.Deleted()...)
	}
	for after < through {
		run, held := t.next(after)
		if !held {
			return nil
		}
		runs, after = append(runs, run.Slice(after, through).Erase(deleted)), min(run.Through(), through)
	}
	return runs
}

// next returns some records that directly follow a seq, sealed or not.
func (t *topic) next(after uint64) (chain.Run, bool) {
	if run, held := t.window.Next(after); held {
		return run, true
	}
	for _, run := range t.unsealed {
		if t.unsealed[0].After() == t.window.Head.Seq && run.After() <= after && after < run.Through() {
			return run.Since(after), true
		}
	}
	return chain.Run{}, false
}

// newest returns the last seq that has come, sealed or not.
func (t *topic) newest() uint64 {
	if n := len(t.unsealed); n > 0 {
		return t.unsealed[n-1].Through()
	}
	return t.window.Head.Seq
}

// hashAt returns the chain hash at a seq, if all that has come after it is here too.
func (t *topic) hashAt(seq uint64) (chain.Hash, bool) {
	if len(t.unsealed) > 0 && t.unsealed[0].After() != t.window.Head.Seq {
		// The feed has jumped.
		return chain.Hash{}, false
	}
	for _, run := range t.unsealed {
		if run.After() < seq && seq <= run.Through() {
			return run.HashAt(seq), true
		}
	}
	return t.window.HashAt(seq)
}
