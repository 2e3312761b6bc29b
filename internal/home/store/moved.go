package store

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// FollowMoved returns the queries, with each one for a message that a force has displaced bound to that message's present seq.
func (v *View) FollowMoved(queries []*wire.Query) ([]*wire.Query, error) {
	if len(v.Progress.Ends) == 0 {
		return queries, nil
	}
	queries = slices.Clone(queries)
	for i, query := range queries {
		named := chain.IDFromBytes(query.MessageId)
		present, err := v.presentID(query.Channel, named)
		if err != nil {
			return nil, err
		} else if present != named {
			queries[i] = &wire.Query{Channel: query.Channel, BeforeSeq: present.Seq() + 1, Newest: true, Limit: query.Limit}
		}
	}
	return queries, nil
}
