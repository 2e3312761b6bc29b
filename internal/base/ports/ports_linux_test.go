package ports

import (
	"net"
	"os/exec"
	"sync"
	"testing"
)

func TestAReservedPortIsPassedOver(t *testing.T) {
	first, release, err := Reserve("")
	if err != nil {
		t.Fatal(err)
	}
	defer release.Close()
	second, release, err := Reserve(first)
	if err != nil {
		t.Fatal(err)
	}
	defer release.Close()
	if second == first {
		t.Errorf("%s was given out twice", first)
	}
}

func TestAReservedPortIsFreeWhileProcessesAreBeingStarted(t *testing.T) {
	done := make(chan struct{})
	var starting sync.WaitGroup
	defer starting.Wait()
	defer close(done)
	for range 4 {
		starting.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					_ = exec.Command("true").Run()
				}
			}
		})
	}
	for range 1000 {
		address, release, err := Reserve("")
		if err != nil {
			t.Fatal(err)
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = listener.Close(), release.Close()
	}
}
