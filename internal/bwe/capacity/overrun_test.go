package capacity

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// tcpFlow is a connection that delivers all that it is sent, and sends some of it twice.
type tcpFlow struct {
	bounds Bounds
	gauge  path.Gauge
	age    time.Duration
}

func newTCPFlow() *tcpFlow {
	return &tcpFlow{gauge: path.Gauge{Ordered: true, RTT: 10 * time.Millisecond}, age: time.Minute}
}

// send has every fourth report come with so many segments sent again.
func (f *tcpFlow) send(rate units.Bitrate, lasts time.Duration, resent int, train path.TrainID) {
	const report, packets = 50 * time.Millisecond, 5
	for i := range int(lasts / report) {
		samples := make([]path.Sample, packets)
		for j := range samples {
			f.age += report / packets
			s := &samples[j]
			s.At, s.Arrived, s.Size, s.Train = f.now(), f.age, uint16(rate.In(report/packets)), train
		}
		if i%4 == 0 {
			f.gauge.Resent += resent
		}
		f.bounds.Observe(f.now(), samples, &f.gauge)
	}
}

func (f *tcpFlow) now() units.Instant { return units.Instant(0).Add(f.age) }

func (f *tcpFlow) policed() bool { return f.bounds.Estimate(f.now()).Limiter == Policer }

func TestSegmentsThatAreLostOneByOneShowNoPolicer(t *testing.T) {
	f := newTCPFlow()
	if f.send(units.Mbps, 10*time.Second, 1, 0); f.policed() {
		t.Error("5% of chance loss passed for one")
	}
}

func TestAPolicerThatDoesNotStandUpIsNotBelievedAgainForAWhile(t *testing.T) {
	for how, refute := range map[string]func(*tcpFlow){
		"losses went on at a third of its rate": func(f *tcpFlow) { f.send(333*units.Kbps, 8*time.Second, 3, 0) },
		"a probe got far past its bucket":       func(f *tcpFlow) { f.send(2*units.Mbps, 2*time.Second, 0, 1) },
	} {
		f := newTCPFlow()
		if f.send(units.Mbps, 3*time.Second, 3, 0); !f.policed() {
			t.Fatal("three seconds of clumped losses showed no policer")
		}
		refute(f)
		if f.send(units.Mbps, time.Minute, 3, 0); f.policed() {
			t.Errorf("%s, and it is still believed", how)
		}
		if f.send(units.Mbps, distrustLasts, 3, 0); !f.policed() {
			t.Errorf("%s, and none is ever believed again", how)
		}
	}
}

// journal/bugs/tcp/fades-that-pass-for-a-policer.md says why this is open.
func TestFadesCostAWebSocketNoLayer(t *testing.T) {
	if testkit.KnownBug(t, `passed for a policer`) {
		return
	}
	f := newTCPFlow()
	f.send(333*units.Kbps, 1500*time.Millisecond, 3, 0)
	if f.send(units.Mbps, 10*time.Second, 3, 0); f.policed() {
		t.Error("losses that are the same at any rate passed for a policer")
	}
}
