package camera

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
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
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// slowToReport is a camera that first reports after 120 pictures, as RFC 3550 §6.2 lets it.
type slowToReport struct{ ipCamera }

func (c *slowToReport) OnRecord(ctx *gortsplib.ServerHandlerOnRecordCtx) (*base.Response, error) {
	stream, pictures := c.stream.Load(), 0
	ctx.Session.OnPacketRTPAny(func(m *description.Media, _ format.Format, p *rtp.Packet) {
		if stream.WritePacketRTP(m, p); !p.Marker || c.plays.Load() == 0 {
			return
		}
		if pictures++; pictures%120 == 0 {
			stream.WritePacketRTCP(m, &rtcp.SenderReport{
				SSRC: p.SSRC, NTPTime: ntp.Encode(time.Now()), RTPTime: uint32(media.Timestamp(p.Timestamp).Add(c.rtpLag)),
			})
		}
	})
	return ok(), nil
}

func TestNothingIsShownBeforeASourceHasHadTimeToOwnUp(t *testing.T) {
	const radio = time.Second
	address, camera := freeAddress(), &slowToReport{ipCamera{rtpLag: radio}}
	camera.server = gortsplib.Server{Handler: camera, RTSPAddress: address, DisableRTCPSenderReports: true}
	if err := camera.server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(camera.server.Close)
	url := "rtsp://" + address + "/main"
	inspect(t, source.Source{Name: url}, &drone{time.Now(), radio}, "-f rtsp -rtsp_transport tcp "+url).awaitDarkness("low-latency mode")
}

// net/url refuses characters in a password that ffmpeg takes.
func TestAPasswordDoesNotHideWhatASourceOwnsUpTo(t *testing.T) {
	const radio, password = time.Second, "se^c r@et%"
	address := freeAddress()
	serveRTSP(t, address, &ipCamera{password: password, rtpLag: radio})
	src := source.Source{Name: "rtsp://admin:" + password + "@" + address + "/main"}
	inspect(t, src, &drone{time.Now(), radio}, "-f rtsp -rtsp_transport tcp rtsp://"+address+"/main").awaitDarkness("low-latency mode")
}

// behindTLS returns an address that leads to server, with a certificate that nobody has signed.
func behindTLS(t *testing.T, server string) string {
	donor := httptest.NewTLSServer(nil)
	defer donor.Close()
	listener := testkit.Must(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: donor.TLS.Certificates}))
	t.Cleanup(func() { listener.Close() })
	go func() {
		var link longLink
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", server); err != nil {
				near.Close()
			} else {
				go link.carry(far, near)
				go link.carry(near, far)
			}
		}
	}()
	return listener.Addr().String()
}

func TestTLSHidesNoDelay(t *testing.T) {
	t.Run("not what RTSP owns up to", func(t *testing.T) {
		t.Parallel()
		const radio = time.Second
		address := freeAddress()
		serveRTSP(t, address, &ipCamera{password: "secret", rtpLag: radio})
		src := source.Source{Name: "rtsps://admin:secret@" + behindTLS(t, address) + "/main", Pins: testPin()}
		inspect(t, src, &drone{time.Now(), radio}, "-f rtsp -rtsp_transport tcp rtsp://"+address+"/main").awaitDarkness("low-latency mode")
	})
	t.Run("nor RTMP's link", func(t *testing.T) {
		t.Parallel()
		var link longLink
		link.set(100 * time.Millisecond)
		address := freeAddress()
		i := inspect(t, source.Source{Name: "rtmps://" + link.tcp(t, behindTLS(t, address)) + "/live/drone", Pins: testPin()}, newDrone(), "-listen 1 -f flv rtmp://"+address+"/live/drone")
		defer i.judge()
		i.awaitPicture()
	})
}

// usher is an RTSP server that sends every client to another.
type usher struct{ to string }

func (u usher) OnDescribe(*gortsplib.ServerHandlerOnDescribeCtx) (*base.Response, *gortsplib.ServerStream, error) {
	return &base.Response{StatusCode: base.StatusFound, Header: base.Header{"Location": {u.to}}}, nil, nil
}

func redirect(t *testing.T, from, to string) {
	server := gortsplib.Server{Handler: usher{to}, RTSPAddress: from}
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
}

func TestARedirectHidesNoDelay(t *testing.T) {
	const radio = time.Second
	front, address := freeAddress(), freeAddress()
	url := "rtsp://" + address + "/main"
	serveRTSP(t, address, &ipCamera{password: "secret", rtpLag: radio})
	redirect(t, front, url)
	inspect(t, source.Source{Name: "rtsp://admin:secret@" + front + "/door"}, &drone{time.Now(), radio}, "-f rtsp -rtsp_transport tcp "+url).awaitDarkness("low-latency mode")
}

func TestARedirectLeadsOnlyToRTSPAndNotForEver(t *testing.T) {
	for _, to := range []string{"rtsp://HERE/again", "file:///dev/zero", "rtsp://no host/"} {
		here := freeAddress()
		redirect(t, here, strings.Replace(to, "HERE", here, 1))
		if _, err := open(t.Context(), source.Source{Name: "rtsp://" + here + "/main"}); err == nil || !strings.Contains(err.Error(), "redirects") {
			t.Errorf("%s: got %v", to, err)
		}
	}
}
