package record

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

func TestEveryStreamsEventsAreKeptInOrderAcrossBatches(t *testing.T) {
	const streams, each = 8, 1000
	dir := t.TempDir()
	w, err := Create(dir, "load")
	if err != nil {
		t.Fatal(err)
	}
	var writing sync.WaitGroup
	for stream := range streams {
		writing.Go(func() {
			for at := range Time(each) {
				w.Write(Entry{Event: &Event{Stream: fmt.Sprint(stream), At: at, Channel: strings.Repeat("c", 500)}})
			}
		})
	}
	writing.Wait()
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	read, err := Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	for stream := range streams {
		events := read.Events[fmt.Sprint(stream)]
		if len(events) != each {
			t.Fatalf("stream %d has %d events", stream, len(events))
		}
		for i, event := range events {
			if event.At != Time(i) {
				t.Fatalf("event %d of stream %d is the one of %d", i, stream, event.At)
			}
		}
	}
}
