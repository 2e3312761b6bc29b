//go:build !race

package testnet

import "testing"

func ranApart(*testing.T) bool { return false }
