// Package prefetch asks the processor for memory that is about to be used. A round visits thousands of links, none of
// which is in a cache, and would otherwise wait for one part after another (journal/polled-links.md).
//
// A request reads nothing that the program can see. So it needs no lock.
package prefetch

import (
	"reflect"
	"unsafe"
)

// Object asks for all of one.
func Object[T any](object *T) {
	if object != nil {
		lines(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

// Start asks for an object's first bytes.
func Start[T any](object *T, bytes uintptr) {
	if object != nil {
		lines(unsafe.Pointer(object), bytes)
	}
}

// Behind asks for the object that an interface points to.
func Behind(pointer any) {
	if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer {
		lines(value.UnsafePointer(), value.Type().Elem().Size())
	}
}
