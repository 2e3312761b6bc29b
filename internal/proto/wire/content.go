package wire

// Deletes reports whether the payload is the ID of a message to delete.
func (c *Content) Deletes() bool { return c.Kind == Kind_KIND_DELETION }

// Copy returns a content that shares this one's bytes. It goes by the schema, so it misses no field.
func (c *Content) Copy() *Content {
	copied := new(Content)
	for field, value := range c.ProtoReflect().Range {
		copied.ProtoReflect().Set(field, value)
	}
	return copied
}

// HeldBytes is roughly the memory that a waiting send takes. Every queue of sends counts by it.
func (c *Content) HeldBytes() int {
	const besidePayload = 512
	return len(c.GetPayload()) + besidePayload
}

// HeldBytes is that of the content.
func (s *Send) HeldBytes() int { return s.Content.HeldBytes() }
