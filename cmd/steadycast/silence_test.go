package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

// lines is a log's output.
type lines chan string

func (l lines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestEachSilenceOfAllRelaysIsLoggedOnceWithItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		said := make(lines, 10)
		s := newSilenceLog(slog.New(slog.NewTextHandler(said, nil)))
		for _, step := range []struct {
			do    func()
			wait  time.Duration
			cause string
		}{
			{func() {}, 4 * time.Second, "firewall"},
			{func() {}, time.Minute, ""},
			{s.answered, 2 * time.Second, ""},
			{func() { s.fetching(true) }, time.Minute, ""},
			{func() { s.fetching(false); s.failed(errors.New("connection refused")) }, 4 * time.Second, "connection refused"},
			{s.answered, 4 * time.Second, "firewall"},
		} {
			step.do()
			time.Sleep(step.wait)
			got := ""
			for len(said) > 0 {
				got += <-said
			}
			if !strings.Contains(got, step.cause) || strings.Count(got, "\n") != min(len(step.cause), 1) {
				t.Errorf("want %q, got %q", step.cause, got)
			}
		}
	})
}

func TestAGatewayWithNoPilotSaysThatItReachesNoRelayBeforeAnyRequestTimesOut(t *testing.T) {
	t.Parallel()
	paused := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer paused.Close()
	said := make(lines, 10)
	keys := revokedKeys{access: access{Relay: []string{"http://" + paused.Addr().String()}}, log: slog.New(slog.NewTextHandler(said, nil))}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go keys.follow(ctx, func(*revocation.List) {})
	if first := <-said; !strings.Contains(first, "not connected") {
		t.Errorf("it first said %s", first)
	}
}
