package dating

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func quietDater(src source.Source) *Dater {
	return &Dater{Config: Config{Source: src, Log: slog.New(slog.DiscardHandler)}}
}

func TestAQueueThatStandsInTheDecoderFromTheFirstIsCounted(t *testing.T) {
	const queue = 1500 * time.Millisecond
	d, start := quietDater(source.Source{}), time.Now()
	d.Connect(&decode.Decoder{Link: new(tap.Tap)}, frameTime, []decode.Picture{{Arrived: start.Add(queue)}})
	for at := frameTime; at < 3*time.Second; at += frameTime {
		p := decode.Picture{Stamp: at, Arrived: start.Add(at + queue)}
		if p.Unit.Arrived = start.Add(at); d.Date(&p) && p.Captured.After(p.Unit.Arrived) {
			t.Fatalf("a picture is dated %v after it reached us", p.Captured.Sub(p.Unit.Arrived))
		}
	}
	if delay := d.Delay(); !delay.Late() || !delay.Overloaded {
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
	defer decoder.End(nil)
	eventually(t, "all has come", func() bool { return decoder.Input.Units.Newest().Nth >= 49 })
	d, start := quietDater(src), time.Now()
	for n := range time.Duration(49) {
		p := testkit.Must(decoder.Next())
		if p.Unit.Arrived.IsZero() || p.Unit.Arrived.After(start) {
			t.Fatalf("picture %d is said to have come at %v", n, p.Unit.Arrived)
		}
		p.Unit.Arrived, p.Arrived = start.Add(p.Stamp), start.Add(p.Stamp+queue)
		if n == 0 {
			d.Connect(decoder, time.Second/25, []decode.Picture{p})
		} else if d.Date(&p) && p.Captured.After(p.Unit.Arrived) {
			t.Fatalf("a picture is dated %v after it reached us", p.Captured.Sub(p.Unit.Arrived))
		}
	}
	if delay := d.Delay(); !delay.Late() || !delay.Overloaded {
		t.Errorf("its delay is %+v", delay)
	}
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

func TestAnotherEncoderIsNotChargedTheLastOnesLookahead(t *testing.T) {
	d, src := quietDater(source.Source{}), new(decode.Decoder)
	d.source = src
	for _, options := range []string{"-preset medium", "-tune zerolatency -profile:v main -bsf:v filter_units=remove_types=6"} {
		src.Add(ingest.Unit{Codec: ingest.H264, Key: true, Data: testkit.Must(os.ReadFile(encodeTo(t, "flight.h264", "-s 160x96 -frames:v 1 -c:v libx264 -threads 1 -bf 0 "+options)))})
		if d.heedOpening(time.Now()); (d.encoder.Held > 0) != (options == "-preset medium") {
			t.Errorf("%s is charged %d pictures", options, d.encoder.Held)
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
		defer d.source.End(nil)
		for range decode.LeastSteps {
			testkit.Must(d.source.Next())
		}
		if got := d.decoding(decode.Picture{Waited: time.Second}); (got > time.Second) != (!tc.sized && !tc.ended) {
			t.Errorf("%+v: it is charged %v", tc, got)
		}
	}
}

func TestAPictureThatStatesNoTimeIsNotDatedByTheClockOfThoseBeforeIt(t *testing.T) {
	d, start := quietDater(source.Source{Name: "http://camera.example/v.m3u8", Synchronised: true}), time.Now()
	d.source, d.interval = &decode.Decoder{Link: new(tap.Tap)}, frameTime
	dated := map[bool]int{}
	for at := time.Duration(0); at < 6*time.Second; at += frameTime {
		p, stated := decode.Picture{Stamp: at, Arrived: start.Add(at)}, at < 3*time.Second
		if p.Unit.Arrived = p.Arrived; stated {
			p.Unit.Reported = p.Arrived.Add(-100 * time.Millisecond)
		}
		if d.Date(&p) {
			dated[stated]++
		}
	}
	if dated[true] == 0 || dated[false] > 0 {
		t.Errorf("%d are dated that state a time, and %d that do not", dated[true], dated[false])
	}
}

func TestOurOwnDecodingIsNoPartOfWhatAPictureHadAgedUpstream(t *testing.T) {
	const interval = 500 * time.Millisecond
	for _, parsed := range []bool{false, true} {
		feed := source.Feed{Codec: ingest.Sorenson, Format: &container.Format{Parsed: parsed}}
		d := Dater{source: &decode.Decoder{Input: decode.Input{Feed: feed}, Link: new(tap.Tap)}, interval: interval}
		var p decode.Picture
		for at := time.Duration(0); at < 20*interval; at += interval {
			p = decode.Picture{Stamp: at, Arrived: time.Unix(1e9, 0).Add(at)}
			d.Date(&p)
		}
		if got := d.upstream(p); got != 0 {
			t.Errorf("parsed %v: it had aged by %v", parsed, got)
		}
	}
}
