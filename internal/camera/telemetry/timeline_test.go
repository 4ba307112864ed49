package telemetry

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/testcard"
)

func TestWhatIsPostedIsNotMatchedByAnEarlierConnectionsTimestamps(t *testing.T) {
	for _, reconnects := range []bool{true, false} {
		var camera Log
		for at := time.Duration(0); at <= 22*time.Second; at += time.Second {
			camera.Post(noon.Add(at), fmt.Sprintf(`{"at":%v}`, at.Seconds()))
		}
		first := camera.Connection()
		first.Video(noon.Add(20*time.Second), 20*time.Second)
		first.Date(20*time.Second, noon.Add(19*time.Second))
		next := first
		if reconnects {
			next = camera.Connection()
		}
		next.Video(noon.Add(22*time.Second), 0)
		next.Video(noon.Add(22200*ms), 200*ms)
		before, after := first.At(20*time.Second, noon.Add(20*time.Second)), next.At(0, noon.Add(22*time.Second))
		if before.JSON != `{"at":19}` || after.JSON != `{"at":22}` {
			t.Errorf("with a new connection %v: it has %+v, and then %+v", reconnects, before, after)
		}
	}
}

// Its first 4 s were waiting at the source, and come so many times faster than they were taken.
func TestAConnectionsFirstPicturesGetNothingThatWasPostedAfterThem(t *testing.T) {
	const waited, interval = 4 * time.Second, 40 * ms
	for _, speed := range []time.Duration{2, 4, 1000} {
		var camera Log
		for at := time.Duration(0); at < 12*time.Second; at += interval {
			camera.Post(noon.Add(at), fmt.Sprintf(`{"at":%d}`, at))
		}
		l, arrival := camera.Connection(), func(stamp time.Duration) time.Time { return noon.Add(max(stamp, waited+stamp/speed)) }
		for stamp := time.Duration(0); stamp < 10*time.Second; stamp += interval {
			l.Video(arrival(stamp), stamp)
			if got := l.At(stamp, arrival(stamp)); got.JSON != "" && got.JSON != fmt.Sprintf(`{"at":%d}`, stamp) && stamp+2*interval < arrival(stamp).Sub(noon) {
				t.Fatalf("at %d times its speed, the picture of %v has %+v as it comes", speed, stamp, got)
			}
		}
		if got := l.At(0, arrival(0)); got.JSON != `{"at":0}` {
			t.Errorf("at %d times its speed, the first picture has %+v in the end", speed, got)
		}
	}
}

// byArrival are the ways to give a Log KLV that it cannot match by its timestamp.
var byArrival = map[string]func(*Log, time.Time, time.Duration, []byte){
	"with no timestamp": (*Log).KLVAfter,
	"on another clock":  func(l *Log, now time.Time, stamp time.Duration, klv []byte) { l.KLV(now, stamp+time.Hour, klv) },
}

func TestKLVThatWaitedThroughAStallIsNotNewForHavingJustCome(t *testing.T) {
	for rule, take := range byArrival {
		var l Log
		l.Video(noon, 0)
		l.Date(0, noon)
		arrival := func(n int) time.Time { return noon.Add(6*time.Second + time.Duration(n-2)*ms/2) }
		for n := 1; n <= 6; n++ {
			l.Video(arrival(n), time.Duration(n)*time.Second)
			take(&l, arrival(n), time.Duration(n)*time.Second, testcard.NumberedKLV(n))
		}
		if got := l.At(6*time.Second, arrival(6)); !strings.HasSuffix(got.JSON, `"2"}`) || got.Age != 4*time.Second {
			t.Errorf("%s: it has %+v", rule, got)
		}
	}
}

func TestKLVThatIsMatchedByArrivalHasCrossedTheSameLink(t *testing.T) {
	const link, interval = 3 * time.Second, 100 * ms
	for rule, take := range byArrival {
		var l Log
		l.Link(link)
		for n := range 50 {
			stamp := time.Duration(n) * interval
			arrived := noon.Add(stamp + link)
			l.Video(arrived, stamp)
			take(&l, arrived, stamp, testcard.NumberedKLV(n))
			l.Date(stamp, noon.Add(stamp-10*ms))
			if got := l.At(stamp, arrived); n > 0 && (!strings.HasSuffix(got.JSON, fmt.Sprintf(`"%d"}`, n-1)) || got.Age != interval) {
				t.Fatalf("%s: picture %d has %+v", rule, n, got)
			}
		}
	}
}

func TestARepeatIsKnownOnALaterConnection(t *testing.T) {
	var camera Log
	camera.Connection().KLV(noon, 0, packet(everyItem))
	camera.Connection() // which fails
	l, later := camera.Connection(), noon.Add(time.Minute)
	l.KLV(later, 0, packet(everyItem))
	repeated := l.At(0, later)
	l.KLV(later, ms, packet("05020000"))
	if news := l.At(ms, later); repeated.JSON != "" || news.JSON != `{"heading_deg":0}` {
		t.Errorf("it has %+v, and then %+v", repeated, news)
	}
}

func TestBFramesDoNotAgeAValueFaster(t *testing.T) {
	const interval = 40 * ms
	var l Log
	l.KLVAfter(noon, 0, packet("0d045595b66d"))
	for n := range time.Duration(24) {
		l.KLVAfter(noon.Add((n+1)*interval), (n/4*4+[]time.Duration{4, 2, 1, 3}[n%4])*interval, packet("05020000"))
	}
	if got := l.At(25*interval, noon.Add(25*interval)); !strings.Contains(got.JSON, "latitude") {
		t.Errorf("a second later it has %+v", got)
	}
}

func TestVideoThatFallsFarBehindKeepsItsOwnKLV(t *testing.T) {
	var l Log
	for n := range time.Duration(30) {
		l.KLV(noon.Add(n*time.Second), n*time.Second, testcard.NumberedKLV(int(n)))
	}
	for n := range time.Duration(15) {
		stamp, arrived := n*time.Second, noon.Add(2*n*time.Second)
		l.Video(arrived, stamp)
		if got := l.At(stamp, arrived); !strings.HasSuffix(got.JSON, fmt.Sprintf(`"%d"}`, n)) || got.Age != 0 {
			t.Fatalf("%v behind, it has %+v", stamp, got)
		}
	}
}

func TestAValueThatIsLeftOutAgesThoughAStallsPacketsComeAtOnce(t *testing.T) {
	var l Log
	l.KLV(noon, 0, packet("0d045595b66d"))
	l.KLV(noon, 2*time.Second, packet("05020000"))
	if got := l.At(2*time.Second, noon); got.JSON != `{"heading_deg":0}` {
		t.Errorf("it has %+v", got)
	}
}

func TestARepeatedPacketRenewsNoValue(t *testing.T) {
	var l Log
	for at := time.Duration(0); at < 10*time.Second; at += 100 * ms {
		l.KLV(noon.Add(at), at, packet(everyItem))
	}
	l.KLV(noon.Add(10*time.Second), 10*time.Second, packet("05020000"))
	if got := l.At(10*time.Second, noon.Add(10*time.Second)); got.JSON != `{"heading_deg":0}` {
		t.Errorf("it has %+v", got)
	}
}

func TestAPostThatWaitedThroughAPauseIsAsOldAsThat(t *testing.T) {
	l := Log{Paused: func(time.Time) time.Duration { return 3 * time.Second }}
	l.Post(noon, `{"a":1}`)
	if got, during := l.At(0, noon), l.At(0, noon.Add(-time.Second)); !got.Stale() || during.JSON != "" {
		t.Errorf("it has %+v, and during the pause %+v", got, during)
	}
}

func TestKLVWithNoTimestampGoesWithNoPictureThatWasCapturedBeforeItCame(t *testing.T) {
	var l Log
	l.KLVAfter(noon.Add(-300*ms), -300*ms, packet("05020000"))
	l.KLVAfter(noon, 0, packet("05028000"))
	l.Date(0, noon.Add(-200*ms))
	if got := l.At(0, noon); got.JSON != `{"heading_deg":0}` {
		t.Errorf("it has %+v", got)
	}
}

func TestAStepBackThatPassesForBFramesGivesNoPictureALaterReading(t *testing.T) {
	stepBack(t, 200*ms, 0)
	stepBack(t, 200*ms, ms)
	for back := time.Duration(0); back <= 3*time.Second; back += 10*ms + back/8 {
		for _, lead := range []time.Duration{0, ms, 100 * ms, -30 * ms} {
			stepBack(t, back, lead)
		}
	}
}

// stepBack has each picture's KLV come that much ahead of it.
func stepBack(t *testing.T, back, lead time.Duration) {
	const interval, pictures, stepAt = 40 * ms, 50, 25
	stamp := func(n time.Duration) time.Duration { return n*interval - min(n/stepAt, 1)*back }
	var l Log
	for at := -time.Second; at < pictures*interval; at += ms {
		if at >= 0 && at%interval == 0 {
			l.Video(noon.Add(at), stamp(at/interval))
		}
		if n := (at + lead) / interval; n >= 0 && (at+lead)%interval == 0 {
			l.KLV(noon.Add(at), stamp(n), testcard.NumberedKLV(int(n)))
		}
	}
	wrong, most := 0, time.Duration(0)
	for n := range time.Duration(pictures) {
		got := l.At(stamp(n), noon.Add(n*interval))
		for later := n + 1; later < pictures; later++ {
			if strings.HasSuffix(got.JSON, fmt.Sprintf(`"%d"}`, later)) {
				wrong, most = wrong+1, max(most, (later-n)*interval)
			}
		}
	}
	if wrong > 0 {
		t.Errorf("back by %v, with KLV %v ahead: %d pictures have a later reading, by up to %v", back, lead, wrong, most)
	}
}

func TestBFramesOfAnyPatternAreNoStepBack(t *testing.T) {
	for _, pattern := range [][]time.Duration{{0, 3, 1, 2, 6, 4, 5}, {0, 1, 2, 4, 3, 5, 9, 7, 6, 8, 11, 10}, {2, 0, 1, 5, 3, 4}, {0, 0, 1, 1, 2, 2, 3, 3}} {
		var l Log
		for n, place := range pattern {
			l.Video(noon.Add(time.Duration(n)*40*ms), place*40*ms)
		}
		if len(l.timelines) != 1 {
			t.Errorf("%v has %d timelines", pattern, len(l.timelines))
		}
	}
}

func TestAStepForwardMovesNoEarlierPicturesPost(t *testing.T) {
	const interval, stepAt, forward = 40 * ms, 50, 800 * ms
	var l Log
	for n := range time.Duration(stepAt + 5) {
		now, stamp := noon.Add(n*interval), n*interval+n/stepAt*forward
		l.Post(now, fmt.Sprintf(`{"n":%d}`, n))
		l.Video(now, stamp)
		l.Date(stamp, now)
	}
	if got := l.At(45*interval, noon.Add(45*interval)); got.JSON != `{"n":45}` {
		t.Errorf("it has %+v", got)
	}
}

func TestKLVThatIsOutOfOrderHoldsUpNoLaterReading(t *testing.T) {
	const interval = 100 * ms
	for _, every := range []time.Duration{2, 40} {
		for _, late := range []time.Duration{130 * ms, 330 * ms, 2 * time.Second} {
			var l Log
			for n := range time.Duration(80) {
				stamp := n * interval
				if l.Video(noon.Add(stamp), stamp); n%every == every-1 {
					stamp -= late
				}
				l.KLV(noon.Add(n*interval), stamp, testcard.NumberedKLV(int(n)))
			}
			for n := time.Duration(0); n < 80; n += 2 {
				_, number, _ := strings.Cut(l.At(n*interval, noon.Add(n*interval)).JSON, `"mission":"`)
				var got time.Duration
				if fmt.Sscanf(number, "%d", &got); got < n {
					t.Fatalf("with one in %d late by %v, picture %d has reading %d", every, late, n, got)
				}
			}
		}
	}
}
