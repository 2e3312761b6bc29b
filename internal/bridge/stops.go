package bridge

import (
	"fmt"
	"hash/crc32"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/identity"
)

const stopsNote = "stops.1"

// seatStops keeps each seat's replica.Stop through a restart, after which the seat's log may no longer show the rollback.
type seatStops struct {
	network identity.Key
	notes   notebook
	// writing lets one write go at a time, so that a disk which hangs holds no seat up.
	writing sync.Mutex
	byShard sync.Map
}

// recallStops believes only intact lines of this network.
func recallStops(notes notebook, network identity.Key) *seatStops {
	s := &seatStops{network: network, notes: notes}
	inside, outside := notes.read(stopsNote)
	for line := range strings.Lines(string(outside) + "\n" + string(inside)) {
		var shard uint32
		var stop replica.Stop
		var by string
		_, err := fmt.Sscan(line, &shard, &stop.Epoch, &by)
		if err == nil && stop.By.UnmarshalText([]byte(by)) == nil && line == s.line(shard, stop) && stop.Epoch >= s.of(shard).Epoch {
			s.byShard.Store(shard, stop)
		}
	}
	return s
}

func (s *seatStops) line(shard uint32, stop replica.Stop) string {
	fields := fmt.Sprint(shard, stop.Epoch, stop.By)
	return fmt.Sprintf("%s %08x\n", fields, crc32.ChecksumIEEE([]byte(s.network.String()+fields)))
}

func (s *seatStops) of(shard uint32) replica.Stop {
	value, _ := s.byShard.Load(shard)
	stop, _ := value.(replica.Stop)
	return stop
}

func (s *seatStops) holds(shard, epoch uint32) bool {
	stop := s.of(shard)
	return stop != replica.Stop{} && stop.Epoch == epoch
}

// store needs the data folder's lock.
func (s *seatStops) store() {
	s.writing.Lock()
	defer s.writing.Unlock()
	var text []byte
	for shard, stop := range s.byShard.Range {
		text = append(text, s.line(shard.(uint32), stop.(replica.Stop))...)
	}
	if err := s.notes.write(stopsNote, text); err != nil {
		s.notes.logger.Error("a shard that was rolled back may go on after a restart", "error", err)
	}
}

func (k *markKeeper) noteStop(shard uint32, stop replica.Stop) {
	k.stops.byShard.Store(shard, stop)
	k.server.Hub.Queue(hub.Live, func(time.Duration) { k.server.Hub.Go(k.stops.store) })
}
