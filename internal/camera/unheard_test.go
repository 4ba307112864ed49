package camera

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"reflect"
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

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/protocol/media"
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
		place, pusher := freeAddress(), &udpPusher{ipCamera{rtpLag: radio}, "rtsp://" + freeAddress() + "/main"}
		pusher.server = gortsplib.Server{Handler: pusher, RTSPAddress: place}
		if err := pusher.server.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(pusher.server.Close)
		inspect(t, source.Source{Name: pusher.to, Listen: true}, &drone{time.Now(), radio}, "-f rtsp -rtsp_transport tcp rtsp://"+place+"/main").awaitDarkness("low-latency mode")
	})
	t.Run("and one that is on time is shown", func(t *testing.T) {
		t.Parallel()
		url := "rtsp://" + freeAddress() + "/main"
		inspect(t, source.Source{Name: url, Listen: true}, newDrone(), "-f rtsp -rtsp_transport udp "+url).awaitPicture()
	})
}

// The sender has an address of its own here, at which the answer to a probe takes the link's time.
func TestTheLinkOfAUDPSourceThatSendsDirectlyIsCounted(t *testing.T) {
	t.Parallel()
	const host, way = "127.0.0.31", 500 * time.Millisecond
	listen := func(place string) *udpEnd {
		conn, err := net.ListenPacket("udp", place)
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
	i := inspect(t, source.Source{Name: "udp://" + near}, newDrone(), "-f mpegts udp://"+in.LocalAddr().String())
	eventually(t, "the source is shown, or its link blamed", func() bool { return len(i.frames()) > 0 || i.delay().RoundTrip > media.Deadline })
	i.judge()
}

func TestTheLinkOfAWebSourceIsCounted(t *testing.T) {
	t.Parallel()
	var link longLink
	link.set(500 * time.Millisecond)
	near := freeAddress()
	i := inspect(t, source.Source{Name: "http://" + link.tcp(t, near)}, newDrone(), "-listen 1 -f flv http://"+near)
	eventually(t, "the source is shown, or its link blamed", func() bool { return len(i.frames()) > 0 || i.delay().RoundTrip > media.Deadline })
	i.judge()
}

func exampleHosts(_ context.Context, _, name string) ([]netip.Addr, error) {
	host, ok := map[string]string{"group.example": "239.255.0.31", "drone.example": "127.0.0.1"}[name]
	if !ok {
		return nil, errors.New("no such host")
	}
	return []netip.Addr{netip.MustParseAddr("::ffff:" + host)}, nil
}

func TestATapBindsAsAUDPSourcesOptionsSay(t *testing.T) {
	hosts := func(names ...string) (all []netip.Addr) {
		for _, name := range names {
			all = append(all, netip.MustParseAddr(name))
		}
		return all
	}
	group := netip.MustParseAddr("239.255.0.31")
	for name, want := range map[string]struct {
		tap.Binding
		rest string // none if it is refused
	}{
		"udp://:1234":                                 {tap.Binding{Port: "1234"}, "?"},
		"udp://@:1234":                                {tap.Binding{Port: "1234"}, "?"},
		"udp://[::1]:1234":                            {tap.Binding{Port: "1234"}, "?"},
		"udp://drone.example:1234":                    {tap.Binding{Port: "1234"}, "?"},
		"udp://0.0.0.0:1234?fifo_size=5000":           {tap.Binding{Port: "1234"}, "?fifo_size=5000"},
		"udp://:1234?localaddr=10.0.0.1&localport=99": {tap.Binding{Host: "10.0.0.1", Port: "99"}, "?"},
		"udp://:1234?local_port=99":                   {tap.Binding{Port: "99"}, "?"},
		"udp://:1234?a=b&sources=10.0.0.1,::1&c=d":    {tap.Binding{Port: "1234", Only: hosts("10.0.0.1", "::1")}, "?a=b&c=d"},
		"udp://:1234?sources=drone.example":           {tap.Binding{Port: "1234", Only: hosts("127.0.0.1")}, "?"},
		"udp://:1234?block=10.0.0.1&reuse=0":          {tap.Binding{Port: "1234", Never: hosts("10.0.0.1")}, "?"},
		"udp://:1234?reuse=1":                         {tap.Binding{Port: "1234", Shared: true}, "?"},
		"udp://:1234?reuse_socket=1":                  {tap.Binding{Port: "1234", Shared: true}, "?"},
		"udp://10.0.0.1:1234?connect=1&localport=99":  {tap.Binding{Port: "99", Peers: []netip.AddrPort{netip.MustParseAddrPort("10.0.0.1:1234")}}, "?"},
		"udp://239.255.0.31:1234?localport=99":        {tap.Binding{Port: "1234", Group: group, Shared: true}, "?"},
		"udp://group.example:1234?reuse=0":            {tap.Binding{Port: "1234", Group: group}, "?"},
		"udp://:1234?sources=nobody.example":          {}, // or anybody would be heard
		"udp://nobody.example:1234":                   {},
		"udp://10.0.0.1":                              {},
	} {
		b, rest, err := address.Parse(name).Binding(t.Context(), exampleHosts)
		if err != nil {
			b, rest = tap.Binding{}, ""
		}
		if !reflect.DeepEqual(b, want.Binding) || rest != want.rest {
			t.Errorf("%s is tapped as %+v%s (%v), not %+v", name, b, rest, err, want)
		}
	}
}

// Each is also sent what its URL does not ask for, which must not be heard.
func TestTheSenderOfAnyUDPSourceIsTimed(t *testing.T) {
	probed, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", tap.TraceroutePort))
	if err != nil {
		t.Skip("the port is taken:", err) // as any socket may by chance, and nothing is then refused
	}
	probed.Close()
	for name, tc := range map[string]struct{ to, stray string }{
		"udp://239.255.0.31:PORT?localaddr=127.0.0.1":                        {"239.255.0.31", "239.255.0.32"},
		"udp://group.example:PORT?localaddr=127.0.0.1&sources=drone.example": {"239.255.0.31", "239.255.0.32"},
		"udp://drone.example:PORT":                                           {to: "127.0.0.1"},
		"udp://:PORT?reuse=1":                                                {to: "127.0.0.1"},
		"udp://:1?local_port=PORT":                                           {to: "127.0.0.1"},
		"udp://:PORT?sources=drone.example":                                  {to: "127.0.0.1"},
		"udp://127.0.0.1:FROM?connect=1&localport=PORT":                      {"127.0.0.1", "127.0.0.1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			socket := func(place string) (net.PacketConn, string) {
				conn := testkit.Must(net.ListenPacket("udp4", place))
				t.Cleanup(func() { conn.Close() })
				return conn, fmt.Sprint(conn.LocalAddr().(*net.UDPAddr).Port)
			}
			sender, from := socket("127.0.0.1:0") // whose address keeps a group's packets on this machine
			stranger, _ := socket("127.0.0.1:0")
			_, port, _ := net.SplitHostPort(freeAddress())
			open := func(name string) (*tap.Tap, lines) {
				b, _, err := address.Parse(strings.NewReplacer("PORT", port, "FROM", from).Replace(name)).Binding(t.Context(), exampleHosts)
				if err != nil {
					t.Fatal(err)
				}
				passed := make(lines, 2)
				tapped := testkit.Must(tap.OpenUDP(b, func(datagram []byte) { passed.Write(datagram) }))
				go tapped.Carry(t.Context())
				return tapped, passed
			}
			switch {
			case strings.Contains(name, "reuse"):
				open("udp://:PORT?reuse=1&localaddr=127.0.0.1&sources=192.0.2.1")
				tc.to = "127.0.0.38"
			case strings.HasPrefix(tc.stray, "239."):
				open("udp://" + tc.stray + ":PORT?localaddr=127.0.0.1")
			}
			tapped, passed := open(name)
			if tc.stray != "" {
				stranger.WriteTo([]byte("stray"), testkit.Must(net.ResolveUDPAddr("udp", tc.stray+":"+port)))
			}
			if _, err := sender.WriteTo([]byte("video"), testkit.Must(net.ResolveUDPAddr("udp", tc.to+":"+port))); err != nil {
				t.Skip("this machine cannot send there:", err)
			}
			eventually(t, "a datagram is passed on", func() bool { return len(passed) > 0 })
			if got := <-passed; got != "video" {
				t.Fatalf("it passed on %q", got)
			}
			eventually(t, "its link is counted", func() bool { return tapped.Heard().RoundTrip > 0 })
		})
	}
}
