package camera

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/ntp"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/testkit"
)

// udpPusher pushes on over UDP what is pushed to it, and owns up to rtpLag.
type udpPusher struct {
	ipCamera
	to string
}

func (c *udpPusher) OnRecord(ctx *gortsplib.ServerHandlerOnRecordCtx) (*base.Response, error) {
	client := &gortsplib.Client{Protocol: new(gortsplib.ProtocolUDP), DisableRTCPSenderReports: true}
	if err := client.StartRecording(c.to, ctx.Session.AnnouncedDescription()); err != nil {
		return &base.Response{StatusCode: base.StatusBadGateway}, err
	}
	ctx.Session.SetUserData(client)
	ctx.Session.OnPacketRTPAny(func(m *description.Media, _ format.Format, p *rtp.Packet) {
		if client.WritePacketRTP(m, p) != nil {
			ctx.Session.Close() // and the drone connects again
		} else if p.Marker {
			client.WritePacketRTCP(m, &rtcp.SenderReport{
				SSRC: p.SSRC, NTPTime: ntp.Encode(time.Now()), RTPTime: uint32(media.Timestamp(p.Timestamp).Add(c.rtpLag)),
			})
		}
	})
	return ok(), nil
}

func (*udpPusher) OnSessionClose(ctx *gortsplib.ServerHandlerOnSessionCloseCtx) {
	if client, ok := ctx.Session.UserData().(*gortsplib.Client); ok {
		client.Close()
	}
}

func TestUDPHidesNoDelayOfAPushedRTSPSource(t *testing.T) {
	t.Run("one that owns up to a second is late", func(t *testing.T) {
		t.Parallel()
		const radio = time.Second
		address, pusher := freeAddress(), &udpPusher{ipCamera{rtpLag: radio}, "rtsp://" + freeAddress() + "/main"}
		pusher.server = gortsplib.Server{Handler: pusher, RTSPAddress: address}
		if err := pusher.server.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(pusher.server.Close)
		inspect(t, Source{Name: pusher.to, Listen: true}, &drone{time.Now(), radio}, "-f rtsp -rtsp_transport tcp rtsp://"+address+"/main").awaitDarkness("low-latency mode")
	})
	t.Run("and one that is on time is shown", func(t *testing.T) {
		t.Parallel()
		url := "rtsp://" + freeAddress() + "/main"
		inspect(t, Source{Name: url, Listen: true}, newDrone(), "-f rtsp -rtsp_transport udp "+url).awaitPicture()
	})
}

// The sender has an address of its own here, at which the answer to a probe takes the link's time.
func TestTheLinkOfAUDPSourceThatSendsDirectlyIsCounted(t *testing.T) {
	t.Parallel()
	const host, way = "127.0.0.31", 500 * time.Millisecond
	listen := func(address string) *udpEnd {
		conn, err := net.ListenPacket("udp", address)
		if err != nil {
			t.Skip("the sender cannot have its address:", err)
		}
		t.Cleanup(func() { conn.Close() })
		return &udpEnd{PacketConn: conn}
	}
	near, in, out, probed := freeAddress(), listen("127.0.0.1:0"), listen(host+":0"), listen(fmt.Sprint(host, ":", tap.TraceroutePort))
	out.peer.Store(testkit.Must(net.ResolveUDPAddr("udp", near)))
	var link longLink
	link.set(way)
	go link.carry(out, in)
	go func() {
		for {
			_, from, err := probed.ReadFrom(make([]byte, 1))
			if err != nil {
				return
			}
			time.AfterFunc(2*way, func() { probed.WriteTo(nil, from) })
		}
	}()
	i := inspect(t, Source{Name: "udp://" + near}, newDrone(), "-f mpegts udp://"+in.LocalAddr().String())
	eventually(t, "the source is shown, or its link blamed", func() bool { return len(i.frames()) > 0 || i.delay().RoundTrip > media.Deadline })
	i.judge()
}

// Nothing goes back over udp://, and a probe stops at the box that passes the packets on. So a far source sends the same as a near one that started later.
func TestTheLinkOfAnyURLIsCounted(t *testing.T) {
	for scheme, output := range map[string]string{"http": "-listen 1 -f flv http://NEAR", "udp": "-f mpegts udp://FAR"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			if scheme == "udp" && testkit.KnownBug(t, `a frame was older than the viewer was told`) {
				return
			}
			var link longLink
			link.set(500 * time.Millisecond)
			near := freeAddress()
			from, far := near, ""
			if scheme == "udp" {
				far = link.udp(t, near)
			} else {
				from = link.tcp(t, near)
			}
			i := inspect(t, Source{Name: scheme + "://" + from}, newDrone(), strings.NewReplacer("NEAR", near, "FAR", far).Replace(output))
			eventually(t, "the source is shown, or its link blamed", func() bool { return len(i.frames()) > 0 || i.delay().RoundTrip > media.Deadline })
			i.judge()
		})
	}
}

func TestATapLeavesAUDPSourceThatBindsItsOwnWayToFFmpeg(t *testing.T) {
	for name, want := range map[string]string{
		"udp://:1234": "{ 1234 [] []}?", "udp://@:1234": "{ 1234 [] []}?", "udp://[::1]:1234": "{ 1234 [] []}?",
		"udp://0.0.0.0:1234?fifo_size=5000":           "{ 1234 [] []}?fifo_size=5000",
		"udp://:1234?localaddr=10.0.0.1&localport=99": "{10.0.0.1 99 [] []}?",
		"udp://:1234?a=b&sources=10.0.0.1,::1&c=d":    "{ 1234 [10.0.0.1 ::1] []}?a=b&c=d",
		"udp://:1234?block=10.0.0.1&reuse=0":          "{ 1234 [] [10.0.0.1]}?",
		"udp://239.0.0.1:1234":                        "", "udp://group.example:1234": "", "udp://:1234?sources=drone.example": "", "udp://:1234?reuse=1": "", "tcp://:1234": "",
		"udp://10.0.0.1:1234?connect=1": "", "udp://:1234?reuse_socket=1": "", "udp://:1234?local_port=99": "",
	} {
		got := ""
		if b, rest, ok := parseAddress(name).unicast(); ok {
			got = fmt.Sprint(b) + rest
		}
		if got != want {
			t.Errorf("%s is tapped as %q, not %q", name, got, want)
		}
	}
}

// ffmpeg does not say who sends it such a source, so there is nobody to time.
func TestTheSenderOfAnyUDPSourceIsTimed(t *testing.T) {
	if testkit.KnownBug(t, `link is not counted`) {
		return
	}
	for _, name := range []string{"udp://239.0.0.1:1234", "udp://:1234?reuse=1", "udp://10.0.0.1:1234?connect=1", "udp://:1234?sources=drone.example"} {
		if _, _, tapped := parseAddress(name).unicast(); !tapped {
			t.Errorf("%s goes past the tap, so its link is not counted", name)
		}
	}
}
