package main

import (
	"io"
	"log/slog"
	"os"

	"github.com/steadycast/steadycast/internal/server/spool"
)

// openLog is spooledLog for a service, which must also outlive its log's reader.
func openLog(format string, level slog.Level) (log *slog.Logger, done func()) {
	outliveReaders()
	return spooledLog(format, level)
}

// spooledLog returns a log on standard error that never waits for its reader: whoever
// logs may also be who ends sessions, reloads keys or passes video on. Call done last.
func spooledLog(format string, level slog.Level) (log *slog.Logger, done func()) {
	to := func(out io.Writer) *slog.Logger {
		options := &slog.HandlerOptions{Level: level}
		if format == "json" {
			return slog.New(slog.NewJSONHandler(out, options))
		}
		return slog.New(slog.NewTextHandler(out, options))
	}
	direct := to(os.Stderr)
	queue := spool.New(os.Stderr, func(dropped int) {
		direct.Error("the log was not read in time, and lines were dropped", "lines", dropped)
	})
	return to(queue), queue.Close
}
