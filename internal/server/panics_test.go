package server_test

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/send/feed"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

// brittle is a policy that panics when it is told to.
type brittle struct {
	feed.Policy
	breaks *atomic.Bool
}

func (p brittle) Decide(now units.Instant, v *bwe.View) bwe.Decision {
	if p.breaks.Load() {
		panic("a brittle policy")
	}
	return p.Policy.Decide(now, v)
}

func TestAPanicInOneSessionIsLoggedAndCountedAndHarmsNobody(t *testing.T) {
	f := newFirm(t)
	var feeds atomic.Int64
	var breaks atomic.Bool
	r := f.start(server.Config{Admin: "127.0.0.1:0", Lab: server.Lab{ContainPanics: true, Policy: func(random *rand.Rand) feed.Policy {
		if feeds.Add(1) == 2 {
			return brittle{bwe.NewPolicy(random), &breaks}
		}
		return bwe.NewPolicy(random)
	}}})
	f.publish(r, "drone", footage.Pipeline())
	bystander := f.watch(r, "drone", client.WatchConfig{})
	bystander.awaitVideo()
	victim := f.watch(r, "drone", client.WatchConfig{})
	victim.awaitVideo()

	breaks.Store(true)
	first := victim.got()[0].Session
	victim.await("video on a new session", func(frame client.Frame) bool { return frame.Session != first })
	bystander.awaitSameSession()
	decodes(t, bystander.got())
	if log, n := f.log.String(), r.metric("panics_total"); n != 1 || !strings.Contains(log, "a brittle policy") || !strings.Contains(log, "brittle.Decide") {
		t.Errorf("%v panics were counted, and the log should have the one with its stack", n)
	}
}
