package group

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
)

// keepReplaced comes before some writes. After a rollback that nobody has noticed, an entry that they replace can be
// the last copy of an acknowledged post. Its posts are kept at once, since the holders may be waiting for this seat.
// It reports false if the seat has stopped first.
func (s *seat) keepReplaced(writes ...*replica.Write) bool {
	posts, err := s.disk.ReplacedBy(writes...)
	if err != nil {
		s.host.fail(err)
		return false
	} else if len(posts) == 0 {
		return true
	}
	for pause := time.Duration(0); rest(s.ctx, pause); pause = time.Second {
		if err = s.host.sifter.files[s.shard].Add(posts); err == nil {
			s.host.sifter.unasked.Store(s.shard, true)
			return true
		}
		s.logger.Warn("the seat waits until it can keep the posts of the log entries that it replaces", "error", err)
	}
	return false
}

// askAboutReplaced does not wait for the next minute, since the holders have most such posts.
func (s *Sifter) askAboutReplaced(ctx context.Context) (failures error) {
	for shard := range uint32(len(s.files)) {
		if _, due := s.unasked.LoadAndDelete(shard); !due {
			continue
		}
		if err := s.AskAgain(ctx, shard); err != nil {
			s.unasked.Store(shard, true)
			failures = errors.Join(failures, err)
		}
	}
	return failures
}
