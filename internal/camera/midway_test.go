package camera

import (
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// sieve is an RTSP server that has an encoder's whole flight, and plays each client all but some of its pictures.
type sieve struct {
	ipCamera
	packets  []*rtp.Packet
	recorded atomic.Bool
	omits    func(picture int) bool
}

func (s *sieve) OnRecord(ctx *gortsplib.ServerHandlerOnRecordCtx) (*base.Response, error) {
	ctx.Session.OnPacketRTPAny(func(_ *description.Media, _ format.Format, p *rtp.Packet) { s.packets = append(s.packets, p.Clone()) })
	return ok(), nil
}

func (s *sieve) OnSessionClose(*gortsplib.ServerHandlerOnSessionCloseCtx) { s.recorded.Store(true) }

// OnResponse plays once the client is attached.
func (s *sieve) OnResponse(*gortsplib.ServerConn, *base.Response) {
	if s.plays.Swap(0) == 0 {
		return
	}
	stream, picture := s.stream.Load(), 0
	for _, p := range s.packets {
		if !s.omits(picture) {
			stream.WritePacketRTP(stream.Desc.Medias[0], p.Clone())
		}
		if p.Marker {
			picture++
		}
	}
}

// sieved returns whether each picture that comes out of our decoder counts as damaged, by its number in the flight.
func sieved(t *testing.T, encoder string, omits func(picture int) bool) map[int]bool {
	s, address := &sieve{omits: omits}, freeAddress()
	s.server = gortsplib.Server{Handler: s, RTSPAddress: address, WriteQueueSize: 4096}
	testkit.Must(0, s.server.Start())
	defer s.server.Close()
	url := "rtsp://" + address + "/main"
	testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=160x96:r=30 -frames:v 150 "+encoder+" -f rtsp -rtsp_transport tcp "+url)...).Output())
	eventually(t, "the flight is recorded", s.recorded.Load)
	first := 0
	for omits(first) {
		first++
	}
	return verdictsOf(t, url, first, 100)
}

// verdictsOf reads so many pictures, and numbers them by their timestamps, from that of the first.
func verdictsOf(t *testing.T, url string, first, pictures int) map[int]bool {
	d := testkit.Must(open(t.Context(), source.Source{Name: url}))
	defer d.End(nil)
	damaged := map[int]bool{}
	for origin := time.Duration(0); len(damaged) < pictures; {
		p := testkit.Must(d.Next())
		if len(damaged) == 0 {
			origin = p.Stamp
		}
		damaged[first+int((p.Stamp-origin+frameTime/2)/frameTime)] = p.Damaged
	}
	return damaged
}

var eagerEncoders = map[string]string{
	"H.265":  "-c:v libx265 -preset ultrafast -tune zerolatency -x265-params keyint=90:open-gop=0:frame-threads=1:pools=none:scenecut=0:log-level=error",
	"MPEG-4": "-c:v mpeg4 -g 90 -sc_threshold 1000000000",
}

// An SDP has the parameter sets, so ffmpeg needs no keyframe to begin.
func TestAStreamThatIsJoinedBetweenKeyframesIsNotShownUntilTheNext(t *testing.T) {
	const joined, keyframe = 30, 90
	for name, encoder := range eagerEncoders {
		for n, is := range sieved(t, encoder, func(picture int) bool { return picture < joined }) {
			if is != (n < keyframe) {
				t.Fatalf("%s: picture %d counts as damaged: %v", name, n, is)
			}
		}
	}
}

func TestPacketsThatAnRTSPServerLeavesOutAreALoss(t *testing.T) {
	const lost, many, keyframe = 50, 10, 90
	for n, is := range sieved(t, eagerEncoders["MPEG-4"], func(picture int) bool { return picture >= lost && picture < lost+many }) {
		if !is && n >= lost && n < keyframe || is && (n < lost-10 || n >= keyframe) {
			t.Fatalf("picture %d counts as damaged: %v", n, is)
		}
	}
}

func TestAGradualRefreshThatNothingMarksIsShownAfterAJoin(t *testing.T) {
	if testkit.KnownBug(t, `three refreshes after the join`) {
		return
	}
	encoder := strings.Replace(eagerEncoders["H.265"], "keyint=90", "keyint=30:intra-refresh=1:constrained-intra=1", 1)
	if damaged := sieved(t, encoder, func(picture int) bool { return picture < 10 }); damaged[slices.Max(slices.Collect(maps.Keys(damaged)))] {
		t.Error("three refreshes after the join, it is still dark")
	}
}
