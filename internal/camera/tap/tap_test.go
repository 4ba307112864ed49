package tap

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/netip"
	"strings"
	"testing"
	"time"
)

const ms = time.Millisecond

func words(values ...uint32) (p srtPacket) {
	for _, v := range values {
		p = binary.BigEndian.AppendUint32(p, v)
	}
	return p
}

// conclusion is a handshake with a stream ID, and then the latencies.
func conclusion(sent time.Duration, own, peers uint32) srtPacket {
	return words(srtKindHandshake<<16, 0, uint32(sent.Microseconds()), 0,
		5, 0, 0, 0, 0, srtConclusion, 0, 0, 0, 0, 0, 0,
		5<<16|1, 0, srtHSREQ<<16|3, 0, 0, own<<16|peers)
}

func TestSRTsLatencyIsTheLargerOfTheTwoWishes(t *testing.T) {
	for _, tc := range []struct {
		rule           string
		source, ffmpeg srtPacket
		want           time.Duration
	}{
		{"the source's", conclusion(0, 0, 500), conclusion(0, 120, 0), 500 * ms},
		{"or ours", conclusion(0, 0, 20), conclusion(0, 120, 0), 120 * ms},
		{"the other direction's is nothing to us", conclusion(0, 900, 20), conclusion(0, 20, 900), 20 * ms},
		{"version 4 says it afterwards", words(srtKindUser<<16|srtHSREQ, 0, 0, 0, 0, 0, 300), conclusion(0, 120, 0), 300 * ms},
	} {
		var h srtHandshake
		h.heard(time.Unix(1, 0), tc.source)
		if h.said(time.Unix(1, 0), tc.ffmpeg); h.latency != tc.want {
			t.Errorf("%s: got %v", tc.rule, h.latency)
		}
	}
}

func TestAnSRTHandshakeThatMetAQueueDelaysEveryPacket(t *testing.T) {
	const oneWay, queue = 20 * ms, 150 * ms
	var h srtHandshake
	at := func(d time.Duration) time.Time { return time.Unix(1, 0).Add(d) }
	h.heard(at(oneWay+queue), conclusion(0, 0, 0))
	h.said(at(time.Second), words(srtKindACK<<16, 7, 0, 0))
	got, _ := h.heard(at(time.Second+2*oneWay), words(srtKindACKACK<<16, 7, uint32((time.Second+oneWay).Microseconds()), 0))
	if got != 2*oneWay+queue {
		t.Errorf("the bound is %v", got)
	}
}

func TestAStrangerCannotTakeOverAnSRTConnection(t *testing.T) {
	drone, stranger, ffmpeg := netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("10.0.0.2:1"), netip.MustParseAddrPort("127.0.0.1:1")
	p := srtPath{Tap: &Tap{Called: make(chan struct{})}, listening: true, ffmpeg: ffmpeg}
	p.fromSource(stranger, conclusion(0, 0, 5000)) // which ffmpeg refuses
	p.fromSource(drone, conclusion(0, 0, 40))
	p.fromFFmpeg(ffmpeg, conclusion(0, 40, 0))
	if p.fromSource(stranger, conclusion(0, 0, 5000)).IsValid() || p.source != drone || p.Heard().Latency != 40*ms {
		t.Errorf("the source is %v, with %+v", p.source, p.Heard())
	}
}

const (
	announce = "ANNOUNCE rtsp://x/live RTSP/1.0\r\nContent-Length: 49\r\n\r\nv=0\r\nm=audio 0 RTP/AVP 97\r\nm=video 0 RTP/AVP 96\r\n"
	played   = "RTSP/1.0 200 OK\r\nRTP-Info: url=x;rtptime=5\r\n\r\n"
)

func frame(channel byte, packet srtPacket) string {
	return string(append([]byte{'$', channel, 0, byte(len(packet))}, packet...))
}

func TestRTSPsClocksAreOverheardAndKeptFromFFmpeg(t *testing.T) {
	audio, video := frame(0, words(0x8061_0000, 111, 0)), frame(2, words(0x8060_0000, 222, 0))
	var ffmpeg bytes.Buffer
	r := rtsp{Tap: new(Tap)}
	r.passIn(&ffmpeg, strings.NewReader(announce+played+audio+video+report(3, 333)+report(1, 444)))
	if h := r.Heard(); h.Origin != 222 || h.Report.RTP != 333 {
		t.Errorf("heard %+v", h)
	}
	if got := ffmpeg.String(); strings.Contains(got, "rtptime") || !strings.HasSuffix(got, audio+video) {
		t.Errorf("ffmpeg got %q", got)
	}
}

func FuzzWhatASourceSays(f *testing.F) {
	f.Add([]byte(conclusion(0, 1, 2)))
	f.Add([]byte(announce + played + frame(3, words(0x80c8_0006, 0, 0, 0, 1, 0, 0))))
	f.Fuzz(func(_ *testing.T, said []byte) {
		(&rtsp{Tap: new(Tap)}).passIn(io.Discard, bytes.NewReader(said))
		if len(said) >= srtHeader {
			new(srtHandshake).heard(time.Now(), said)
		}
	})
}

func TestAServersDateIsTakenOnlyFromAPromptAnswer(t *testing.T) {
	want := time.Date(2027, 1, 5, 18, 0, 1, 0, time.UTC)
	for _, tc := range []struct {
		date  string
		asked time.Duration // ago
		taken bool
	}{
		{"Tue, 05 Jan 2027 18:00:01 GMT", -time.Hour, true},
		{"Tue, Jan 05 2027 18:00:01 GMT", -time.Hour, true},
		{"Tue, 05 Jan 2027 18:00:01 GMT", time.Second, false},
		{"soon", -time.Hour, false},
	} {
		r := rtsp{Tap: new(Tap)}
		r.asked.Store(new(time.Now().Add(-tc.asked)))
		r.passIn(io.Discard, strings.NewReader("RTSP/1.0 200 OK\r\nDate: "+tc.date+"\r\n\r\n"))
		if got := r.Heard().Date.Says; got.Equal(want) != tc.taken {
			t.Errorf("%+v: got %v", tc, got)
		}
	}
}
