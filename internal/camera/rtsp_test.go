package camera

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"
	"github.com/bluenviron/gortsplib/v5/pkg/ntp"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// ipCamera is an RTSP server that plays what is pushed to it, which ffmpeg
// cannot be by itself.
type ipCamera struct {
	server   gortsplib.Server
	stream   atomic.Pointer[gortsplib.ServerStream]
	password string
	plays    atomic.Int32
	// Its sender reports say that each picture is so old as it leaves: by the
	// clock of its timestamps, or by its wall clock.
	rtpLag, wallLag time.Duration
}

func serveRTSP(t *testing.T, address string, c *ipCamera) {
	c.server = gortsplib.Server{Handler: c, RTSPAddress: address}
	if err := c.server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.server.Close)
}

func ok() *base.Response { return &base.Response{StatusCode: base.StatusOK} }

func (c *ipCamera) OnAnnounce(ctx *gortsplib.ServerHandlerOnAnnounceCtx) (*base.Response, error) {
	stream := &gortsplib.ServerStream{Server: &c.server, Desc: ctx.Description}
	defer c.stream.Store(stream)
	return ok(), stream.Initialize()
}

func (c *ipCamera) OnRecord(ctx *gortsplib.ServerHandlerOnRecordCtx) (*base.Response, error) {
	stream := c.stream.Load()
	ctx.Session.OnPacketRTPAny(func(m *description.Media, _ format.Format, p *rtp.Packet) {
		wall := time.Now().Add(-c.wallLag)
		if stream.WritePacketRTPWithNTP(m, p, wall); p.Marker && c.rtpLag+c.wallLag != 0 {
			stream.WritePacketRTCP(m, &rtcp.SenderReport{
				SSRC: p.SSRC, NTPTime: ntp.Encode(wall), RTPTime: uint32(media.Timestamp(p.Timestamp).Add(c.rtpLag)),
			})
		}
	})
	return ok(), nil
}

func (c *ipCamera) OnDescribe(ctx *gortsplib.ServerHandlerOnDescribeCtx) (*base.Response, *gortsplib.ServerStream, error) {
	if c.password != "" && !ctx.Conn.VerifyCredentials(ctx.Request, "admin", c.password) {
		return &base.Response{StatusCode: base.StatusUnauthorized}, nil, liberrors.ErrServerAuth{}
	}
	if stream := c.stream.Load(); stream != nil {
		return ok(), stream, nil
	}
	return &base.Response{StatusCode: base.StatusNotFound}, nil, nil
}

func (c *ipCamera) OnSetup(ctx *gortsplib.ServerHandlerOnSetupCtx) (*base.Response, *gortsplib.ServerStream, error) {
	if ctx.Session.State() == gortsplib.ServerSessionStatePreRecord {
		return ok(), nil, nil
	}
	return ok(), c.stream.Load(), nil
}

func (c *ipCamera) OnPlay(*gortsplib.ServerHandlerOnPlayCtx) (*base.Response, error) {
	c.plays.Add(1)
	return ok(), nil
}
