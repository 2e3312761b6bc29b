package netmap

import "slices"

// TrustsAs reports whether two maps have the same issuers, retired keys and gateways' keys.
func (m *Map) TrustsAs(other *Map) bool {
	sameKey := func(a, b Credential) bool { return a.Key == b.Key }
	return slices.Equal(m.Issuers, other.Issuers) && slices.Equal(m.Retired, other.Retired) &&
		slices.EqualFunc(m.Credentials, other.Credentials, sameKey)
}
