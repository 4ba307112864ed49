package ingest

import (
	"bytes"
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

const (
	pictures, interval = 50, 40 * time.Millisecond

	scene = "-f lavfi -i testsrc2=s=160x96:r=25:d=2 "
	x264  = "-c:v libx264 -preset ultrafast -threads 1 -g 10"
	x265  = "-c:v libx265 -preset ultrafast -x265-params keyint=10:pools=none:frame-threads=1:log-level=error"
)

var eventually = testkit.Poll{Every: 20 * time.Millisecond, Patience: time.Minute}.Until

func encoded(options string) []byte {
	return testkit.Must(exec.Command("ffmpeg", strings.Fields(scene+options+" -")...).Output())
}

var lastPort atomic.Int32

// freeAddress returns one below those that the system gives out, and leaves the next port for RTCP.
func freeAddress() string {
	return fmt.Sprint("127.0.0.1:", 16_000+os.Getpid()%16*500+int(lastPort.Add(2))%500)
}

// listening returns what waits for a source to call.
func listening(t *testing.T, name string) func() *Stream {
	u, opened := testkit.Must(url.Parse(name)), make(chan *Stream, 1)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(stop)
	go func() {
		s, _ := Open(ctx, Config{URL: url.URL{Scheme: u.Scheme, Host: u.Host}, Listen: true, Synchronised: true, Binding: tap.Binding{Host: u.Hostname(), Port: u.Port()}})
		opened <- s
	}()
	return func() *Stream {
		s := <-opened
		if s == nil {
			t.Fatal("nobody was let in")
		}
		return s
	}
}

func waiting(s *Stream) (units []Unit) {
	for len(s.units) > 0 {
		units = append(units, <-s.units)
	}
	return units
}

// outline gives each unit's timestamp in milliseconds, after a ! if something was lost.
func outline(units []Unit) string {
	var words []string
	for _, u := range units {
		words = append(words, fmt.Sprint(map[bool]string{true: "!"}[u.Lost], u.PTS.Milliseconds()))
	}
	return strings.Join(words, " ")
}

// The units are joined into a bare stream, which must decode to just what the encoder's own output does.
func TestEachProtocolYieldsTheSourcesOwnPictures(t *testing.T) {
	const bFrames, rtsp, jpeg = x264 + " -bf 2", "-f rtsp -rtsp_transport tcp rtsp", "-c:v mjpeg -pix_fmt yuvj420p -huffman default -force_duplicated_matrix 1"
	for name, tc := range map[string]struct{ encoder, output, bare string }{
		"H.264 by RTSP":                         {bFrames, rtsp, "h264"},
		"H.265 by RTSP":                         {x265, rtsp, "hevc"},
		"MPEG-4 by RTSP":                        {"-c:v mpeg4", rtsp, "m4v"},
		"MPEG-2 by RTSP":                        {"-c:v mpeg2video", rtsp, "mpegvideo"},
		"JPEG by RTSP":                          {jpeg + " -threads 1", rtsp, "mjpeg"},
		"H.264 by RTSP over UDP":                {x264, "-f rtsp rtsp", "h264"},
		"H.264 by RTMP":                         {bFrames, "-f flv rtmp", "h264"},
		"RTMP with an old kind of sound":        {"-f lavfi -i sine=d=2 -c:a nellymoser " + x264, "-f flv rtmp", "h264"},
		"RTMP whose timestamps outgrow 24 bits": {x264, "-output_ts_offset 16776.8 -f flv rtmp", "h264"},
		"H.265 in MPEG-TS by TCP":               {x265, "-f mpegts tcp", "hevc"},
		"MPEG-TS that gives lengths":            {bFrames, "-omit_video_pes_length 0 -f mpegts udp", "h264"},
		"MPEG-TS in RTP":                        {x264, "-f rtp_mpegts rtp", "h264"},
		"H.264 in RTP with no SDP":              {x264, "-f rtp rtp", "h264"},
		"H.265 in RTP with no SDP":              {x265, "-f rtp rtp", "hevc"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const compared = 30
			decoded := func(format string, video []byte) []byte {
				decoder := exec.Command("ffmpeg", strings.Fields(fmt.Sprintf("-f %s -i - -an -frames:v %d -fps_mode passthrough -f rawvideo -", format, compared))...)
				decoder.Stdin = bytes.NewReader(video)
				return testkit.Must(decoder.Output())
			}
			output := strings.Fields(tc.output + "://" + freeAddress())
			opened := listening(t, output[len(output)-1])
			want := decoded("nut", encoded(tc.encoder+" -an -f nut"))
			sender := exec.CommandContext(t.Context(), "ffmpeg", append(strings.Fields("-readrate 4 "+scene+tc.encoder), output...)...)
			testkit.Must(0, sender.Start())
			t.Cleanup(func() { sender.Wait() })
			var video []byte
			var stamps []time.Duration
			for s := opened(); len(stamps) < compared+10; {
				u, err := s.Read()
				if err != nil || u.Lost || u.Unmarked || u.Arrived.IsZero() || u.DTS > u.PTS || video == nil && !u.Key {
					t.Fatalf("after %d units: %v, lost %v, unmarked %v, key %v", len(stamps), err, u.Lost, u.Unmarked, u.Key)
				}
				video, stamps = append(video, u.Data...), append(stamps, u.PTS)
			}
			if slices.Sort(stamps); stamps[compared]-stamps[0] != compared*interval {
				t.Errorf("they are stamped %v", stamps)
			}
			if len(want) == 0 || !bytes.Equal(decoded(tc.bare, video), want) {
				t.Error("its pictures differ")
			}
		})
	}
}

func TestAJPEGKeepsItsRestartInterval(t *testing.T) {
	unpack := testkit.Must(payloadOf(&format.MJPEG{})).unpack
	image := func(payload string) string {
		return string(testkit.Must(unpack(&rtp.Packet{Header: rtp.Header{Marker: true}, Payload: []byte(payload)})))
	}
	plain, with := image("\x00\x00\x00\x00\x01\x32\x02\x02scan"), image("\x00\x00\x00\x00\x41\x32\x02\x02\x00\x07\xff\xffscan")
	if with != plain[:2]+"\xff\xdd\x00\x04\x00\x07"+plain[2:] {
		t.Errorf("it begins %q", with[:10])
	}
}

func FuzzWhatASourceSays(f *testing.F) {
	f.Add(encoded(x264+" -frames:v 2 -s 16x16 -f mpegts"), uint8(188))
	f.Add(slicePacket(1, 2), uint8(20))
	f.Add([]byte("\x17\x00\x00\x00\x00\x01\x42\xc0\x1e\xff\xe1\x00\x02\x67s\x01\x00\x02\x68p"), uint8(30))
	f.Add([]byte("\x90hvc1"+hevcRecord), uint8(60))
	f.Fuzz(func(t *testing.T, said []byte, size uint8) {
		s := bench(t)
		s.Close(nil) // so that its units need no reader
		pieces := slices.Collect(slices.Chunk(said, 1+int(size)))
		demuxed(pieces...)
		newRTMPReader(bytes.NewReader(said), func(message.Message) error { return nil }).readVideo(s.assembler())
		flv := flvVideo{assembler: assembler{emit: s.emit}}
		for _, piece := range pieces {
			flv.take(flvVideoTag, 0, piece)
			flv.take(flvAggregate, 0, piece)
			formatOf(piece)
		}
		for _, f := range []format.Format{&format.H264{}, &format.H265{}, &format.AV1{}, &format.VP8{}, &format.VP9{}, &format.MJPEG{}, &format.MPEG4Video{}, &format.MPEG1Video{}} {
			v := s.newRTPVideo(f, reorderedOverTCP)
			for n, piece := range pieces {
				v.take(&rtp.Packet{Header: rtp.Header{PayloadType: v.kind, SequenceNumber: uint16(n), Marker: piece[0]&1 == 0}, Payload: piece[1:]}, true)
			}
			v.takeBytes(said, nil)
		}
	})
}
