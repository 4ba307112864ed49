package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// outliveReaders has a write to standard output or error fail once its reader has gone, where it would end the program.
func outliveReaders() {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // not Ignore, which children would inherit
}

// untilHangup returns a context that also ends when the terminal is closed, unless the program runs under nohup.
// The shell and the kernel each send that signal, so a second one must not kill.
func untilHangup(ctx context.Context) context.Context {
	if !signal.Ignored(syscall.SIGHUP) {
		ctx, _ = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	return ctx
}
