package apply

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/wire"
)

// ErrNotUnderstood marks an entry of a later release. A seat that applied what it knows of it would fork the chain.
var ErrNotUnderstood = errors.New("this release does not understand it")

func hasUnknownFields(message proto.Message) bool {
	return len(message.ProtoReflect().GetUnknown()) > 0
}

func decodeBatch(data []byte) (*savepb.Batch, error) {
	batch := new(savepb.Batch)
	switch err := batch.UnmarshalVTUnsafe(data); {
	case err != nil:
		return nil, err
	case batch.Level > feature.Level:
		return nil, fmt.Errorf("%w: it raises the feature level to %d", ErrNotUnderstood, batch.Level)
	case hasUnknownFields(batch) || batch.Import != nil && hasUnknownFields(batch.Import):
		return nil, fmt.Errorf("%w: it has an unknown field", ErrNotUnderstood)
	}
	return batch, nil
}

func decodeSend(data []byte) (*wire.Content, error) {
	send := new(wire.Content)
	switch err := send.UnmarshalVTUnsafe(data); {
	case err != nil:
		return nil, err
	case !feature.Allows(feature.Level, send):
		return nil, fmt.Errorf("%w: a send is of kind %d and level %d", ErrNotUnderstood, send.Kind, send.Level)
	case hasUnknownFields(send) || send.Behind != nil && hasUnknownFields(send.Behind):
		return nil, fmt.Errorf("%w: a send has an unknown field", ErrNotUnderstood)
	}
	return send, nil
}
