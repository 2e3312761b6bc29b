//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	"github.com/shardline/shardline/internal/proto/wire"
)

func kindOf(frame *wire.Frame) string {
	if frame.GetBeat().GetEcho() != 0 {
		return "echo"
	}
	message := frame.ProtoReflect()
	return string(message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name())
}

// valued are the fields whose value, and not only their presence, the two clients must agree on.
var valued = []string{"role", "window", "limit", "version"}

// shapeOf names a frame's kind, and every field that is set in it at any depth.
func shapeOf(frame *wire.Frame) string {
	var fields []string
	// The walk fails only if its function does.
	_ = protorange.Range(frame.ProtoReflect(), func(path protopath.Values) error {
		last := path.Index(-1)
		if field := last.Step.FieldDescriptor(); field != nil && path.Len() > 2 {
			name := string(field.Name())
			if slices.Contains(valued, name) {
				name += "=" + last.Value.String()
			}
			fields = append(fields, name)
		}
		return nil
	})
	slices.Sort(fields)
	return fmt.Sprintf("%s(%s)", kindOf(frame), strings.Join(slices.Compact(fields), " "))
}
