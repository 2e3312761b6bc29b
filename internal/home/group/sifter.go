package group

import (
	"github.com/shardline/shardline/internal/home/stranded"
)

// Sifter compares the bridge's idle copies with their shards' holders, and keeps the posts that those lack.
type Sifter struct {
	host  *Host
	files []*stranded.Files
}

func newSifter(h *Host) *Sifter {
	s := &Sifter{host: h}
	for shard := range uint32(len(h.config.Map.Shards)) {
		s.files = append(s.files, stranded.Open(h.config.FS, h.config.Dir, shard, h.config.Logger))
	}
	return s
}

// Sifter returns the bridge's.
func (h *Host) Sifter() *Sifter { return h.sifter }

// Files returns the stranded posts of one of the map's shards.
func (s *Sifter) Files(shard uint32) *stranded.Files { return s.files[shard] }
