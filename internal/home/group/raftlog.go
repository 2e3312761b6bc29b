package group

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// raftLogger logs Raft's warnings and errors as such. All else that it says is routine, and for debugging.
type raftLogger struct {
	raft.Logger
	to *slog.Logger
}

func newRaftLogger(to *slog.Logger) raftLogger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(to.Handler(), slog.LevelDebug)}, to}
}

func (l raftLogger) Warning(words ...any) { l.to.Warn("raft: " + fmt.Sprint(words...)) }
func (l raftLogger) Error(words ...any)   { l.to.Error("raft: " + fmt.Sprint(words...)) }
func (l raftLogger) Fatal(words ...any)   { l.Panic(words...) }

func (l raftLogger) Panic(words ...any) {
	l.Error(words...)
	panic(fmt.Sprint(words...))
}

func (l raftLogger) Warningf(format string, args ...any) { l.Warning(fmt.Sprintf(format, args...)) }
func (l raftLogger) Errorf(format string, args ...any)   { l.Error(fmt.Sprintf(format, args...)) }
func (l raftLogger) Fatalf(format string, args ...any)   { l.Fatal(fmt.Sprintf(format, args...)) }
func (l raftLogger) Panicf(format string, args ...any)   { l.Panic(fmt.Sprintf(format, args...)) }
