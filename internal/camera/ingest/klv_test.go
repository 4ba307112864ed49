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
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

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

func TestASecondSensorsKLVIsNotTakenForTheFirsts(t *testing.T) {
	var sent bytes.Buffer
	video, first, second := &mpegts.Track{Codec: &codecs.H264{}}, &mpegts.Track{Codec: &codecs.KLV{Synchronous: true}}, &mpegts.Track{Codec: &codecs.KLV{Synchronous: true}}
	w := &mpegts.Writer{W: &sent, Tracks: []*mpegts.Track{video, first, second}}
	testkit.Must(0, w.Initialize())
	d := demuxer{assembler: assembler{emit: func(Unit) {}}, klv: tsKLV{log: new(telemetry.Log)}}
	for n := range 5 {
		ticks := int64(n * 3600)
		testkit.Must(0, w.WriteH264(video, ticks, ticks, [][]byte{{0x65, 0x88}}))
		testkit.Must(0, w.WriteKLV(first, ticks, testcard.NumberedKLV(n)))
		testkit.Must(0, w.WriteKLV(second, ticks, testcard.NumberedKLV(50+n)))
		d.write(sent.Next(sent.Len()))
		wantMission(t, d.klv.log, fromTicks(ticks), n, 0)
	}
}

func TestASecondSensorsKLVIsNotUsedWhileTheFirstIsSilent(t *testing.T) {
	for _, synchronous := range []bool{true, false} {
		var sent bytes.Buffer
		track := func() *mpegts.Track { return &mpegts.Track{Codec: &codecs.KLV{Synchronous: synchronous}} }
		video, sound, first, second := &mpegts.Track{Codec: &codecs.H264{}}, &mpegts.Track{Codec: &codecs.Opus{Desc: &substructs.OpusAudioDescriptor{ChannelConfigCode: 2}}}, track(), track()
		w := &mpegts.Writer{W: &sent, Tracks: []*mpegts.Track{video, sound, first, second}}
		testkit.Must(0, w.Initialize())
		d := demuxer{assembler: assembler{emit: func(Unit) {}}, klv: tsKLV{log: new(telemetry.Log)}}
		testkit.Must(0, w.WriteH264(video, 0, 0, [][]byte{{0x65, 0x88}}))
		testkit.Must(0, w.WriteKLV(second, 0, testcard.NumberedKLV(50)))
		d.write(sent.Next(sent.Len()))
		if got := d.klv.log.At(0, time.Now()); got.JSON != "" {
			t.Errorf("before the first has spoken it has %+v", got)
		}
		testkit.Must(0, w.WriteKLV(first, 0, testcard.NumberedKLV(1)))
		d.write(sent.Next(sent.Len()))
		wantMission(t, d.klv.log, 0, 1, 0)
	}
}

func TestAStreamIsPassedOverOnlyOnceItHasBroughtNothingButOtherData(t *testing.T) {
	const first, second = 1, 2
	for _, sensor := range []bool{false, true} {
		s := sensors{first: {}, second: {}}
		s.hear(noon, first, false)
		s.hear(noon.Add(time.Second), first, sensor)
		for after, want := range map[time.Duration]bool{2 * time.Second: false, time.Hour: !sensor} {
			if got := s.hear(noon.Add(after), second, true); got != want {
				t.Errorf("the first is a sensor: %v. After %v the second is read: %v", sensor, after, got)
			}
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
			push.video.takeFrom(push.video.klv.media, p)
		}
		wantMission(t, s.config.Telemetry, time.Duration(n)*interval, n, 0)
	}
}

func FuzzKLVInMPEGTS(f *testing.F) {
	f.Add([]byte("\x41\x01\x10\x00\x00\x01\xfc\x00\x20\x80\x80\x05\x21\x00\x01\x00\x01\x00\x00\xdf\x00\x13\x06\x0e\x2b\x34"))
	f.Fuzz(func(t *testing.T, said []byte) {
		d := demuxer{klv: tsKLV{new(telemetry.Log), map[uint16][]byte{0x101: nil}, sensors{}}}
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

func TestKLVInRTSPGoesByItsOwnTimestampsBesideSoundOfItsPayloadType(t *testing.T) {
	s := bench(t)
	s.config.Telemetry = new(telemetry.Log)
	push := rtspPush{stream: s}
	testkit.Must(0, push.announce([]byte("v=0\r\no=- 0 0 IN IP4 127.0.0.1\r\ns=x\r\nt=0 0\r\nm=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\n"+
		"m=audio 0 RTP/AVP 96\r\na=rtpmap:96 opus/48000/2\r\nm=application 0 RTP/AVP 96\r\na=rtpmap:96 SMPTE336M/1000\r\n")))
	v, encoder := push.video, rtpklv.Encoder{PayloadType: 96, PayloadMaxSize: 100}
	testkit.Must(0, encoder.Init())
	v.report(v.media, &rtcp.SenderReport{NTPTime: 1 << 63})
	v.report(v.klv.media, &rtcp.SenderReport{NTPTime: 1 << 63, RTPTime: 7000})
	for n := range 10 { // all before the first picture has been encoded
		for _, p := range testkit.Must(encoder.Encode(testcard.NumberedKLV(n))) {
			p.Timestamp = uint32(7000 + n*int(interval.Milliseconds()))
			v.takeFrom(push.session.Medias[1], &rtp.Packet{Header: rtp.Header{PayloadType: 96}, Payload: []byte("sound")})
			v.takeFrom(v.klv.media, p)
		}
	}
	for n := range 10 {
		wantMission(t, s.config.Telemetry, time.Duration(n)*interval, n, 0)
	}
}

func TestKLVMayGoOnInTheNextPES(t *testing.T) {
	for _, synchronous := range []bool{true, false} {
		var sent bytes.Buffer
		video, klv := &mpegts.Track{Codec: &codecs.H264{}}, &mpegts.Track{Codec: &codecs.KLV{Synchronous: synchronous}}
		w := &mpegts.Writer{W: &sent, Tracks: []*mpegts.Track{video, klv}}
		testkit.Must(0, w.Initialize())
		testkit.Must(0, w.WriteH264(video, 0, 0, [][]byte{{0x65, 0x88}}))
		for part := range slices.Chunk(testcard.NumberedKLV(7), 60) {
			testkit.Must(0, w.WriteKLV(klv, 0, part))
		}
		d := demuxer{assembler: assembler{emit: func(Unit) {}}, klv: tsKLV{log: new(telemetry.Log)}}
		testkit.Must(0, d.write(sent.Bytes()))
		wantMission(t, d.klv.log, 0, 7, 0)
	}
}
