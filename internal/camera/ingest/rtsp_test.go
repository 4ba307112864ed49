package ingest

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/url"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/conn"
	"github.com/bluenviron/gortsplib/v5/pkg/headers"
	"github.com/bluenviron/gortsplib/v5/pkg/ntp"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

const (
	avcAttributes = "a=rtpmap:96 H264/90000\r\na=fmtp:96 sprop-parameter-sets=Z0LACtoKNsBEAAADAAQAAAMAyDxImoA=,aM4PyA==\r\n"
	soundAndVideo = "m=audio 0 RTP/AVP 8\r\na=control:sound\r\nm=video 0 RTP/AVP 96\r\na=control:video\r\n" + avcAttributes
	oddSections   = "m=image 0 udptl t38\r\n" + soundAndVideo
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func slicePacket(number uint16, stamp uint32) []byte {
	return testkit.Must((&rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: video, Marker: true, SequenceNumber: number, Timestamp: stamp}, Payload: []byte("\x41\xc0\x01")}).Marshal())
}

func frame(channel byte, packet []byte) string {
	return string(append([]byte{'$', channel, 0, byte(len(packet))}, packet...))
}

func withSDP(sections string) string {
	sdp := "v=0\r\no=- 0 0 IN IP4 127.0.0.1\r\ns=x\r\nt=0 0\r\n" + sections
	return fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(sdp), sdp)
}

type rtspCaller struct {
	net.Conn
	answers *conn.Conn
}

func (c rtspCaller) ask(method, path, rest string) *base.Response {
	fmt.Fprintf(c, "%s rtsp://x/live%s RTSP/1.0\r\nCSeq: 1\r\n%s", method, path, rest)
	return testkit.Must(c.answers.ReadResponse())
}

func announced(t *testing.T, sections string) (c rtspCaller, s *Stream) {
	address := freeAddress()
	opened := listening(t, "rtsp://"+address)
	eventually(t, "it listens", func() bool { c.Conn, _ = net.Dial("tcp", address); return c.Conn != nil })
	t.Cleanup(func() { c.Close() })
	c.answers = conn.NewConn(bufio.NewReader(c.Conn), c.Conn)
	c.ask("ANNOUNCE", "", withSDP(sections))
	return c, opened()
}

// pulled returns the stream of a camera that describes those sections, answers SETUP as it is told, and then plays.
func pulled(t *testing.T, sections string, setUp func(*base.Request) (status, header string), play func(net.Conn)) (*Stream, error) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			c := conn.NewConn(bufio.NewReader(socket), socket)
			for r, err := c.ReadRequest(); err == nil; r, err = c.ReadRequest() {
				status, rest := "200 OK", "\r\n"
				if r.Method == base.Describe {
					rest = withSDP(sections)
				} else if r.Method == base.Setup {
					status, rest = setUp(r)
					rest += "\r\n\r\n"
				}
				if fmt.Fprintf(socket, "RTSP/1.0 %s\r\nCSeq: %s\r\n%s", status, r.Header["CSeq"][0], rest); r.Method == base.Play {
					play(socket)
				}
			}
			socket.Close()
		}
	}()
	return Open(t.Context(), Config{URL: url.URL{Scheme: "rtsp", Host: listener.Addr().String()}, Access: tap.Access{Rest: "/live"}, Synchronised: true})
}

func asAsked(r *base.Request) (status, header string) {
	return "200 OK", "Transport: " + r.Header["Transport"][0]
}

func TestTheVideoIsReadOnWhicheverChannelsTheSourceChose(t *testing.T) {
	const transport = "Transport: RTP/AVP/TCP;unicast;interleaved="
	// It counts both streams as one.
	play := func(to net.Conn) {
		report := func(channel byte, stamp uint32) string {
			return frame(channel, testkit.Must(rtcp.SenderReport{RTPTime: stamp, NTPTime: ntp.Encode(noon)}.Marshal()))
		}
		io.WriteString(to, frame(7, slicePacket(10, 90))+frame(0, []byte{0x80, sound, 0, 11, 11: 0})+report(8, 450)+report(1, 9000)+frame(7, slicePacket(12, 180)))
	}
	caller, pushed := announced(t, oddSections)
	caller.ask("SETUP", "/video", transport+"7-8\r\n\r\n")
	caller.ask("SETUP", "/sound", transport+"0-1\r\n\r\n")
	play(caller)
	for rule, s := range map[string]*Stream{
		"one that pushes, in an order of its own": pushed,
		"a server": testkit.Must(pulled(t, oddSections, func(r *base.Request) (string, string) {
			return "200 OK", transport + map[string]string{"video": "7-8", "sound": "0-1"}[path.Base(r.URL.Path)]
		}, play)),
	} {
		got := []Unit{testkit.Must(s.Read()), testkit.Must(s.Read())}
		if h := s.Link.Heard(); outline(got) != "1 2" || h.Report.RTP != 450 || !h.Reporting || !got[0].Captured.IsZero() || noon.Sub(got[1].Captured) != 3*time.Millisecond {
			t.Errorf("%s: got %s, the last captured at %v, and heard %+v", rule, outline(got), got[1].Captured, h)
		}
	}
}

func TestACameraWithNoTCPIsReadOverUDP(t *testing.T) {
	var asked headers.Transport
	s, err := pulled(t, soundAndVideo, func(r *base.Request) (string, string) {
		if asked.Unmarshal(r.Header["Transport"]); asked.Protocol == headers.TransportProtocolTCP {
			return "461 Unsupported Transport", "Server: x"
		}
		return asAsked(r)
	}, func(net.Conn) {
		sender := testkit.Must(net.Dial("udp", fmt.Sprint("127.0.0.1:", asked.ClientPorts[0])))
		defer sender.Close()
		sender.Write(slicePacket(1, 90))
	})
	if err != nil || outline([]Unit{testkit.Must(s.Read())}) != "1" {
		t.Errorf("got %v", err)
	}
}

func TestSoundThatIsDescribedWronglyCostsNoVideo(t *testing.T) {
	const aacWithoutSettings = "m=audio 0 RTP/AVP 97\r\na=rtpmap:97 MPEG4-GENERIC/8000\r\na=control:aac\r\n"
	s, err := pulled(t, aacWithoutSettings+soundAndVideo, asAsked, func(to net.Conn) { io.WriteString(to, frame(2, slicePacket(1, 90))) })
	if err != nil || outline([]Unit{testkit.Must(s.Read())}) != "1" {
		t.Errorf("got %v", err)
	}
}

func TestWhatAnRTSPSourceLacksIsNamed(t *testing.T) {
	for sections, want := range map[string]string{"m=audio 0 RTP/AVP 8\r\n": "no video", "m=video 0 RTP/AVP 96\r\na=rtpmap:96 H263-1998/90000\r\n": "H263-1998"} {
		if _, err := pulled(t, sections, asAsked, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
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
		c := rtspCall{stream: bench(t), request: new(base.Request), asked: time.Now().Add(-tc.asked)}
		c.answered(&base.Response{Header: base.Header{"Date": {tc.date}}})
		if got := c.stream.Link.Heard().Date.Says; got.Equal(want) != tc.taken {
			t.Errorf("%+v: got %v", tc, got)
		}
	}
}
