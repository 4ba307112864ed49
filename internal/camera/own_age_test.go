package camera

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func quietDater(src source.Source) *dater {
	return &dater{Config: Config{Source: src, Log: slog.New(slog.DiscardHandler)}}
}

func TestAQueueThatStandsInTheDecoderFromTheFirstIsCounted(t *testing.T) {
	const queue = 1500 * time.Millisecond
	d, start := quietDater(source.Source{}), time.Now()
	d.connect(&decoder{tap: new(tap.Tap)}, frameTime, []picture{{arrived: start.Add(queue)}})
	for at := frameTime; at < 3*time.Second; at += frameTime {
		p := picture{stamp: at, arrived: start.Add(at + queue)}
		if p.unit.Arrived = start.Add(at); d.date(&p) && p.captured.After(p.unit.Arrived) {
			t.Fatalf("a picture is dated %v after it reached us", p.captured.Sub(p.unit.Arrived))
		}
	}
	if delay := d.delay(); !delay.Late() || !delay.Overloaded {
		t.Errorf("its delay is %+v", delay)
	}
}

// No timestamp shows a queue that has stood before the decoder from its first picture.
func TestNoPictureOfAPipeIsDatedLaterThanItsBytesCame(t *testing.T) {
	t.Parallel()
	const queue = 1500 * time.Millisecond
	src, pipe := standingPipe(t)
	go pipe.Write(encodedBy("-c:v mpeg4 -f nut"))
	decoder := testkit.Must(open(t.Context(), src))
	defer decoder.close(nil)
	eventually(t, "all has come", func() bool { return decoder.source.Units.Newest().Nth >= 49 })
	d, start := quietDater(src), time.Now()
	for n := range time.Duration(49) {
		p := testkit.Must(decoder.next())
		if p.unit.Arrived.IsZero() || p.unit.Arrived.After(start) {
			t.Fatalf("picture %d is said to have come at %v", n, p.unit.Arrived)
		}
		p.unit.Arrived, p.arrived = start.Add(p.stamp), start.Add(p.stamp+queue)
		if n == 0 {
			d.connect(decoder, time.Second/25, []picture{p})
		} else if d.date(&p) && p.captured.After(p.unit.Arrived) {
			t.Fatalf("a picture is dated %v after it reached us", p.captured.Sub(p.unit.Arrived))
		}
	}
	if delay := d.delay(); !delay.Late() || !delay.Overloaded {
		t.Errorf("its delay is %+v", delay)
	}
}

func TestAPipeThatIsJoinedMidwayIsShown(t *testing.T) {
	file := generated(t, "flight.ts", `testsrc2=s=160x96:r=30 -frames:v 1800 -c:v mpeg2video -g 15 -bf 2 -bsf:v noise=amount=0:drop=lt(n\,5)`)
	src, pipe := standingPipe(t)
	player := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-re -i "+file+" -c copy -copyinkf -flush_packets 1 -f mpegts -")...)
	player.Stdout = pipe
	background(t, func(context.Context) { player.Run() })
	r := prepare(t, src, client.VP8)
	r.start(func(client.Frame) {})
	r.await(5)
}

func TestAReportFromTheFutureDisprovesTheSourcesClock(t *testing.T) {
	for ahead, want := range map[time.Duration]int{20 * time.Millisecond: 0, time.Second: 1, time.Hour: 1} {
		d, now, told := quietDater(source.Source{Synchronised: true}), time.Now(), 0
		d.WrongClock = func() { told++ }
		for range 2 {
			d.heed(tap.Report{Arrived: now, Wall: now.Add(ahead)}, 0)
		}
		if told != want {
			t.Errorf("%v ahead: it was called wrong %d times", ahead, told)
		}
	}
}

// x264 names its lookahead only in its first packet, which a second call does not bring.
func TestAPilotWhoWasLateIsStillLateWhenItCallsAgain(t *testing.T) {
	t.Parallel()
	file, past := encodeTo(t, "flight.flv", "-s 160x96 -c:v libx264 -threads 1 -bf 0 -g 30"), new(Past)
	for _, filter := range []string{"null", "filter_units=remove_types=6"} {
		t.Run(filter, func(t *testing.T) {
			var told atomic.Pointer[media.SourceDelay]
			c := answer(t, "rtmp", func(c *called) { c.Past, c.Explain = past, func(delay media.SourceDelay) { told.Store(&delay) } })
			background(t, func(ctx context.Context) {
				exec.CommandContext(ctx, "ffmpeg", strings.Fields("-re -stream_loop -1 -i "+file+" -c copy -bsf:v "+filter+" -flush_packets 1 -f flv rtmp://"+c.address+"/live/key")...).Run()
			})
			eventually(t, "its age is known", func() bool { return told.Load() != nil })
			if told.Load().Reordering < media.Deadline {
				t.Errorf("its delay is %+v", told.Load())
			}
			if past.Lapses(59*time.Minute) || !past.Lapses(61*time.Minute) || !new(Past).Lapses(61*time.Second) {
				t.Error("it would not be remembered for an hour, or one that was on time would")
			}
		})
	}
}

func TestAnotherEncoderIsNotChargedTheLastOnesLookahead(t *testing.T) {
	d, src := quietDater(source.Source{}), new(decoder)
	d.source = src
	for _, options := range []string{"-preset medium", "-tune zerolatency -profile:v main -bsf:v filter_units=remove_types=6"} {
		src.Add(ingest.Unit{Codec: ingest.H264, Key: true, Data: testkit.Must(os.ReadFile(encodeTo(t, "flight.h264", "-s 160x96 -frames:v 1 -c:v libx264 -threads 1 -bf 0 "+options)))})
		if d.heedOpening(time.Now()); (d.encoder.Held > 0) != (options == "-preset medium") {
			t.Errorf("%s is charged %d pictures", options, d.encoder.Held)
		}
	}
}

func TestThereIsNoNewestStillOnceTheSourceHasGoneOnUndecoded(t *testing.T) {
	h, start := NewHistory(Config{Source: source.Source{Name: CalledSource}}), time.Now().Add(-10*time.Second)
	h.Picture(source.Picture{Captured: start})
	for at := frameTime; at < 2*time.Second; at += frameTime {
		h.Unit(source.ID{Connection: 1, Ticks: container.Ticks(at)}, ingest.Unit{Key: true, Arrived: start.Add(at)})
		if newest, _ := h.find(time.Time{}); at < media.Deadline && newest.captured.IsZero() || at > time.Second && !newest.captured.IsZero() {
			t.Fatalf("%v on, the newest is of %v", at, newest.captured)
		}
	}
	if named, _ := h.find(start); named.captured.IsZero() {
		t.Error("it cannot be had by its time either")
	}
}

func TestOnlyWhatIsReadJustAfterAStallMayHaveWaitedThroughIt(t *testing.T) {
	var s stalls
	woke := time.Now()
	s.until(woke.Add(-3 * time.Second))
	for at := time.Duration(0); at < time.Second; at += pulse {
		if got := s.waited(woke.Add(at)); at <= catchingUp && got != 3*time.Second+at || at > catchingUp && got != 0 {
			t.Fatalf("%v after it, got %v", at, got)
		}
	}
}

func TestJPEGIsChargedItsWaitForTheNextOnlyIfNothingElseShowsItsEnd(t *testing.T) {
	whole := testkit.Must(os.ReadFile(encodeTo(t, "picture.jpg", "-s 160x96 -frames:v 1")))
	for _, tc := range []struct{ sized, ended bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		jpeg, length := whole, ""
		if !tc.ended {
			jpeg = whole[:len(whole)-len("\xff\xd9")]
		}
		if tc.sized {
			length = fmt.Sprintf("Content-Length: %d\r\n", len(jpeg))
		}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "multipart/x-mixed-replace; boundary=frame")
			for range 100 {
				fmt.Fprintf(w, "--frame\r\nContent-Type: image/jpeg\r\n%s\r\n%s\r\n", length, jpeg)
			}
		}))
		defer server.Close()
		d := quietDater(source.Source{Name: server.URL + "/video.mjpg"})
		d.source = testkit.Must(open(t.Context(), d.Source))
		defer d.source.close(nil)
		for range leastSteps {
			testkit.Must(d.source.next())
		}
		if got := d.decoding(picture{waited: time.Second}); (got > time.Second) != (!tc.sized && !tc.ended) {
			t.Errorf("%+v: it is charged %v", tc, got)
		}
	}
}

func TestTheNewestStillIsOfAFrameThatWasSent(t *testing.T) {
	h, start := NewHistory(Config{Source: source.Source{Name: CalledSource}}), time.Now()
	for n := range time.Duration(10) {
		at := n * time.Second / 60
		h.Unit(source.ID{Connection: 1, Ticks: container.Ticks(at)}, ingest.Unit{Key: true, Arrived: start.Add(at)})
		if h.Picture(source.Picture{ID: source.ID{Connection: 1, Ticks: container.Ticks(at)}, Captured: start.Add(at)}); n%2 == 0 {
			h.Frame(client.Frame{Keyframe: true, Captured: start.Add(at)})
		}
		if newest, _ := h.find(time.Time{}); newest.captured.Sub(start) != (n-n%2)*time.Second/60 {
			t.Errorf("at %v, it is of %v", at, newest.captured.Sub(start))
		}
	}
}
