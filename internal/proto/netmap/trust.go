package netmap

import "slices"

// TrustsAs reports whether two maps have the same issuers and the same retired keys.
func (m *Map) TrustsAs(other *Map) bool {
	return slices.Equal(m.Issuers, other.Issuers) && slices.Equal(m.Retired, other.Retired)
}
