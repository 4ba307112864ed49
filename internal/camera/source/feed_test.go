package source

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// flightUnits returns the units of two seconds, with a keyframe in every ten.
func flightUnits(t *testing.T) (units []Unit) {
	for n, u := range unitsIn(t, encodeTo(t, "flight.flv", "-s 160x90 -r 25 -t 2 -c:v libx264 -preset ultrafast -g 10")) {
		units = append(units, Unit{Unit: u, Nth: n + 1})
	}
	return units
}

// firstShown returns the number of the first unit whose picture a connection's next decoder gives.
func firstShown(t *testing.T, c *connection, delayed bool) int {
	c.stream = &ingest.Stream{Link: new(tap.Tap)}
	f := testkit.Must(c.feed(t.Context(), dialer{Options: Options{Delayed: func(time.Duration) bool { return delayed }}}))
	if !f.First.Key {
		t.Error("it does not begin at a keyframe")
	}
	return f.Units.nth + f.BuiltOn
}

func TestADecoderThatStartsLateSkipsNothingThatWaitedForIt(t *testing.T) {
	units := flightUnits(t)
	for _, stalledAt := range []Unit{{}, units[4]} {
		c := &connection{replay: Replay{waits: time.Hour, start: 1}, stalledAt: stalledAt}
		if stalledAt.Nth > 0 {
			c.reader = new(Reader)
		}
		for _, u := range units {
			c.replay.Add(u, false)
		}
		if got, want := firstShown(t, c, true), max(1, stalledAt.Nth); got != want {
			t.Errorf("it begins at unit %d, not %d", got, want)
		}
	}
}

func TestADelayedViewersFeedGoesOnFromWhereItsSourceStalled(t *testing.T) {
	units := flightUnits(t)
	for delayed, want := range map[bool]int{true: 15, false: 50} {
		c := &connection{replay: Replay{waits: decoderQueue}, reader: new(Reader), stalledAt: units[14]}
		for n, u := range units {
			u.Arrived = u.Arrived.Add(time.Duration(min(n/15, 1)) * 8 * time.Second)
			c.replay.Add(u, false)
		}
		if got := firstShown(t, c, delayed); got != want {
			t.Errorf("delayed %v: it goes on at unit %d", delayed, got)
		}
	}
}

func TestAStalledSourceIsKeptForADelayedViewerThoughNothingRecordsIt(t *testing.T) {
	t.Parallel()
	flv := encodedBy("-c:v libx264 -preset ultrafast -g 10 -f flv")
	for _, tc := range []struct{ delayed, callsAgain bool }{{false, false}, {true, false}, {true, true}} {
		address, calls := freeAddress(), make(chan net.Conn, 2)
		call := func() {
			for t.Context().Err() == nil {
				if conn, err := net.Dial("tcp", address); err == nil {
					context.AfterFunc(t.Context(), func() { conn.Close() })
					conn.Write(flv[:len(flv)/2])
					calls <- conn
					return
				}
				time.Sleep(frameTime)
			}
		}
		l := NewLine(t.Context(), Source{Name: "tcp://" + address + "?listen"}, Options{Delayed: func(silence time.Duration) bool { return tc.delayed || silence < SourcePatience }})
		go call()
		testkit.Must(l.Next(t.Context()))
		old, pilot, units := l.present, <-calls, 0
		sent := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, io.NopCloser(bytes.NewReader(flv[:len(flv)/2]))))
		for _, err := sent.Read(); err == nil; _, err = sent.Read() {
			units++
		}
		eventually(t, "all has come", func() bool { return old.replay.Newest().Nth == units })
		old.replay.mu.Lock()
		for n := range old.replay.units {
			old.replay.units[n].Arrived = time.Now().Add(-SourcePatience)
		}
		old.replay.mu.Unlock()
		l.Review(ffmpeg.ErrSilent, true)
		l.Review(io.EOF, false) // as after a call that has failed
		if kept := l.present == old; kept != tc.delayed {
			t.Fatalf("%+v: its connection is kept: %v", tc, kept)
		} else if !kept {
			continue
		}
		if tc.callsAgain {
			go call()
		} else {
			go pilot.Write(flv[len(flv)/2:])
		}
		if next := testkit.Must(l.connect(t.Context(), l.dialer)); (next != old) != tc.callsAgain || old.stalledAt.Nth != units {
			t.Errorf("%+v: it goes on with the old connection: %v, from unit %d of %d", tc, next == old, old.stalledAt.Nth, units)
		}
		if tc.callsAgain {
			eventually(t, "the old call is hung up on", old.over)
		}
	}
}

func TestADecoderOutlastsItsSourcesOwnInterval(t *testing.T) {
	const s = time.Second
	for _, tc := range []struct {
		rule  string
		steps []time.Duration
		want  time.Duration
	}{
		{"a frame in four seconds", []time.Duration{0, 4 * s, 4 * s, 4 * s}, 10 * s},
		{"one pause is no interval", []time.Duration{0, frameTime, frameTime, 4 * s}, SourcePatience},
		{"it has sped up", []time.Duration{0, 4 * s, 4 * s, frameTime}, SourcePatience},
	} {
		r, stamp := new(Replay), time.Duration(0)
		for _, step := range tc.steps {
			stamp += step
			r.Add(Unit{Unit: ingest.Unit{Key: true, DTS: stamp, Arrived: time.Unix(1e9, 0).Add(stamp)}}, false)
		}
		if got := (Feed{Codec: ingest.H264, Units: &Reader{replay: r}, mayBeSlow: true}).Patience(); got != tc.want {
			t.Errorf("%s: it is given %v", tc.rule, got)
		}
	}
}

func TestADecoderThatFallsBehindGoesOnFromTheNewestKeyframe(t *testing.T) {
	var r Replay
	n, start := 0, time.Now()
	add := func(units, keyEvery, size int) {
		for range units {
			r.Add(Unit{Unit: ingest.Unit{Key: n%keyEvery == 0, Data: make([]byte, size), PTS: time.Duration(n), Arrived: start.Add(time.Duration(n) * frameTime)}}, false)
			n++
		}
	}
	ended, end := context.WithCancel(t.Context())
	end()
	reader := Reader{replay: &r}
	expect := func(rule string, pts time.Duration, lost bool) {
		if u, err := reader.Read(ended); err != nil || u.PTS != pts || u.Lost != lost {
			t.Fatalf("%s: got unit %d, lost %v, %v", rule, u.PTS, u.Lost, err)
		}
	}
	add(55, 30, 1)
	for pts := range time.Duration(25) {
		expect("it starts at the last keyframe", 30+pts, false)
	}
	add(8, 30, 1)
	expect("one that is a little behind loses nothing at the next", 55, false)
	add(40, 30, 1)
	expect("one that is far behind does", 90, true)
	add(20, 1000, 1<<20)
	if _, err := reader.Read(ended); err == nil || r.bytes > mostReplayBytes {
		t.Errorf("with no keyframe in reach it read on, or %d bytes are kept", r.bytes)
	}
	add(1, 1, 1)
	expect("until the next comes", 123, true)
}

func TestWhatRISTHoldsBackIsReadFromItsOptions(t *testing.T) {
	for options, want := range map[string]time.Duration{"?": time.Second, "?buffer=50": 50 * time.Millisecond, "?buffer-min=50&buffer-max=90": 90 * time.Millisecond, "?buffer-min=50": time.Second} {
		if got := ristBuffer(options); got != want {
			t.Errorf("%s: got %v", options, got)
		}
	}
}
