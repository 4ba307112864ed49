package server

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestOnlyClientsThatHaveConnectedCountForThePort(t *testing.T) {
	ss, now, m := newSessions(), time.Now(), metrics{}
	old := now.Add(-time.Minute)
	for i, r := range []resource{
		{began: now}, {began: old}, {began: old, request: session.Request{Role: session.Pull}},
		{began: old, carried: make(chan struct{})}, {began: old, carried: make(chan struct{})},
	} {
		r.id = session.ID(i)
		ss.add(r)
	}
	if m.carriers(ss, now); m["port_clients"].values[""] != 1 || m["websocket_clients"].values[""] != 2 {
		t.Errorf("it counts %v and %v", m["port_clients"].values, m["websocket_clients"].values)
	}
}
