package link

import (
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// maxParts is more messages and list entries than any frame needs. An empty one has two bytes, and decodes to up to 200.
	maxParts = 8 * wire.MaxChannels
	// maxNumbers keeps a frame's packed lists from decoding to more than a frame's size. An entry can have one byte.
	maxNumbers = wire.MaxFrameBytes / 8
	// maxDepth is more than any frame needs. Each level takes room on the reader's stack.
	maxDepth = 16
	// smallFrame is too small to be worth padding, and holds an ordinary message.
	smallFrame = 2 << 10
	// runOverhead is more than a Run has besides its records.
	runOverhead = 1 << 10
)

// decode parses a frame's body, which it may keep, at a cost in memory that the sender cannot inflate.
func decode(body []byte) (*wire.Frame, error) {
	frame, err := unmarshal(body)
	if err != nil {
		return nil, wire.Problemf(wire.Code_CODE_INVALID, "garbled frame: %v", err)
	}
	if count := frame.Channels(); count > wire.MaxChannels {
		return nil, wire.Problemf(wire.Code_CODE_INVALID, "a frame names %d channels, over the limit of %d", count, wire.MaxChannels)
	}
	if send := frame.GetSend(); send != nil && send.Content == nil {
		return nil, wire.Problemf(wire.Code_CODE_INVALID, "a send has no content")
	}
	if ends := frame.GetTail().GetAfter().GetEnds(); len(ends) > chain.MaxEnds || slices.ContainsFunc(ends, hasEnds) {
		// A link's tails wait side by side, and each would hold all its parts.
		return nil, wire.Problemf(wire.Code_CODE_INVALID, "a tail's place has at most %d ends, which have none", chain.MaxEnds)
	}
	if run := frame.GetRun(); run != nil && len(body) > len(run.Records)+runOverhead {
		// A window counts only the records, so what it keeps must not hold on to padding.
		if run.Records = slices.Clone(run.Records); run.Seal != nil {
			run.Seal.Signature, run.Seal.Proof = slices.Clone(run.Seal.Signature), slices.Clone(run.Seal.Proof)
		}
	}
	return frame, nil
}

func hasEnds(place *wire.TailPlace) bool { return len(place.Ends) > 0 }

// unmarshal drops unknown fields, so no node passes on what it has not checked. It shares the body with the frame,
// unless that is padded with those or with fields that later ones overwrite. Whoever kept the frame would keep the padding too.
func unmarshal(body []byte) (*wire.Frame, error) {
	frame, found := new(wire.Frame), survey{}
	if err := found.walk(body, *frameShape); err != nil {
		return nil, err
	}
	if err := frame.UnmarshalVTUnsafe(body); err != nil {
		return nil, err
	}
	if found.unknown {
		dropUnknown(frame.ProtoReflect())
	}
	if len(body) <= smallFrame || len(body) <= frame.SizeVT()+smallFrame {
		return frame, nil
	}
	body, err := frame.MarshalVT()
	if frame = new(wire.Frame); err != nil {
		return nil, err
	}
	return frame, frame.UnmarshalVTUnsafe(body)
}

func dropUnknown(message protoreflect.Message) {
	message.SetUnknown(nil)
	for field, value := range message.Range {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := range value.List().Len() {
				dropUnknown(value.List().Get(i).Message())
			}
		default:
			dropUnknown(value.Message())
		}
	}
}

// CheckParts holds the encoding of a message that lies within a frame to the frame's own bound on parts.
func CheckParts(encoded []byte, of protoreflect.ProtoMessage) error {
	message := of.ProtoReflect().Descriptor()
	cached, _ := partShapes.Load(message)
	known, _ := cached.(*shape)
	if known == nil {
		known = shapeOf(message, map[protoreflect.FullName]*shape{})
		partShapes.Store(message, known)
	}
	return new(survey).walk(encoded, *known)
}

// partShapes has the shape of each descriptor that CheckParts has met.
var partShapes sync.Map

// survey is what a frame holds, found without allocating.
type survey struct {
	parts, numbers, depth int
	unknown               bool
}

// shape has a message's fields by their numbers. Asking its descriptor about each field took longer than decoding it.
type shape []fieldShape

type fieldShape struct {
	known, isPart bool
	// packsVarints is set for a list of numbers of no fixed size.
	packsVarints bool
	// inner is set for a message.
	inner *shape
}

// sizedKinds take about as many bytes in a frame as in memory, or count as a part each.
var sizedKinds = []protoreflect.Kind{
	protoreflect.Fixed32Kind, protoreflect.Fixed64Kind, protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind,
}

var frameShape = shapeOf(new(wire.Frame).ProtoReflect().Descriptor(), map[protoreflect.FullName]*shape{})

func shapeOf(message protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*shape) *shape {
	if s := begun[message.FullName()]; s != nil {
		return s
	}
	s := new(shape)
	begun[message.FullName()] = s
	for i := range message.Fields().Len() {
		kind := message.Fields().Get(i)
		field := fieldShape{known: true, isPart: kind.IsList() || kind.Message() != nil}
		field.packsVarints = kind.IsList() && !slices.Contains(sizedKinds, kind.Kind())
		if kind.Message() != nil {
			field.inner = shapeOf(kind.Message(), begun)
		}
		*s = append(*s, make(shape, max(int(kind.Number())+1-len(*s), 0))...)
		(*s)[kind.Number()] = field
	}
	return s
}

func (s *survey) walk(fields []byte, message shape) error {
	for len(fields) > 0 {
		number, form, size := protowire.ConsumeField(fields)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if int(number) >= len(message) || !message[number].known {
			s.unknown = true
		} else if field := message[number]; field.isPart {
			if s.parts++; s.parts > maxParts {
				return fmt.Errorf("it has over %d parts", maxParts)
			}
			if form == protowire.BytesType && (field.inner != nil || field.packsVarints) {
				_, _, tag := protowire.ConsumeTag(fields)
				inner, _ := protowire.ConsumeBytes(fields[tag:])
				if err := s.enter(inner, field); err != nil {
					return err
				}
			}
		}
		fields = fields[size:]
	}
	return nil
}

// enter surveys a message or a packed list.
func (s *survey) enter(inner []byte, field fieldShape) error {
	if field.packsVarints {
		for _, b := range inner {
			// A varint ends with the first byte whose top bit is clear.
			s.numbers += int(^b >> 7)
		}
		if s.numbers > maxNumbers {
			return fmt.Errorf("it has over %d numbers", maxNumbers)
		}
		return nil
	}
	if s.depth++; s.depth > maxDepth {
		return fmt.Errorf("its parts are nested over %d deep", maxDepth)
	}
	err := s.walk(inner, *field.inner)
	s.depth--
	return err
}
