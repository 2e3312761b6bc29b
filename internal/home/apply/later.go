package apply

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/wire"
)

// Overtaken decides the repeat of a write if a later write that it names has been saved. Only the leader asks, before the log.
func (j Judge) Overtaken(send *wire.Content, later *wire.LaterWrite) (Outcome, error) {
	record, err := j.kept(Name{Channel: send.Channel, User: send.User, Key: later.Key})
	if record == nil || len(later.Salts) > 0 && !slices.ContainsFunc(later.Salts, record.HasSalt) {
		return Outcome{}, err
	}
	return Outcome{ID: record.ID(), Overtaken: true}, nil
}
