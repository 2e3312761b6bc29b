// Package underway lets this module's own callers of a blocking call hear when it has taken effect, and only waits for the network.
package underway

import "context"

type key[T any] struct{}

// With returns a context whose call tells hear of what it has begun.
func With[T any](ctx context.Context, hear func(begun T)) context.Context {
	return context.WithValue(ctx, key[T]{}, hear)
}

// Tell calls what With has put into a context, if anything.
func Tell[T any](ctx context.Context, begun T) {
	if hear, ok := ctx.Value(key[T]{}).(func(T)); ok {
		hear(begun)
	}
}
