package admit

import (
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// judgeDeletion decides, before the log, a deletion that would fail or change nothing. One that may go on is
// returned with the name of its message, under which others join its flight.
func (d *Desk) judgeDeletion(send *wire.Content, judge apply.Judge) (outcome apply.Outcome, target apply.Name, err error) {
	named := chain.IDFromBytes(send.Payload)
	if named.Stamp() > chain.Stamp(d.log.Progress().Stamp) {
		// Another seat may have applied the message first, or have deposed this one. Only the log can tell.
		return outcome, target, nil
	}
	message, err := judge.Retarget(send, d.log.Progress().Ends)
	if err == nil {
		outcome, err = judge.Deletion(send)
	}
	if err != nil || outcome.Decided() || message == nil {
		return outcome, target, err
	}
	// A message that a former seat has erased has no deletion yet.
	switch first, err := judge.DeletionOf(send.Channel, message); {
	case err != nil:
		return outcome, target, err
	case first != nil && string(first.User()) == send.User:
		return apply.Outcome{ID: first.ID()}, target, nil
	case first != nil:
		return apply.Outcome{ID: message.ID()}, target, nil
	}
	return outcome, apply.Name{Channel: send.Channel, ID: message.ID()}, nil
}
