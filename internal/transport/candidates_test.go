package transport

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestAnswersFollowTheMachinesAddress(t *testing.T) {
	var last atomic.Int32
	last.Store(2)
	interfaceAddrs = func() ([]net.Addr, error) {
		return []net.Addr{&net.IPNet{IP: net.IPv4(192, 0, 2, byte(last.Load())), Mask: net.CIDRMask(24, 32)}}, nil
	}
	t.Cleanup(func() { interfaceAddrs = net.InterfaceAddrs })
	relay := start(t, Config{Listen: ":0"})
	last.Store(3)
	time.Sleep(candidatesLast)
	answers := make(chan string, 1)
	viewer := start(t, Config{Signal: func(ctx context.Context, at session.Address, request session.Request, offer string) (Answer, *session.Refusal) {
		answer, _ := relay.signal(ctx, at, request, offer)
		answers <- answer.SDP
		return Answer{}, &session.Refusal{Reason: session.Denied} // nothing is to be sent there
	}})
	viewer.dial(session.Request{Role: session.Watch})
	if answer := await(t, answers); !strings.Contains(answer, " 192.0.2.3 ") || strings.Contains(answer, " 192.0.2.2 ") {
		t.Errorf("the answer is:\n%s", answer)
	}
}
