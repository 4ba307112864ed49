package codec

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func picture(c media.Codec, n, size int) media.Frame {
	f := media.Frame{Codec: c, Keyframe: n%100 == 0, Timestamp: media.Timestamp(3600*n - 9000), Data: bytes.Repeat([]byte{0x81}, size)}
	if c == media.H264 && f.Keyframe {
		f.Data = append([]byte("\x00\x00\x00\x01\x67s\x00\x00\x00\x01\x68p\x00\x00\x00\x01\x06\x05\x01x\x80\x00\x00\x00\x01\x65"), f.Data...)
	} else if c == media.H264 {
		f.Data = append([]byte("\x00\x00\x00\x01\x41"), f.Data...)
	}
	return f
}

// carry returns a frame as a viewer gets it, and how many bytes its telemetry took.
func carry(t *testing.T, w *TelemetryWriter, r *TelemetryReader, f media.Frame) (got media.Frame, cost int) {
	sent := f
	sent.Data = w.Embed(f)
	got = media.Frame{Codec: f.Codec, Keyframe: f.Keyframe, Timestamp: f.Timestamp}
	new(Splitter).Split(sent, func(p media.Packet) { got.Data, _ = Join(got.Data, f.Codec, p.Payload) })
	if r.Extract(&got); !bytes.Equal(got.Data, f.Data) {
		t.Fatalf("%v: a frame with %+v came changed", f.Codec, f.Telemetry)
	}
	return got, len(sent.Data) - len(f.Data)
}

func TestTelemetryOfAnyLengthComesWithItsFrame(t *testing.T) {
	for c := range media.Codec(media.Codecs) {
		for size := range media.MaxTelemetry + 1 {
			f := picture(c, size%2, 50)
			f.Telemetry = media.Telemetry{JSON: strings.Repeat("x", size), Age: time.Duration(size) * time.Second}
			var w TelemetryWriter
			var r TelemetryReader
			if before := picture(c, size%2-1, 50); f.Telemetry.Stale() { // such values are sent only as they come
				before.Telemetry = media.Telemetry{JSON: "{}", Age: f.Telemetry.Age}
				carry(t, &w, &r, before)
			}
			if got, _ := carry(t, &w, &r, f); got.Telemetry != f.Telemetry {
				t.Fatalf("%v: %d bytes came as %+v", c, size, got.Telemetry)
			}
		}
	}
}

func TestAMatchByArrivalIsSaidAsSoonAsItChanges(t *testing.T) {
	var w TelemetryWriter
	var r TelemetryReader
	for n := range 8 {
		f := picture(media.H264, n, 17_500)
		f.Telemetry = media.Telemetry{JSON: "{}", Age: time.Duration(n) * 40 * time.Millisecond, ByArrival: n%3 == 0}
		if got, _ := carry(t, &w, &r, f); got.Telemetry != f.Telemetry {
			t.Errorf("%+v came as %+v", f.Telemetry, got.Telemetry)
		}
	}
}

func TestAThinLayerCarriesFewerReadingsEachWithItsTrueAge(t *testing.T) {
	const frames, lastReading, interval = 400, 250, 40 * time.Millisecond
	for c := range media.Codec(media.Codecs) {
		for size, mostSkipped := range map[int]int{1500: 6, 17_500: 0} {
			var w TelemetryWriter
			var r TelemetryReader
			spent := 0
			for n := range frames {
				f, measured := picture(c, n, size), min(n, lastReading)
				f.Telemetry = media.Telemetry{JSON: fmt.Sprintf("%-200d", measured), Age: time.Duration(n-measured) * interval}
				got, cost := carry(t, &w, &r, f)
				var told int
				fmt.Sscan(got.Telemetry.JSON, &told)
				if spent += cost; measured-told > mostSkipped || got.Telemetry.Age != time.Duration(n-told)*interval || got.Telemetry.Stale() != (n > lastReading+62) {
					t.Fatalf("%v: frame %d of %d bytes has reading %d, %v old", c, n, size, told, got.Telemetry.Age)
				}
			}
			if spent > lastReading*size*3/100 {
				t.Errorf("%v: it added %d bytes to frames of %d", c, spent, size)
			}
			if got, _ := carry(t, &w, &r, picture(c, frames+1, size)); got.Telemetry != (media.Telemetry{}) {
				t.Errorf("%v: a frame with none has %+v", c, got.Telemetry)
			}
		}
	}
}

func TestStaleValuesStayWithAViewerThatHadThemAndReachNoOther(t *testing.T) {
	const secret, interval = `{"site":"another client's"}`, 40 * time.Millisecond
	for c := range media.Codec(media.Codecs) {
		var w, rested TelemetryWriter
		var r TelemetryReader
		for n := range 400 {
			f := picture(c, n, 1500)
			f.Telemetry = media.Telemetry{JSON: secret, Age: time.Duration(n) * interval}
			got, cost := carry(t, &w, &r, f)
			if got.Telemetry != f.Telemetry || f.Telemetry.Stale() && cost >= len(telemetryID+secret) {
				t.Fatalf("%v: frame %d has %+v, in %d bytes", c, n, got.Telemetry, cost)
			}
			if n >= 100 && bytes.Contains(rested.Embed(f), []byte(secret)) {
				t.Fatalf("%v: a layer that begins late has them in frame %d", c, n)
			}
		}
		f := picture(c, 400, 1500)
		f.Telemetry = media.Telemetry{JSON: "{}", Age: 5 * time.Second}
		if got, _ := carry(t, new(TelemetryWriter), &r, f); got.Telemetry.JSON != "" {
			t.Errorf("%v: other stale values are shown as %+v", c, got.Telemetry)
		}
	}
}

func TestValuesThatAreStaleAsTheyComeAreSent(t *testing.T) {
	var w TelemetryWriter
	var r TelemetryReader
	for n := range 200 {
		f := picture(media.H264, n, 17_500)
		f.Telemetry = media.Telemetry{JSON: fmt.Sprint(n), Age: 100 * time.Second}
		if got, _ := carry(t, &w, &r, f); n > 0 && got.Telemetry != f.Telemetry {
			t.Fatalf("frame %d has %+v", n, got.Telemetry)
		}
	}
}

func TestTelemetryDoesNotOutliveItsPublisher(t *testing.T) {
	var r TelemetryReader
	f := picture(media.VP8, 0, 50)
	f.Telemetry.JSON = "{}"
	carry(t, new(TelemetryWriter), &r, f)
	if got, cost := carry(t, new(TelemetryWriter), &r, picture(media.VP8, 100, 50)); got.Telemetry.JSON != "" || cost != 0 {
		t.Errorf("the next one's keyframe has %+v, in %d bytes", got.Telemetry, cost)
	}
}

func FuzzTelemetry(f *testing.F) {
	f.Add([]byte(seiLead + "\x14" + telemetryID + "5 {}\x80\x00\x00\x01\x41x"))
	f.Add([]byte(vp8Lead + "-5 {}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		for c := range media.Codec(media.Codecs) {
			frame := media.Frame{Codec: c, Data: slices.Clone(data)}
			if new(TelemetryReader).Extract(&frame); frame.Telemetry.Age < 0 || len(frame.Telemetry.JSON) > 2*media.MaxTelemetry {
				t.Errorf("it has %+v", frame.Telemetry)
			}
		}
	})
}
