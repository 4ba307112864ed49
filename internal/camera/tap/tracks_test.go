package tap

import (
	"bytes"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func sdpIn(start, sections string) string {
	return fmt.Sprintf("%s\r\nContent-Length: %d\r\n\r\nv=0\r\n%s", start, 5+len(sections), sections)
}

func report(channel byte, rtp uint32) string {
	return frame(channel, words(0x80c8_0006, 0, 0, 0, rtp, 0, 0))
}

func TestTheVideoIsOverheardOnWhicheverChannelsTheSourceChose(t *testing.T) {
	const sections = "m=image 0 udptl t38\r\nm=audio 0 RTP/AVP 8\r\na=control:sound\r\nm=video 0 RTP/AVP 96\r\na=control:video\r\n"
	const ok, transport = "RTSP/1.0 200 OK", "\r\nTransport: RTP/AVP/TCP;unicast;interleaved="
	for rule, setUp := range map[string]string{
		"a server": sdpIn(ok, sections) + ok + transport + "0-1\r\n\r\n" + ok + transport + "7-8\r\n\r\n",
		"one that pushes, in an order of its own": sdpIn("ANNOUNCE rtsp://x/live RTSP/1.0", sections) +
			"SETUP rtsp://x/live/video RTSP/1.0" + transport + "7-8\r\n\r\nSETUP rtsp://x/live/sound RTSP/1.0" + transport + "0-1\r\n\r\n",
	} {
		// It counts both streams as one, and ffmpeg is to see a gap in neither.
		packets := func(video, sound, nextVideo, nextSound uint32) string {
			return frame(7, words(0x8060_0000|video, 222, 0)) + frame(0, words(0x8008_0000|sound, 111, 0)) +
				frame(7, words(0x8060_0000|nextVideo, 223, 0)) + frame(0, words(0x8008_0000|nextSound, 112, 0))
		}
		var ffmpeg bytes.Buffer
		r := rtsp{Tap: new(Tap)}
		r.passIn(&ffmpeg, strings.NewReader(setUp+packets(10, 11, 12, 13)+report(8, 333)+report(1, 444)))
		if h := r.Heard(); h.Origin != 222 || h.Report.RTP != 333 || !h.Lost.IsZero() {
			t.Errorf("%s: heard %+v", rule, h)
		}
		if got := ffmpeg.String(); !strings.HasSuffix(got, packets(10, 0, 11, 1)) {
			t.Errorf("%s: ffmpeg got %q", rule, got)
		}
	}
}

func TestMPEGTSInsideRTSPIsTiedToTheClockOfItsReports(t *testing.T) {
	const offset, outside = 40_000 * 90_000, 5000
	stream := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i color -frames:v 1 -c:v libx264 -bf 0 -muxdelay 0 -output_ts_offset 40000 -f mpegts -")...).Output())
	said := sdpIn("RTSP/1.0 200 OK", "m=video 0 RTP/AVP 33\r\n")
	for packet := range slices.Chunk(stream, 188) {
		said += frame(0, append(words(0x8021_0000, outside, 0), packet...))
	}
	r := rtsp{Tap: new(Tap)}
	if r.passIn(io.Discard, strings.NewReader(said)); r.Heard().Origin+offset != outside || !r.Heard().MPEGTS || !r.Heard().Reporting {
		t.Errorf("heard %+v", r.Heard())
	}
}
