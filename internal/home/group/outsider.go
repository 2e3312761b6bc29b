package group

import (
	"fmt"
	"sync"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
)

// A following backup needs only the right to tail, so what it can make a seat hold is bounded.
const (
	// maxFollowers is how many links one user may have to one seat.
	maxFollowers = 8
	// markOverhead stands for a mark's memory besides its fields.
	markOverhead = 256
	// spareMarkBytes are for the channels that a backup has and the seat lacks, as after a rollback.
	spareMarkBytes = 4 << 20
)

// followers counts a host's links of following backups.
type followers struct {
	mu    sync.Mutex
	links map[following]int
}

type following struct {
	user  string
	shard uint32
}

// enter reports whether there is a place for one more link. If so, leave must follow.
func (fs *followers) enter(who following) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.links[who] >= maxFollowers {
		return false
	}
	fs.links[who]++
	return true
}

func (fs *followers) leave(who following) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.links[who]--; fs.links[who] == 0 {
		delete(fs.links, who)
	}
}

// decodeOutsiders refuses a packet that would take far more memory than its bytes do.
func decodeOutsiders(encoded []byte) (*savepb.Packet, error) {
	if err := link.CheckParts(encoded, new(savepb.Packet)); err != nil {
		return nil, fmt.Errorf("garbled packet: %w", err)
	}
	return decodePacket(encoded)
}

func markBytes(marks ...*savepb.Mark) (bytes int) {
	for _, mark := range marks {
		bytes += mark.SizeVT() + markOverhead
	}
	return bytes
}

// fromOutsider returns the seat's end of a following backup's link. The backup's marks may take about twice what the seat's own would.
func (s *seat) fromOutsider(l *link.Link) (transfer, error) {
	t := s.over(l)
	view, err := s.disk.View()
	if err != nil {
		return t, err
	}
	defer view.Close()
	t.outsidersBytes = spareMarkBytes
	err = view.EachMark(func(mark *savepb.Mark) error {
		t.outsidersBytes += 2 * markBytes(mark)
		return nil
	})
	return t, err
}
