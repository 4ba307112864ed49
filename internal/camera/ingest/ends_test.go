package ingest

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/headers"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// rtmpPictures returns the chunks of so many pictures of 100 kB, each after a ping.
func rtmpPictures(n int) []byte {
	var chunks bytes.Buffer
	w := rawmessage.NewWriter(&chunks, bytecounter.NewWriter(&chunks), false)
	for i := range n {
		testkit.Must(0, w.Write(&rawmessage.Message{ChunkStreamID: 2, Type: uint8(message.TypeUserControl), Body: []byte{0, byte(message.UserControlTypePingRequest), 5: 1}}))
		testkit.Must(0, w.Write(&rawmessage.Message{ChunkStreamID: 6, Type: flvVideoTag, Timestamp: time.Duration(i) * interval, Body: append([]byte("\x12flv1"), make([]byte, 100_000)...)}))
	}
	return chunks.Bytes()
}

func TestRTMPIsReadToItsEndThoughNothingCanBeWritten(t *testing.T) {
	s := bench(t)
	err := newRTMPReader(bytes.NewReader(rtmpPictures(20)), func(message.Message) error { return net.ErrClosed }).readVideo(s.assembler())
	if got := len(waiting(s)); err != io.EOF || got != 20 {
		t.Errorf("it ended after %d of 20 pictures: %v", got, err)
	}
}

// rtmpPilot returns the socket of one who has been let in, and has asked for no acknowledgements, as ffmpeg does not.
func rtmpPilot(t *testing.T) (net.Conn, *gortmplib.Client, *Stream) {
	address := freeAddress()
	opened := listening(t, "rtmp://"+address)
	drone := &gortmplib.Client{URL: &url.URL{Scheme: "rtmp", Host: address, Path: "/live", Fragment: "key"}, Publish: true}
	eventually(t, "it is let in", func() bool { return drone.Initialize(t.Context()) == nil })
	t.Cleanup(drone.Close)
	testkit.Must(0, drone.Write(&message.SetWindowAckSize{Value: wideWindow})) // which takes back the library's wish
	testkit.Must(0, drone.Write(&message.SetChunkSize{Value: 128}))
	return drone.NetConn(), drone, opened()
}

func TestAnRTMPCallerIsAcknowledgedOnlyIfItWaitsForThat(t *testing.T) {
	for sent, waits := range map[int]bool{15: false, 24: true} {
		socket, drone, s := rtmpPilot(t)
		go func() {
			if socket.Write(rtmpPictures(sent)); !waits {
				socket.(*net.TCPConn).CloseWrite()
			}
		}()
		wantPictures(t, s, sent)
		if !waits {
			s.Read()
			s.Close(nil)
		}
		socket.SetReadDeadline(time.Now().Add(time.Minute))
		acknowledged := false
		for err := error(nil); err == nil && !acknowledged; {
			var m message.Message
			m, err = drone.Read()
			_, acknowledged = m.(*message.Acknowledge)
		}
		if acknowledged != waits {
			t.Errorf("after %d pictures, one that waits (%v) is acknowledged: %v", sent, waits, acknowledged)
		}
	}
}

func TestAFarRTMPCallerIsSeldomPingedAndNeverWhileItsQueueGrows(t *testing.T) {
	for rule, tc := range map[string]struct {
		queue func(at time.Duration) time.Duration
		want  string
	}{
		"steady":   {func(time.Duration) time.Duration { return 0 }, "0s 2s 6s 14s 30s"},
		"too thin": {func(at time.Duration) time.Duration { return at / 8 }, "0s"},
		"at a turn": {func(at time.Duration) time.Duration {
			return map[bool]time.Duration{true: time.Second}[at < 20*time.Second]
		}, "0s 2s 6s 14s 20s 22s 26s 34s 50s"},
	} {
		trip, pings := &rtmpTrip{link: new(tap.Tap)}, []string{}
		trip.link.NoteRoundTrip(time.Second)
		for at := time.Duration(0); at < time.Minute; at += interval {
			trip.ask(time.Unix(9, 0).Add(at), at-tc.queue(at), func(message.Message) error { pings = append(pings, at.String()); return nil })
		}
		if got := strings.Join(pings, " "); got != tc.want {
			t.Errorf("%s: it is pinged at %s", rule, got)
		}
	}
}

// backlog is more pictures than wait for a reader, and no more than the least socket holds.
const backlog = 100

func sendBacklog(port int) {
	sender := testkit.Must(net.Dial("udp", fmt.Sprint("127.0.0.1:", port)))
	defer sender.Close()
	for n := range backlog {
		sender.Write(slicePacket(uint16(n), uint32(3600*n)))
	}
}

func TestDatagramsThatWaitAtAnRTSPTeardownAreRead(t *testing.T) {
	caller, s := announced(t, "m=video 0 RTP/AVP 96\r\n"+avcAttributes)
	var transport headers.Transport
	testkit.Must(0, transport.Unmarshal(caller.ask("SETUP", "", "Transport: RTP/AVP;unicast;client_port=2-3\r\n\r\n").Header["Transport"]))
	sendBacklog(transport.ServerPorts[0])
	caller.ask("TEARDOWN", "", "\r\n")
	wantSlowly(t, s)
}

// wantSlowly reads as an agent does that is behind, and closes the stream at its end.
func wantSlowly(t *testing.T, s *Stream) {
	t.Helper()
	for n := range backlog {
		select {
		case <-s.ended:
			s.Close(nil)
		case <-time.After(2 * time.Millisecond):
		}
		if u, err := s.Read(); err != nil || u.Lost {
			t.Fatalf("after %d of %d units: %v", n, backlog, err)
		}
	}
}

func TestDatagramsThatWaitAsAnRTSPServerHangsUpAreRead(t *testing.T) {
	var asked headers.Transport
	s := testkit.Must(pulled(t, soundAndVideo, func(r *base.Request) (string, string) {
		if asked.Unmarshal(r.Header["Transport"]); asked.Protocol == headers.TransportProtocolTCP {
			return "461 Unsupported Transport", "Server: x"
		}
		return asAsked(r)
	}, func(socket net.Conn) {
		sendBacklog(asked.ClientPorts[0])
		socket.Close()
	}))
	wantSlowly(t, s)
}

func TestRTSPIsReadToItsEndThoughItsRequestsCannotBeAnswered(t *testing.T) {
	play := func(socket net.Conn) {
		var flight strings.Builder
		for n := range backlog {
			flight.WriteString(frame(0, slicePacket(uint16(n), uint32(3600*n))))
			if n > backlog/2 {
				flight.WriteString("OPTIONS rtsp://x/live RTSP/1.0\r\nCSeq: 9\r\n\r\n")
			}
		}
		io.WriteString(socket, flight.String())
		socket.Close()
	}
	const oneVideo = "m=video 0 RTP/AVP 96\r\n" + avcAttributes
	wantSlowly(t, testkit.Must(pulled(t, oneVideo, asAsked, play)))
	caller, s := announced(t, oneVideo)
	caller.ask("SETUP", "", "Transport: RTP/AVP/TCP;unicast;interleaved=0-1\r\n\r\n")
	play(caller)
	wantSlowly(t, s)
}

func TestPacketsThatWaitForALostOneAreReadAtTheEnd(t *testing.T) {
	caller, s := announced(t, "m=video 0 RTP/AVP 96\r\n"+avcAttributes)
	caller.ask("SETUP", "", "Transport: RTP/AVP/TCP;unicast;interleaved=0-1\r\n\r\n")
	io.WriteString(caller, frame(0, slicePacket(1, 90))+frame(0, slicePacket(3, 270)))
	caller.Close()
	<-s.ended
	if got := outline(waiting(s)); got != "1 !3" {
		t.Errorf("got %s", got)
	}
}

func TestAPulledCamerasDatagramsAreReadHoweverLargeAndThoughOneIsLost(t *testing.T) {
	var asked headers.Transport
	s := testkit.Must(pulled(t, soundAndVideo, func(r *base.Request) (string, string) {
		if asked.Unmarshal(r.Header["Transport"]); asked.Protocol == headers.TransportProtocolTCP {
			return "461 Unsupported Transport", "Server: x"
		}
		return asAsked(r)
	}, func(socket net.Conn) {
		sender := testkit.Must(net.Dial("udp", fmt.Sprint("127.0.0.1:", asked.ClientPorts[0])))
		defer sender.Close()
		for _, n := range []uint16{1, 3, 2, 5, 6} {
			sender.Write(append(slicePacket(n, 90*uint32(n)), bytes.Repeat([]byte{1}, 2000)...))
		}
		socket.Close()
	}))
	<-s.ended
	if got := waiting(s); outline(got) != "1 2 3 !5 6" || len(got[0].Data) < 2000 {
		t.Errorf("got %s", outline(got))
	}
}

func TestAChunkStreamMayBeginAsLibrtmpBeginsItsAnswerToAPing(t *testing.T) {
	m, err := readingChunks("\x42\x00\x00\x00\x00\x00\x06\x04" + "\x00\x07\x00\x00\x00\x01").next()
	if err != nil || len(m.Body) != 6 {
		t.Errorf("got %v, %v", m, err)
	}
}

func TestASenderThatMarksEachSliceOrNoPictureLosesNeitherItsFirstNorItsLast(t *testing.T) {
	sent := demuxed(encoded(x264 + " -slices 4 -omit_video_pes_length 0 -f mpegts"))
	for _, marks := range []bool{true, false} {
		s := bench(t)
		a := s.assembler()
		a.setCodec(H264, nil)
		for _, u := range sent {
			for _, unit := range bytes.Split(u.Data, []byte(startCode))[1:] {
				a.begin(Unit{PTS: u.PTS, DTS: u.DTS})
				if a.add(append([]byte(startCode), unit...)); marks {
					a.mark()
				}
			}
		}
		a.endMarked()
		got := waiting(s)
		if !slices.EqualFunc(got, sent, func(a, b Unit) bool { return !a.Lost && bytes.HasSuffix(a.Data, bytes.TrimLeft(b.Data, "\x00")) }) {
			t.Errorf("with marks (%v), it gives %s", marks, outline(got))
		}
	}
}
