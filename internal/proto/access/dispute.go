package access

import (
	"reflect"
	"slices"
)

// EndsBetween reports whether some right is current at one time and has ended by a later one.
// A grant that has been renewed beyond the later time does not count.
func (r Rights) EndsBetween(earlyMs, lateMs int64) bool {
	return slices.ContainsFunc(r.grants, func(g *Grant) bool {
		renews := func(other *Grant) bool { return other.ExpiresAt.UnixMilli() > lateMs && other.allowsTheSameAs(g) }
		return g.ExpiresAt.UnixMilli() > earlyMs && !slices.ContainsFunc(r.grants, renews)
	})
}

func (g *Grant) allowsTheSameAs(other *Grant) bool {
	redated := *other
	redated.sharedClaims, redated.signer, redated.tag = g.sharedClaims, g.signer, g.tag
	return reflect.DeepEqual(g, &redated)
}
