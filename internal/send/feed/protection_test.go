package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send"
)

func TestAProofCarriesThePathsLossesRoughly(t *testing.T) {
	old, next := protection{losses: losses{packets: 5000, runs: 50, lost: 100}}, protection{}
	rest := next.resume(old.save([]byte("link")))
	if runs, burst := next.runs/next.packets, next.lost/next.runs; string(rest) != "link" || runs < 0.007 || runs > 0.014 || burst != 2 {
		t.Errorf("1%% in twos came back as %.2f%% in runs of %.1f, after %q", 100*runs, burst, rest)
	}
}

func TestAPacketThatLeavesTooLateForARepairEarnsParity(t *testing.T) {
	const now, ms = units.Instant(time.Hour), time.Millisecond
	f := join()
	f.track.protection.belated = belatedShare
	f.link.Gauge.RTT = 110 * ms
	for age, want := range map[time.Duration]float64{90 * ms: 0, 190 * ms: belatedShare} {
		if got := f.track.parityIfBelated(now, &media.Packet{Captured: now.Add(-age)}); got != want {
			t.Errorf("a packet %v old earned %v, want %v", age, got, want)
		}
	}
}

func TestOnlyChanceLossesEarnThatParity(t *testing.T) {
	const ms = time.Millisecond
	for _, tc := range []struct {
		rule   string
		change func(*Feed)
		want   bool
	}{
		{"a lossy path with time for a repair", func(*Feed) {}, true},
		{"one that has lost nothing", func(f *Feed) { f.track.protection.runs = 0 }, false},
		{"one too long for any has a plan of its own", func(f *Feed) { f.link.Gauge.RTT = 200 * ms }, false},
		{"CoDel would only drop more", func(f *Feed) { f.plan.decision.Even = true }, false},
		{"and so would a crowd's queue", func(f *Feed) { f.plan.decision.Shared = true }, false},
	} {
		f := join()
		f.track.protection.runs, f.link.Gauge.RTT, f.plan.view.Room = 3, 110*ms, 220*ms
		if tc.change(f); f.track.protection.reliesOnRepairs() != tc.want {
			t.Errorf("%s: reliesOnRepairs = %v", tc.rule, !tc.want)
		}
	}
}

// measured is a policy that knows its link's capacity.
type measured struct{ Policy }

func (measured) Describe(s *control.Status) { s.Capacity = units.Mbps }

func TestAShortPathIsProtectedWhileItsReportsAreReadTooLateForARepair(t *testing.T) {
	const ms = time.Millisecond
	for waited, want := range map[time.Duration]bool{0: false, 60 * ms: false, 250 * ms: true} {
		f := withPolicy(measured{})
		f.track.protection.waited = waited
		if f.link.Gauge.RTT, f.plan.view.Room = 50*ms, 280*ms; f.track.protection.presumesLoss() != want {
			t.Errorf("with reports read %v late, presumesLoss = %v", waited, !want)
		}
	}
}

func TestWhichLossesAreChance(t *testing.T) {
	const ms = time.Millisecond
	for _, tc := range []struct {
		rule          string
		before, after time.Duration // the queues that the packets on either side met
		lost          int
		want          bool
	}{
		{"one on a calm link", 10 * ms, 10 * ms, 1, true},
		{"a fade that takes two frames", 10 * ms, 10 * ms, 26, true},
		{"not an outage", 10 * ms, 10 * ms, 100, false},
		{"nor CoDel's drop, though the next packet finds the queue gone", 55 * ms, 10 * ms, 1, false},
	} {
		var g protection
		gauge, samples := path.NewGauge(), make([]path.Sample, tc.lost+2)
		for i := range samples {
			samples[i].Lost = i > 0 && i <= tc.lost
		}
		for i := range time.Duration(2) { // 320 kbps
			at := units.Instant(time.Hour).Add(i * 25 * ms)
			gauge.Take(at, at, []path.Sample{{Sent: path.Sent{At: at, Size: 1000}, Arrived: i * 25 * ms}})
		}
		samples[0].Queue, samples[tc.lost+1].Queue = tc.before, tc.after
		if g.count(samples, &gauge, 0); g.known() != tc.want {
			t.Errorf("%s: taken for chance = %v", tc.rule, !tc.want)
		}
	}
}

func TestLostReportsTeachPatience(t *testing.T) {
	const now, ms = units.Instant(time.Hour), time.Millisecond
	for _, tc := range []struct {
		rule             string
		skipped          units.Bytes
		gap, later, want time.Duration
	}{
		{"a report that is only late does not", 0, 200 * ms, 0, overdue},
		{"one that follows a lost one does", 5000, 200 * ms, 0, overdue + 200*ms},
		{"but not for ever", 5000, 200 * ms, time.Minute, overdue},
		{"nor after an outage", 5000, time.Second, 0, overdue},
	} {
		var s silence
		s.reported(now, tc.gap, []path.Sample{{Skipped: tc.skipped}})
		if got := s.patience(now.Add(tc.later)); got != tc.want {
			t.Errorf("%s: reports may be missing for %v, want %v", tc.rule, got, tc.want)
		}
	}
}

func TestALimitOnParityLastsUntilTheLinkHasCarriedMore(t *testing.T) {
	const now, video, limit = units.Instant(time.Hour), 3 * units.Mbps, 3500 * units.Kbps
	for _, tc := range []struct {
		rule     string
		later    time.Duration
		capacity units.Bitrate
		lasts    bool
	}{
		{"the policy only doubts it", time.Second, limit, true},
		{"but not for long", limitMemory, limit, false},
		{"a probe has disproved it", time.Second, 4 * units.Mbps, false},
	} {
		r, gauge := room{video: video}, path.NewGauge()
		r.measureLink(now, limit, true, &gauge)
		if r.measureLink(now.Add(tc.later), tc.capacity, false, &gauge); (r.link == limit) != tc.lasts {
			t.Errorf("%s: the link is taken to carry %v", tc.rule, r.link)
		}
	}
}

func TestAPathThatAQueueHasDroppedFromIsNoLongerUntried(t *testing.T) {
	var g protection
	gauge := path.NewGauge()
	gauge.Queue = 2 * gauge.Margin()
	before := g.untried()
	if g.count([]path.Sample{{Sent: path.Sent{At: 1}, Lost: true}}, &gauge, 0); !before || g.untried() {
		t.Errorf("untried was %v, and is %v", before, g.untried())
	}
}

func TestWhichHolesParityMendsInTime(t *testing.T) {
	const start, interval = units.Instant(time.Hour), 30 * time.Millisecond
	// Each letter is a frame of one packet, which is lost if it is an x. A p is parity.
	// By now a repair is too late for the first frame, and in time for the rest.
	for sent, doubted := range map[string]bool{
		"xvp": false, "xvv": true, "vxv": false, "xxvpp": false,
		"xxvp":      true, // the second hole's repair is too late for the first
		"xpxv":      false,
		"xvvvvvvvp": true, // the parity itself is too late
	} {
		f, frames := join(), 0
		f.link.Camera, f.track.repairs.Memory = new(media.Camera), media.Deadline
		f.link.Link = send.NewLink(nil, f.link.Camera, nil)
		f.link.Gauge = path.Gauge{RTT: 200 * time.Millisecond}
		log := &f.track.repairs.Log
		for _, c := range sent {
			if c == 'p' {
				log.At(log.Head()-1).Parity++
				continue
			}
			at := start.Add(time.Duration(frames) * interval)
			track := &f.link.Camera.Tracks[media.Base]
			f.track.repairs.Add(send.Packet{Index: track.Head(), Sent: at, Missed: c == 'x', Lost: c == 'x'})
			track.Append(at, media.Packet{Captured: at, First: true, Last: true, Payload: []byte{0}})
			frames++
		}
		now := start.Add(215 * time.Millisecond)
		if f.track.countHoles(now); f.track.outlook.inDoubt(now) != doubted {
			t.Errorf("%s: doubted = %v", sent, !doubted)
		}
	}
}

func TestAPathThatHasLongLostNothingIsProtectedWhileReportsAreReadLate(t *testing.T) {
	const ms = time.Millisecond
	for waited, want := range map[time.Duration]bool{0: false, 250 * ms: true} {
		f := withPolicy(measured{})
		f.track.protection.waited, f.track.protection.seen = waited, 100*trialPackets
		if f.link.Gauge.RTT, f.plan.view.Room = 250*ms, 280*ms; f.track.protection.presumesLoss() != want {
			t.Errorf("with reports read %v late, presumesLoss = %v", waited, !want)
		}
	}
}

func TestReportsThatWaitForAStrainedRelayEarnNoParity(t *testing.T) {
	const ms = time.Millisecond
	f := withPolicy(measured{})
	f.link.Trains = new(probe.Quota)
	f.link.Trains.Strain(true, false)
	f.track.protection.waited, f.track.protection.seen = 250*ms, 100*trialPackets
	if f.link.Gauge.RTT, f.plan.view.Room = 250*ms, 280*ms; f.track.protection.presumesLoss() {
		t.Error("it adds to the load that made them wait")
	}
}

func TestAnOverflowLongAgoDoesNotKeepParityFromAPathThatIsReadLate(t *testing.T) {
	const ms, now = time.Millisecond, units.Instant(time.Hour)
	for ago, want := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		f := withPolicy(measured{})
		g := &f.track.protection
		g.waited, g.planned, g.overflowed = 250*ms, now, now.Add(-ago)
		if f.link.Gauge.RTT, f.plan.view.Room = 50*ms, 280*ms; f.track.protection.presumesLoss() != want {
			t.Errorf("%v after a queue overflowed, presumesLoss = %v", ago, !want)
		}
	}
}

func TestAStrainedRelayLearnsNoLossFromWhatItMayNotHaveSent(t *testing.T) {
	for _, strained := range []bool{false, true} {
		g, gauge := protection{strained: strained}, path.NewGauge()
		for i := range time.Duration(2) {
			at := units.Instant(time.Hour).Add(i * 25 * time.Millisecond)
			gauge.Take(at, at, []path.Sample{{Sent: path.Sent{At: at, Size: 1000}, Arrived: i * 25 * time.Millisecond}})
		}
		samples := []path.Sample{{}, {Lost: true}, {}}
		samples[1].Doubtful = true
		g.count(samples, &gauge, 200*time.Millisecond)
		if g.known() == strained {
			t.Errorf("strained = %v: taken for chance = %v", strained, g.known())
		}
	}
}
