package ingest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpklv"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/lab/testcard"
)

func wantMission(t *testing.T, log *telemetry.Log, stamp time.Duration, n int, age time.Duration) {
	t.Helper()
	if got := log.At(stamp, time.Now()); !strings.HasSuffix(got.JSON, fmt.Sprintf(`"mission":"%d"}`, n)) || got.Age != age {
		t.Errorf("at %v it has %+v, want mission %d, %v old", stamp, got, n, age)
	}
}

func TestKLVInMPEGTSIsKnownAtOnceAndALossCostsOnlyItself(t *testing.T) {
	for _, synchronous := range []bool{true, false} {
		var sent bytes.Buffer
		video, klv := &mpegts.Track{Codec: &codecs.H264{}}, &mpegts.Track{Codec: &codecs.KLV{Synchronous: synchronous}}
		w := &mpegts.Writer{W: &sent, Tracks: []*mpegts.Track{video, klv}}
		testkit.Must(0, w.Initialize())
		d := demuxer{assembler: assembler{emit: func(Unit) {}}, klv: tsKLV{log: new(telemetry.Log)}}
		for n := range 5 {
			ticks, want := int64(n*3600), n
			testkit.Must(0, w.WriteH264(video, ticks, ticks, [][]byte{{0x65, 0x88}}))
			testkit.Must(0, w.WriteKLV(klv, ticks, testcard.NumberedKLV(n)))
			if n == 2 {
				sent.Truncate(sent.Len() - tsPacket)
				want--
			}
			d.write(sent.Next(sent.Len()))
			wantMission(t, d.klv.log, fromTicks(ticks), want, time.Duration(n-want)*interval)
		}
	}
}

func TestKLVInAStreamOfItsOwnGoesWithThePictureBeforeIt(t *testing.T) {
	s := bench(t)
	s.config.Telemetry = new(telemetry.Log)
	push := rtspPush{stream: s}
	testkit.Must(0, push.announce([]byte("v=0\r\no=- 0 0 IN IP4 127.0.0.1\r\ns=x\r\nt=0 0\r\nm=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\n"+
		"m=application 0 RTP/AVP 97\r\na=rtpmap:97 SMPTE336M/90000\r\n")))
	encoder := rtpklv.Encoder{PayloadType: 97, PayloadMaxSize: 100}
	testkit.Must(0, encoder.Init())
	for n := range 50 {
		push.video.ts.unit.PTS = time.Duration(n) * interval
		for _, p := range testkit.Must(encoder.Encode(testcard.NumberedKLV(n))) {
			push.video.take(p, false)
		}
		wantMission(t, s.config.Telemetry, time.Duration(n)*interval, n, 0)
	}
}

func FuzzKLVInMPEGTS(f *testing.F) {
	f.Add([]byte("\x41\x01\x10\x00\x00\x01\xfc\x00\x20\x80\x80\x05\x21\x00\x01\x00\x01\x00\x00\xdf\x00\x13\x06\x0e\x2b\x34"))
	f.Fuzz(func(t *testing.T, said []byte) {
		d := demuxer{klv: tsKLV{new(telemetry.Log), map[uint16][]byte{0x101: nil}}}
		for piece := range slices.Chunk(said, tsPacket-1) {
			p := [tsPacket]byte{syncByte}
			copy(p[1:], piece)
			d.write(p[:])
		}
		if kept := len(d.klv.packets[0x101]); kept > mostKLV+tsPacket {
			t.Errorf("it keeps %d bytes", kept)
		}
	})
}
