package link

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// maxParts is more fields than any frame needs. An empty one has two bytes, and decodes to up to 200.
	maxParts = 4 * wire.MaxChannels
	// runOverhead is more than a Run has besides its records.
	runOverhead = 1 << 10
)

// decode parses a frame's body, which it may keep, at a cost in memory that the sender cannot inflate.
func decode(body []byte) (*wire.Frame, error) {
	var err error
	if len(body) > 2*maxParts {
		err = checkParts(body)
	}
	frame := new(wire.Frame)
	if err == nil {
		err = frame.UnmarshalVTUnsafe(body)
	}
	if err != nil {
		return nil, wire.Problemf(wire.Code_CODE_INVALID, "garbled frame: %v", err)
	}
	if count := frame.Channels(); count > wire.MaxChannels {
		return nil, wire.Problemf(wire.Code_CODE_INVALID, "a frame names %d channels, over the limit of %d", count, wire.MaxChannels)
	}
	if run := frame.GetRun(); run != nil && len(body) > len(run.Records)+runOverhead {
		// A window counts only the records, so what it keeps must not hold on to padding.
		if run.Records = slices.Clone(run.Records); run.Seal != nil {
			run.Seal.Signature = slices.Clone(run.Seal.Signature)
		}
	}
	return frame, nil
}

// checkParts bounds the fields of a frame together with those of its message. No list lies deeper.
func checkParts(body []byte) error {
	kinds, parts := (*wire.Frame)(nil).ProtoReflect().Descriptor().Fields(), 0
	var walk func(fields []byte, top bool) error
	walk = func(fields []byte, top bool) error {
		for len(fields) > 0 {
			number, form, size := protowire.ConsumeField(fields)
			if size < 0 {
				return protowire.ParseError(size)
			}
			if parts++; parts > maxParts {
				return fmt.Errorf("it has over %d fields", maxParts)
			}
			if kind := kinds.ByNumber(number); top && form == protowire.BytesType && kind != nil && kind.Message() != nil {
				_, _, tag := protowire.ConsumeTag(fields)
				message, _ := protowire.ConsumeBytes(fields[tag:])
				if err := walk(message, false); err != nil {
					return err
				}
			}
			fields = fields[size:]
		}
		return nil
	}
	return walk(body, true)
}
