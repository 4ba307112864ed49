package archiver

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/lab/testcard"
)

func TestASmallStepInTheTimestampsMisdatesNoFrame(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		by       time.Duration
		keysOnly bool // which is a picture a second
	}{{800 * ms, false}, {300 * ms, false}, {-500 * ms, false}, {-250 * ms, false}, {-150 * ms, false}, {10 * second, true}, {-3 * second, true}} {
		r := newRig(t)
		var pictures []string
		var want []time.Duration
		r.send(plain().units[:500], func(i int, u *unit) bool {
			if i > 310 {
				u.PTS += tc.by
			}
			sent := u.Key || !tc.keysOnly
			if sent {
				pictures, want = append(pictures, plain().pictures[i]), append(want, u.arrived)
			}
			return sent
		})
		r.stop()
		if got := r.wantClip(between(0, 20*second), pictures); !slices.Equal(got, want) {
			t.Errorf("%+v: it lists %s, and the times are %v", tc, told(t, r.store(), 0, 20*second), got)
		}
	}
}

func TestEachLostFrameLiesInAHoleWhateverItsOrder(t *testing.T) {
	t.Parallel()
	v := encode(ingest.H264, "96x64", 3, "-c:v libx264 -g 25 -x264-params b-adapt=0:scenecut=0 -f mpegts")
	for lost := 30; lost < 38; lost++ {
		r := newRig(t)
		r.send(v.units, func(i int, u *unit) bool { u.Lost = i == lost+1; return i != lost })
		r.stop()
		l := testkit.Must(archive.List(t.Context(), r.store(), name, time.Time{}, time.Time{}, dusk))
		at := l.From.Add(v.units[lost].PTS - v.units[0].PTS)
		if len(l.Holes) != 1 || l.Holes[0].From.After(at) || l.Holes[0].From.Before(at.Add(-3*frame)) {
			t.Errorf("the frame of %v is lost, and it lists %v", at, l.Holes)
		}
	}
}

func TestAConnectionThatIsKnownToBeBehindIsDatedSo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.pass(3 * second)
	r.send(plain().units, func(i int, u *unit) bool {
		if i > 100 && i < 250 { // from its first report
			u.Behind = 3 * second
		}
		return true
	})
	r.stop()
	if span := testkit.Must(archive.List(t.Context(), r.store(), name, dusk, dusk.Add(time.Minute), dusk)).Spans; len(span) != 1 || !span[0].From.Equal(dusk) || span[0].LateMS != 3000 {
		t.Errorf("it lists %+v", span)
	}
}

func TestPicturesThatADeadDecoderHadReadFailTheRun(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a, _ := startAtDusk(t)
		if a.Lost(errAway); a.Close() == nil {
			t.Error("it ends well")
		}
	})
}

func TestWhatTheFirstVersionRecordedUnderAKeysNameIsNotSetAside(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		a.Close()
		fleet := testkit.Must(StartFleet(r.Config))
		u := v.units[0]
		u.Arrived = time.Now()
		testkit.Must(fleet.ConnectByKey(name, "retired", nil)).Unit(source.ID{Connection: 1}, u)
		r.check(fleet.Close())
		r.start(r.Dir)
		r.last, _ = r.disk.newest("") // as that version does
		r.pass(10 * second)
		r.flight()
		fleet = testkit.Must(StartFleet(r.Config))
		fleet.Heard(revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: "retired", At: dusk.Unix() + 5}), true)
		time.Sleep(3 * second)
		r.check(fleet.Close())
		r.wantClip(between(10*second, 40*second), v.pictures)
	})
}

func TestASmallStepAmongBFramesMisdatesNoFrame(t *testing.T) {
	t.Parallel()
	stepAmongBFrames(t, false)
}

func TestASmallStepOnAKeyframeMisdatesNoFrame(t *testing.T) {
	t.Parallel()
	stepAmongBFrames(t, true)
}

// stepAmongBFrames tries either the small steps forward that fall on a keyframe, or all the others.
func stepAmongBFrames(t *testing.T, onAKeyframe bool) {
	v := encode(ingest.H264, "96x64", 5, "-c:v libx264 -g 25 -x264-params b-adapt=0:scenecut=0 -f mpegts")
	record := func(stepped func(i int, u *unit) time.Duration) []time.Duration {
		r := newRig(t)
		r.send(v.units, func(i int, u *unit) bool { u.PTS += stepped(i, u); return true })
		r.stop()
		return r.wantClip(between(-2*second, 6*second), v.pictures)
	}
	want := record(func(int, *unit) time.Duration { return 0 })
	for at := 73; at < 80; at++ {
		for _, tc := range []struct {
			by      time.Duration
			encoder bool // its own clock has stepped, and not that of something after it
		}{{600 * ms, true}, {5 * second, true}, {600 * ms, false}, {-500 * ms, false}} {
			if onAKeyframe != (at == 75 && tc.by == 600*ms) {
				continue
			}
			got := record(func(i int, u *unit) time.Duration {
				if tc.encoder && u.PTS-v.units[0].PTS < time.Duration(at)*frame || !tc.encoder && i < at {
					return 0
				}
				return tc.by
			})
			if len(got) != len(want) {
				t.Fatalf("%+v at frame %d: the times are %v", tc, at, got)
			}
			var worst time.Duration
			for i := range got {
				worst = max(worst, (got[i] - want[i]).Abs())
			}
			if worst > frame {
				t.Errorf("%+v at frame %d: a frame is out by %v", tc, at, worst)
			}
		}
	}
}

func TestAPauseIsNoStepThoughAFrameFromAfterItIsSentBefore(t *testing.T) {
	t.Parallel()
	v := encode(ingest.H264, "96x64", 5, "-c:v libx264 -g 25 -x264-params b-adapt=0:scenecut=0 -f mpegts")
	for at := 76; at < 80; at++ {
		paused := func(d time.Duration) time.Duration {
			if d >= time.Duration(at)*frame {
				return d + 2*second
			}
			return d
		}
		r := newRig(t)
		r.send(v.units, func(i int, u *unit) bool {
			u.PTS, u.DTS, u.NoDTS = paused(u.PTS-v.units[0].PTS), paused(time.Duration(i-2)*frame), false
			u.arrived = u.DTS + 2*frame
			return true
		})
		r.stop()
		times := r.wantClip(between(-second, 8*second), v.pictures)
		for i, got := range times {
			if want := times[0] + paused(time.Duration(i)*frame); got != want || times[0] < -4*frame {
				t.Fatalf("with a pause at frame %d, picture %d is at %v, want %v", at, i, got, want)
			}
		}
	}
}

func TestAnOddTimestampMovesNoFrameForLong(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{-time.Hour, -150 * ms, -frame, 90 * ms, 200 * ms, 700 * ms, time.Hour} {
		r := newRig(t)
		r.send(plain().units, func(i int, u *unit) bool {
			if i%60 == 59 {
				u.PTS += by
			}
			return true
		})
		r.stop()
		for i, at := range r.wantClip(between(0, 31*second), plain().pictures) {
			if (at - time.Duration(i)*frame).Abs() > jitter {
				t.Fatalf("with stamps out by %v, frame %d is at %v", by, i, at)
			}
		}
	}
}

func TestFramesThatALateEncoderLeavesOutAreAHole(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units, func(i int, u *unit) bool {
		if i < 155 {
			u.arrived += 800 * ms
		}
		return i < 155 || i >= 175
	})
	r.stop()
	r.wantListed(30*second, "h264 0-30, skipped 6.2-7")
}

// A server that passes video on makes its reports by when that came to it.
func TestAStallBeforeARestreamerIsNoHole(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units, func(i int, u *unit) bool {
		if i >= 100 {
			u.arrived = max(u.arrived, 5500*ms)
		}
		u.Reported = time.Unix(0, 0).Add(u.arrived)
		return true
	})
	r.stop()
	r.wantListed(30*second, "h264 0-30")
}

func TestAPauseThatOnlyTheReportsShowIsAHole(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		at, reportAt int
		length       time.Duration
		want         string
	}{
		{100, 100, 3 * second, "h264 0-33, source 4-7"},
		{110, 370, 3 * second, "h264 0-33, source 4.4-7.4"},
		{310, 400, 8 * second, "h264 0-38, source 12.4-20.4"},
		{310, 311, 700 * ms, "h264 0-30.7, source 12.4-13.1"},
	} {
		r := newRig(t)
		r.send(plain().units, func(i int, u *unit) bool {
			if u.Reported = time.Unix(1, 0).Add(u.arrived); i >= tc.reportAt {
				u.Reported = u.Reported.Add(tc.length)
			}
			if i >= tc.at {
				u.arrived += tc.length
			}
			return true
		})
		r.stop()
		r.wantListed(30*second+tc.length, tc.want)
		after := time.Duration(tc.at)*frame + tc.length
		if times := r.wantClip(between(after, 40*second), plain().pictures[tc.at/25*25:]); times[tc.at%25] != after {
			t.Errorf("%+v: the first frame after it is at %v", tc, times[tc.at%25])
		}
	}
}

func TestASourceThatFallsBehindByItsOwnReportsKeepsItsTimes(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units, func(i int, u *unit) bool {
		if u.Reported = time.Unix(1, 0).Add(u.arrived); i >= 110 {
			u.arrived += 3 * second
		}
		return true
	})
	r.stop()
	r.wantListed(29*second, "h264 0-30.024")
}

// pausedWithNoReports returns the list of a camera that stamps by counting, and pauses for 6 s.
func pausedWithNoReports(t *testing.T, udp bool) string {
	r := newRig(t)
	r.send(plain().units, func(i int, u *unit) bool {
		if u.Unqueued = udp; i >= 110 {
			u.arrived += 6 * second
		}
		return true
	})
	r.stop()
	return told(t, r.store(), 0, 36*second)
}

func TestAPauseOfAUDPSenderThatCountsItsFramesIsAHole(t *testing.T) {
	t.Parallel()
	if listed := pausedWithNoReports(t, true); listed != "h264 0-36, source 4.4-10.4" {
		t.Errorf("it lists %s", listed)
	}
}

func TestAStallIsNotTakenForAPause(t *testing.T) {
	t.Parallel()
	for _, edit := range []func(u *unit){
		func(u *unit) { // within the queue that it began with
			if u.Reported = time.Unix(1, 0).Add(u.arrived); u.arrived > 2200*ms {
				u.arrived = max(u.arrived, min(7200*ms, u.arrived+4*second))
			} else {
				u.arrived += 3 * second
			}
		},
		func(u *unit) { // before a restreamer, with little room to catch up
			if u.arrived > 12*second {
				u.arrived = max(u.arrived, 14*second+(u.arrived-12*second)*5/6)
			}
			u.Reported = time.Unix(1, 0).Add(u.arrived)
		},
	} {
		r := newRig(t)
		r.send(plain().units, func(_ int, u *unit) bool { edit(u); return true })
		r.stop()
		for i, at := range r.wantClip(between(0, 31*second), plain().pictures) {
			if (at - time.Duration(i)*frame).Abs() > frame {
				t.Fatalf("frame %d is at %v", i, at)
			}
		}
	}
}

func TestAJumpWithinABacklogMisdatesNoFrame(t *testing.T) {
	t.Parallel()
	for at, pause := range map[int]time.Duration{100: 0, 110: 0, 125: second} {
		r := newRig(t)
		taken := func(i int) time.Duration { return time.Duration(i)*frame + time.Duration(min(i/at, 1))*pause }
		r.send(plain().units, func(i int, u *unit) bool {
			if u.arrived = taken(i); i >= at {
				u.PTS -= time.Hour
			}
			if i > 85 {
				u.arrived = max(u.arrived, 8*second+u.arrived/10)
			}
			return true
		})
		r.stop()
		for i, got := range r.wantClip(between(-5*second, 32*second), plain().pictures) {
			if (got - taken(i)).Abs() > frame {
				t.Fatalf("with a jump at frame %d, frame %d is at %v", at, i, got)
			}
		}
	}
}

func TestKLVThatComesJustAfterItsPictureIsRecordedWithIt(t *testing.T) {
	t.Parallel()
	var c cutter
	u := unit{Unit: plain().units[0]}
	u.Telemetry, u.Arrived = new(telemetry.Log), dusk
	u.Telemetry.Video(dusk, u.PTS)
	c.add(u)
	u.Telemetry.KLV(dusk.Add(frame), u.PTS, testcard.KLV("\x03\x01A"))
	c.finish()
	if got := c.closed.frames[0].Telemetry.JSON; got != `{"mission":"A"}` {
		t.Errorf("it has %q", got)
	}
}

func TestAFrameThatIsSentAheadOfAPauseMisdatesNoOther(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{600 * ms, 5 * second} {
		r := newRig(t)
		r.send(plain().units, func(i int, u *unit) bool {
			if i >= 110 {
				u.PTS += pause
			}
			if i > 110 {
				u.arrived += pause
			}
			return true
		})
		r.stop()
		for i, at := range r.wantClip(between(0, 40*second), plain().pictures) {
			if want := time.Duration(i)*frame + time.Duration(min(i/111, 1))*pause; at != want {
				t.Fatalf("with a pause of %v, frame %d is at %v", pause, i, at)
			}
		}
	}
}

func TestLossesWithinAQueueAreDatedRightly(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units, func(i int, u *unit) bool {
		u.arrived, u.Lost = max(u.arrived, min(8*second, u.arrived+2*second)), i == 41 || i == 91
		return i != 40 && i != 90
	})
	r.stop()
	r.wantListed(30*second, "h264 0-30, loss 1.6-2, loss 3.6-4")
}

func TestAPauseWithinAQueueThatIsDrainingIsAHole(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units, func(i int, u *unit) bool {
		if i > 160 {
			u.PTS, u.arrived = u.PTS+600*ms, u.arrived+600*ms
		}
		u.arrived = max(u.arrived, 4*second+u.arrived/2)
		return true
	})
	r.stop()
	times := r.wantClip(between(0, 7500*ms), plain().pictures[:173])
	if listed := told(t, r.store(), 0, 30*second); times[161]-times[160] != 640*ms || !strings.Contains(listed, "skipped 6.44-7.04") {
		t.Errorf("it lasts %v, and it lists %s", times[161]-times[160], listed)
	}
}

// pausedAmongBFrames records 10 s with true timestamps, whose camera pauses twice. It is late by queue until 8 s.
func pausedAmongBFrames(t *testing.T, queue time.Duration) (listed string) {
	v, r := encode(ingest.H264, "96x64", 10, "-c:v libx264 -g 25 -bf 2 -x264-params b-adapt=0:scenecut=0 -f mpegts"), newRig(t)
	paused := func(d time.Duration) time.Duration {
		for _, after := range []time.Duration{78 * frame, 75 * frame} {
			if d > after {
				d += 400 * ms
			}
		}
		return d
	}
	r.send(v.units, func(i int, u *unit) bool {
		u.PTS, u.DTS, u.NoDTS = paused(u.PTS-v.units[0].PTS), paused(time.Duration(i-2)*frame), false
		due := paused(time.Duration(i+2) * frame)
		u.arrived = max(due, min(8*second, due+queue))
		return true
	})
	r.stop()
	return told(t, r.store(), 0, 10*second)
}

func TestPausesAmongBFramesWithinAQueueAreDatedRightly(t *testing.T) {
	t.Parallel()
	if got, want := pausedAmongBFrames(t, 2*second), pausedAmongBFrames(t, 0); got != strings.ReplaceAll(want, "source", "skipped") { // older frames arrived meanwhile
		t.Errorf("it lists %s\nand with no queue %s", got, want)
	}
}

func TestPausesAmongBFramesAreNoLoss(t *testing.T) {
	t.Parallel()
	if listed := pausedAmongBFrames(t, 0); strings.Contains(listed, "loss") {
		t.Errorf("it lists %s", listed)
	}
}
