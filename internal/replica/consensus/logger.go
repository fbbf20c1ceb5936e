package consensus

import (
	"fmt"
	"log/slog"
)

// raftLogger adapts slog to raft.Logger. Raft's debug and info lines, dozens per
// election and group, are dropped; the host logs each change of leader.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}
func (raftLogger) Info(...any)           {}
func (raftLogger) Infof(string, ...any)  {}

func (l raftLogger) Warning(values ...any) { l.logger.Debug(fmt.Sprint(values...)) }
func (l raftLogger) Warningf(format string, values ...any) {
	l.logger.Debug(fmt.Sprintf(format, values...))
}
func (l raftLogger) Error(values ...any) { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any) {
	l.logger.Error(fmt.Sprintf(format, values...))
}

func (raftLogger) Fatal(values ...any)                 { panic(fmt.Sprint(values...)) }
func (raftLogger) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
func (raftLogger) Panic(values ...any)                 { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
