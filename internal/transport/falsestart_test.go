package transport

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

var aJoin = session.Request{Role: session.Watch, Steered: true, Starts: 1}

func TestAJoinOpensBeforeTheRelayHasItsLastFlight(t *testing.T) {
	t.Parallel()
	var passes atomic.Bool
	relay := startRelay(t)
	config := newNAT(t, func(outward bool, data []byte) bool {
		records, _ := recordlayer.UnpackDatagram(data)
		return passes.Load() || !outward || !isDTLS(data) || len(records) == 1 // a ClientHello is alone
	}).config()
	config.Signal = relay.signal
	viewer := start(t, config)
	viewer.dial(aJoin)
	s := pair{relay: relay, viewer: viewer, atViewer: await(t, viewer.opened)}
	if !s.atViewer.FalseStart || s.atViewer.RoundTrip <= 0 || len(relay.opened) > 0 {
		t.Fatalf("it opened on %+v, and the relay has opened %d", s.atViewer.Terms, len(relay.opened))
	}
	viewer.send(s.atViewer.id, receiverReport())
	passes.Store(true)
	s.atRelay = await(t, relay.opened)
	if got := await(t, relay.received).data; !slices.Equal(got, receiverReport()) {
		t.Errorf("what overtook the flight came as %x", got)
	}
	s.works(t, 1)

	// Only a DTLS connection that has been completed can hear a goodbye.
	eventually(t, "the handshake ends", func() (ended bool) {
		viewer.do(func(units.Instant) { ended = !viewer.peers[s.atViewer.id].dtls.unfinished })
		return ended
	})
	relay.do(func(units.Instant) { relay.Close(s.atRelay.id) })
	if why := await(t, viewer.closed); why.Reason != session.Ended {
		t.Errorf("it ended as %+v", why)
	}
}

func TestAJoinDoesNotOpenEarlyToTheWrongCertificate(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	viewer := start(t, Config{Signal: func(ctx context.Context, to session.Address, request session.Request, offer string) (Answer, *session.Refusal) {
		answer, no := relay.signal(ctx, to, request, offer)
		answer.SDP = regexp.MustCompile(`(a=fingerprint:\S+ )\S+`).ReplaceAllString(answer.SDP, "${1}00"+strings.Repeat(":00", 31))
		return answer, no
	}})
	viewer.dial(aJoin)
	if why := await(t, viewer.closed); len(viewer.opened) > 0 || !strings.Contains(why.Detail, "fingerprint") {
		t.Errorf("%d opened, and it ended as %+v", len(viewer.opened), why)
	}
}
