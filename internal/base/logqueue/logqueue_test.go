package logqueue

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAStuckLogDropsLinesAndSaysHowMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		handler := New(slog.NewTextHandler(writer, nil))
		logger := slog.New(handler).With("node", "a")
		for line := range 1 + maxRecords + 7 {
			logger.Info("news", "line", line)
			synctest.Wait()
		}
		handler.Flush()
		go func() { handler.Flush(); _ = writer.Close() }()
		text, _ := io.ReadAll(reader)
		lines := strings.Split(strings.TrimSpace(string(text)), "\n")
		for i, line := range lines[:len(lines)-1] {
			if !strings.HasSuffix(line, fmt.Sprint("node=a line=", i)) {
				t.Fatalf("line %d is %s", i, line)
			}
		}
		if last := lines[len(lines)-1]; len(lines) != maxRecords+2 || !strings.HasSuffix(last, "lines=7") {
			t.Errorf("%d lines end with %s", len(lines), last)
		}
	})
}
