package wire

// Deletes reports whether the payload is the ID of a message to delete.
func (c *Content) Deletes() bool { return c.Kind == Kind_KIND_DELETION }

// actingLevel is the feature level from which bridges heed a sender's User. An earlier one would put the link's there.
const actingLevel = 2

// ActFor makes it a send on behalf of a user.
func (c *Content) ActFor(user string) { c.User, c.Level = user, max(c.Level, actingLevel) }

// ActsFor returns that user, or "". It is of use only until a bridge has set User.
func (c *Content) ActsFor() string {
	if c.Level < actingLevel {
		return ""
	}
	return c.User
}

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

// Later returns the writes that a write to state must not be saved behind.
func (s *Send) Later() []*LaterWrite { return s.Order.GetLater() }

// HeldBytes is that of the content, and of the later writes that it names.
func (s *Send) HeldBytes() int {
	const perLaterWrite = 512
	return s.Content.HeldBytes() + perLaterWrite*len(s.Later())
}
