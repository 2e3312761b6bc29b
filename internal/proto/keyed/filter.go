package keyed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/wire"
)

// MaxExcept bounds the prefixes that a filter leaves out.
const MaxExcept = 16

// ErrNoTailing is what a tail of state gets if a bridge on its way has ignored the filter.
var ErrNoTailing = errors.New("a bridge cannot tail or export state yet: upgrade all the bridges")

// CheckFilter reports a filter that is past a limit. It may be nil.
func CheckFilter(f *wire.EntryFilter) error {
	if len(f.GetExcept()) > MaxExcept {
		return fmt.Errorf("%d prefixes to leave out are over the limit of %d", len(f.Except), MaxExcept)
	}
	err := cmp.Or(checkText("prefix", f.GetPrefix()), checkText("user name", f.GetUser()))
	for _, prefix := range f.GetExcept() {
		if prefix == "" {
			return errors.New("an empty prefix would leave out every entry")
		}
		err = cmp.Or(err, checkText("prefix to leave out", prefix))
	}
	return err
}

// CheckTail reports what is wrong with a request's parts about state.
func CheckTail(request *wire.Tail) error {
	if request.Listing != nil && (request.State == nil || len(request.Listing.From) > maxFromBytes) {
		return errors.New("the listing's place is garbled")
	}
	return CheckFilter(request.State)
}

// Chooses reports whether a filter lets an entry pass.
func Chooses(f *wire.EntryFilter, name, owner string) bool {
	begins := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	return ChoosesOwner(f, owner) && begins(f.Prefix) && !slices.ContainsFunc(f.Except, begins)
}

// ChoosesOwner is Chooses for an entry whose name is not known.
func ChoosesOwner(f *wire.EntryFilter, owner string) bool { return f.User == "" || f.User == owner }
