// Package client tests the public Go package against bridges that run in the same process.
package client
