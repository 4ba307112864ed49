package transport

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
	"github.com/steadycast/steadycast/internal/transport/seal"
)

func TestAPanicInReadingADatagramEndsOnlyItsSession(t *testing.T) {
	panics := make(chan contain.Panic, 8)
	relay := start(t, Config{Listen: "127.0.0.1:0", Guard: func(p contain.Panic) { report(panics, p) }})
	victim, bystander := connect(t, relay, Config{}), connect(t, relay, Config{})
	relay.do(func(units.Instant) { relay.peers[victim.atRelay.id].opener = seal.Opener{} })
	victim.viewer.send(victim.atViewer.id, receiverReport())
	await(t, panics)
	if why := await(t, relay.closed); why != panicked {
		t.Errorf("the relay was told %+v", why)
	}
	await(t, victim.viewer.closed)
	bystander.works(t, 1)
}

func TestAPanicInAttendingToDTLSEndsOnlyItsSession(t *testing.T) {
	panics := make(chan contain.Panic, 8)
	relay := start(t, Config{Listen: "127.0.0.1:0", Guard: func(p contain.Panic) { report(panics, p) }})
	victim, bystander := connect(t, relay, Config{}), connect(t, relay, Config{})
	relay.do(func(units.Instant) {
		p := relay.peers[victim.atRelay.id]
		p.dtls.Close()
		p.dtls, p.rouse = relay.newPipe(p), func() {}
		relay.attend(p, func(*pipe) session.Refusal { panic("injected") })
	})
	await(t, panics)
	if why := await(t, relay.closed); why != panicked {
		t.Errorf("the relay was told %+v", why)
	}
	bystander.works(t, 1)
}
