package gateway

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/cameratest"
	"github.com/steadycast/steadycast/internal/camera/gateway/handover"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

// generations returns what starts a gateway's next process, as a Gateway in this one.
func (r *rig) generations(set func(*Config)) (next func() *Gateway) {
	rtmp, srt, admin := cameratest.FreeAddress(), cameratest.FreeAddress(), cameratest.FreeAddress()
	var older []*Gateway
	return func() *Gateway {
		g := r.gateway(func(c *Config) {
			c.RTMP, c.SRT, c.Admin, c.UpgradeDrainFor = rtmp, srt, admin, time.Hour
			set(c)
			c.Siblings = testkit.Must(Meet(*c, true))
			c.Revoked = c.Siblings.Revoked
			r.Cleanup(c.Siblings.Leave)
		})
		testkit.Must(0, g.TakeOver(r.Context()))
		eventually(r, "the older ones have let go", func() bool { return !slices.ContainsFunc(older, (*Gateway).Speaks) })
		older = append(older, g)
		return g
	}
}

func TestANewProcessCountsTheOldOnesCoresAndGivesThemToItsPilot(t *testing.T) {
	r := newRig(t)
	next := r.generations(func(c *Config) { c.Cores = 0.1 })
	old, shown := next(), r.watch("drone")
	key, _ := keyFor("drone")
	newcomer, _ := keyFor("newcomer")
	first := r.fly(old, "96", key)
	shown(96)
	g := next()
	eventually(t, "a newcomer is hung up on", r.fly(g, "96", newcomer))
	if status, why := get(g, "/readyz"); status != http.StatusServiceUnavailable || !r.logged(errFull.Error()) {
		t.Errorf("/readyz says %d %s", status, why)
	}
	if report := g.Report(); report.Pilots != 1 || report.Draining != 1 || report.Decoders != 1 || report.Processes != 2 || first() {
		t.Errorf("it reports %+v", report)
	}
	r.fly(g, "104", key)
	shown(104)
	eventually(t, "the old call is hung up on", first)
	if report := g.Report(); report.Pilots != 1 || report.Draining != 0 {
		t.Errorf("it reports %+v", report)
	}
	if err := old.Wait(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestBothProcessesHeedRevocationsEvenIfNoRelayAnswersTheNewOne(t *testing.T) {
	r, cutOff := newRig(t), false
	next := r.generations(func(c *Config) {
		if c.DrainFor = time.Hour; cutOff {
			c.Revocations = func(context.Context, func(*revocation.List)) {}
		}
	})
	old := next()
	before, beforeID := keyFor("before")
	during, duringID := keyFor("during")
	r.revoke(beforeID)
	flying := r.fly(old, "96", during)
	r.awaitLog("a pilot has connected")
	eventually(t, "the old one knows", func() bool { return old.door.known().RevokesStreamKey(beforeID) })
	old.Drain()
	cutOff = true
	g := next()
	eventually(t, "a key that the old one knew to be revoked is refused", r.fly(g, "96", before))
	r.awaitLog("key=" + beforeID + ` because="` + errRevoked.Error())
	r.revoke(duringID)
	eventually(t, "the old one's pilot is hung up on", flying)
}

func TestAPostForAProcessThatIsStuckIsRefused(t *testing.T) {
	r, address := newRig(t), cameratest.FreeAddress()
	next := r.generations(func(c *Config) { c.Telemetry = address })
	old := next()
	key, _ := keyFor("drone")
	r.fly(old, "96", key)
	r.awaitLog("a pilot has connected")
	g := next()
	answered := func(want int) func() bool {
		return func() bool { status, _ := postTo(g, key, `{}`); return status == want }
	}
	eventually(t, "a post is passed on", answered(http.StatusNoContent))
	func() {
		old.saying.Lock()
		defer old.saying.Unlock()
		eventually(t, "a post is refused", answered(http.StatusServiceUnavailable))
	}()
	eventually(t, "a post is passed on again", answered(http.StatusNoContent))
}

func TestTheOldProcessTakesCallsAgainIfTheNewOneEnds(t *testing.T) {
	r := newRig(t)
	next := r.generations(func(*Config) {})
	old := next()
	first, _ := keyFor("first")
	second, _ := keyFor("second")
	testkit.Must(0, r.flySRT(old, "96", first, ""))
	next().Close()
	testkit.Must(0, r.flySRT(old, "104", second, ""))
	r.watch("first")(96)
	r.watch("second")(104)
	if status, why := get(old, "/readyz"); status != http.StatusOK {
		t.Errorf("/readyz says %d %s", status, why)
	}
}

// The caller's second packet is held until a new process has the port.
func TestANewProcessFinishesAnSRTHandshakeThatTheOldOneBegan(t *testing.T) {
	for _, tc := range []struct{ listen, call string }{{"127.0.0.1", "127.0.0.1"}, {"", "127.0.0.2"}, {"", "::1"}, {"0.0.0.0", "127.0.0.2"}, {"::", "::1"}} {
		t.Run(tc.listen+" by "+tc.call, func(t *testing.T) {
			if probe, err := net.ListenPacket("udp", net.JoinHostPort(tc.call, "0")); err != nil {
				t.Skip("this machine lacks that address")
			} else {
				probe.Close()
			}
			r := newRig(t)
			_, port, _ := net.SplitHostPort(cameratest.FreeAddress())
			next := r.generations(func(c *Config) { c.SRT = net.JoinHostPort(tc.listen, port) })
			next()
			near, far := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0")), testkit.Must(net.Dial("udp", net.JoinHostPort(tc.call, port)))
			defer near.Close()
			defer far.Close()
			key, _ := keyFor("drone")
			config, dialled := srt.DefaultConfig(), make(chan error, 1)
			config.StreamId, config.ConnectionTimeout = key, time.Minute
			go func() {
				conn, err := srt.Dial("srt", near.LocalAddr().String(), config)
				if dialled <- err; err == nil {
					conn.Close()
				}
			}()
			packet := make([]byte, 1500)
			far.SetReadDeadline(time.Now().Add(time.Minute))
			n, caller, _ := near.ReadFrom(packet)
			far.Write(packet[:n])
			near.WriteTo(packet[:testkit.Must(far.Read(packet))], caller)
			for concludes := false; !concludes; concludes = string(packet[36:40]) == "\xff\xff\xff\xff" {
				n, _, _ = near.ReadFrom(packet)
			}
			g := next()
			far.Write(packet[:n])
			near.WriteTo(packet[:testkit.Must(far.Read(packet))], caller)
			if err := <-dialled; err != nil {
				t.Fatal(err)
			}
			if _, metrics := get(g, "/metrics"); !strings.Contains(metrics, "connections_total 1\n") {
				t.Error("the new process does not have the call")
			}
		})
	}
}

func TestOnlyAProcessThatTakesOverSharesThePortsAndOnlySoMany(t *testing.T) {
	r := newRig(t)
	next := r.generations(func(*Config) {})
	c := next().config
	if _, err := Meet(c, false); !errors.Is(err, errRunning) {
		t.Errorf("a second gateway gets %v", err)
	}
	other := c
	other.RTMP, other.Admin, other.Siblings = "127.0.0.1:0", "", nil
	if _, err := Start(other); err == nil || !strings.Contains(err.Error(), "--srt") {
		t.Errorf("another gateway with the same SRT port gets %v", err)
	}
	for range handover.MostProcesses - 1 {
		next()
	}
	if _, err := Meet(c, true); !errors.Is(err, handover.ErrTooMany) {
		t.Errorf("one too many gets %v", err)
	}
}
