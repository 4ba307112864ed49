package web_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// Pion never replaces a connection that is reset, and Chromium gives up if two are within some seconds.
func TestAPlainPlayerOverTCPOutlivesADip(t *testing.T) {
	t.Parallel()
	onWire(t, func(w *wire) {
		var settings webrtc.SettingEngine
		settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeTCP4})
		settings.SetIncludeLoopbackCandidate(true)
		player := testkit.Must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
		defer player.Close()
		testkit.Must(player.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}))
		var frames atomic.Int64
		player.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
			for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
				if packet.Marker {
					frames.Add(1)
				}
			}
		})
		offer := testkit.Must(player.CreateOffer(nil))
		must(t, player.SetLocalDescription(offer))
		eventually(t, "the camera is on the air", func() bool {
			response := testkit.Must(http.Post(w.urls()[0]+"/whep/mast", "application/sdp", strings.NewReader(offer.SDP)))
			defer response.Body.Close()
			if response.StatusCode != http.StatusCreated {
				return false
			}
			must(t, player.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: string(testkit.Must(io.ReadAll(response.Body)))}))
			return true
		})
		eventually(t, "a picture", func() bool { return frames.Load() > 30 })

		heal := w.cutTCP(w.packets(func(p packet) bool { return p.tcp && p.video })[0].relay) // it may have been redirected
		time.Sleep(time.Second)                                                               // for video to wait past its deadline
		heal()
		before := frames.Load()
		eventually(t, "the picture is back", func() bool { return frames.Load() > before+45 })
	})
}
