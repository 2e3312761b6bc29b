package store

import (
	"bytes"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
)

// keySums checks the index of send keys in one reading, where looking each key up would cost a large store a block for every message.
// For each period it adds up a hash of every key and ID that the records call for, and takes away those that the index has.
// A period that is left with nothing lacks no key. Any other may only have keys to spare, so its keys are then looked up.
type keySums struct {
	seed maphash.Seed
	open map[period]uint64
}

func newKeySums() *keySums { return &keySums{maphash.MakeSeed(), map[period]uint64{}} }

// summable leaves out the keys of state logs, which are trimmed in any period at any time.
func summable(hash []byte) bool { return !bytes.HasPrefix(hash, []byte(stateNamesPrefix)) }

func (k *keySums) weigh(hash [nameHashBytes]byte, id chain.ID) uint64 {
	return maphash.Comparable(k.seed, [...][nameHashBytes]byte{hash, id})
}

func (k *keySums) owe(key owedKey) { k.open[periodOf(key.id.Stamp())] += k.weigh(key.hash, key.id) }

// credit takes one entry of the index. An ID is there twice if both a snapshot and the log have brought its record.
func (k *keySums) credit(hash, ids []byte) {
	if len(hash) != nameHashBytes || !summable(hash) {
		return
	}
	for at := 0; at+idBytes <= len(ids); at += idBytes {
		id := chain.ID(ids[at:])
		p := periodOf(id.Stamp())
		if sum, owed := k.open[p]; owed && !hasID(ids[:at], func(earlier chain.ID) bool { return earlier == id }) {
			k.open[p] = sum - k.weigh([nameHashBytes]byte(hash), id)
		}
	}
}

// settle reads the index, and leaves open only the periods whose sums it does not match.
func (k *keySums) settle(s *Shard, wait pace) error {
	for next, upper := s.bounds(kindName); next != nil; {
		from, size := next, 0
		next = nil
		err := s.store.scan(s.store.db, from, upper, func(key, ids []byte) (bool, error) {
			if size >= chain.RunBytes {
				next = slices.Clone(key)
				return false, nil
			}
			size += len(key) + len(ids)
			k.credit(key[prefixBytes:], ids)
			return true, nil
		})
		if err == nil {
			err = wait(size)
		}
		if err != nil {
			return err
		}
	}
	maps.DeleteFunc(k.open, func(_ period, sum uint64) bool { return sum == 0 })
	return nil
}
