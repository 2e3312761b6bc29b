//go:build !race

package testnet

import "testing"

func spareRaceDetector(*testing.T) {}
