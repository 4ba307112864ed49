package transport

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/pion/dtls/v3"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// These tests have Pion's PeerConnection at the far end: a full ICE agent and an
// SDP engine that share nothing with ours.

func peerConnection(t *testing.T, adjust func(*webrtc.SettingEngine)) *webrtc.PeerConnection {
	var settings webrtc.SettingEngine
	settings.LoggerFactory = silent
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(1) // disabled
	adjust(&settings)
	pc := testkit.Must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
	t.Cleanup(func() { pc.Close() })
	return pc
}

func offerTo(t *testing.T, relay *probe, pc *webrtc.PeerConnection, request session.Request) opening {
	offer := testkit.Must(pc.CreateOffer(nil))
	testkit.Must(0, pc.SetLocalDescription(offer))
	_, answer, refusal := relay.Accept(context.Background(), request, offer.SDP)
	if refusal != nil {
		t.Fatal(refusal.Detail)
	}
	testkit.Must(0, pc.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
	return await(t, relay.opened)
}

func TestAForeignViewerGetsVideoAndAControlChannel(t *testing.T) {
	for name, adjust := range map[string]func(*webrtc.SettingEngine){
		"UDP": func(*webrtc.SettingEngine) {},
		"TCP": func(s *webrtc.SettingEngine) { s.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeTCP4}) },
	} {
		t.Run(name, func(t *testing.T) {
			relay, pc := start(t, Config{Listen: "127.0.0.1:0", TCP: true}), peerConnection(t, adjust)
			for _, kind := range []webrtc.RTPCodecType{webrtc.RTPCodecTypeAudio, webrtc.RTPCodecTypeVideo} {
				testkit.Must(pc.AddTransceiverFromKind(kind, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}))
			}
			channel := testkit.Must(pc.CreateDataChannel("control", &webrtc.DataChannelInit{
				Negotiated: new(true), ID: new(uint16(0)), Ordered: new(false), MaxRetransmits: new(uint16(0)),
			}))
			payloads, messages := make(chan []byte, 1), make(chan []byte, 1)
			ping, pong := control.Ping{Sent: 1}.Append(nil), control.Pong{Echo: 1}.Append(nil)
			channel.OnMessage(func(m webrtc.DataChannelMessage) { report(messages, m.Data) })
			channel.OnOpen(func() {
				channel.SendText("not a control message")
				channel.Send(ping)
			})
			pc.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
				if packet, _, err := track.ReadRTP(); err == nil {
					report(payloads, packet.Payload)
				}
			})
			s := offerTo(t, relay, pc, session.Request{Role: session.Watch, Steered: true})

			if got := await(t, relay.received).data; !slices.Equal(got, ping) {
				t.Errorf("the relay got %x, want the ping", got)
			}
			relay.send(s.id, pong)
			if got := await(t, messages); !slices.Equal(got, pong) {
				t.Errorf("the viewer got %x, want the pong", got)
			}
			packet := rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: s.Formats[media.H264].Media, SSRC: s.Streams[0].SSRC}, Payload: []byte("picture")}
			eventually(t, "video arrives", func() bool {
				packet.SequenceNumber++
				relay.send(s.id, testkit.Must(packet.Marshal()))
				return len(payloads) > 0
			})
			if got := string(<-payloads); got != "picture" {
				t.Errorf("the viewer got %q", got)
			}
			pc.Close()
			await(t, relay.closed)
		})
	}
}

func TestAForeignPublisherMayChooseItsCipherAndItsAudioIsIgnored(t *testing.T) {
	for _, profile := range []dtls.SRTPProtectionProfile{dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80} {
		t.Run(fmt.Sprint("profile ", profile), func(t *testing.T) {
			relay := startRelay(t)
			pc := peerConnection(t, func(s *webrtc.SettingEngine) { s.SetSRTPProtectionProfiles(profile) })
			sound := testkit.Must(webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus}, "a", "s"))
			picture := testkit.Must(webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeVP8}, "v", "s"))
			testkit.Must(pc.AddTrack(sound))
			sender := testkit.Must(pc.AddTrack(picture))
			s := offerTo(t, relay, pc, session.Request{Role: session.Publish})

			var sequence uint16
			for videos := 0; videos < 3; {
				eventually(t, "something arrives", func() bool {
					sequence++
					sound.WriteRTP(&rtp.Packet{Header: rtp.Header{Version: 2, SequenceNumber: sequence}, Payload: []byte("sound")})
					picture.WriteRTP(&rtp.Packet{Header: rtp.Header{Version: 2, SequenceNumber: sequence}, Payload: []byte("picture")})
					return len(relay.received) > 0
				})
				if data := (<-relay.received).data; !link.IsRTCP(data) {
					var got rtp.Packet
					if got.Unmarshal(data) != nil || got.SSRC != s.Streams[0].SSRC || string(got.Payload) != "picture" {
						t.Fatalf("the relay got %v, with terms %+v", got, s.Terms)
					}
					videos++
				}
			}
			relay.send(s.id, testkit.Must((&rtcp.PictureLossIndication{MediaSSRC: s.Streams[0].SSRC}).Marshal()))
			if packets, _, err := sender.ReadRTCP(); err != nil || len(packets) != 1 {
				t.Errorf("the publisher got %v, %v; want the PLI", packets, err)
			}
		})
	}
}

func TestWeCanWatchAForeignServerInEitherDTLSRole(t *testing.T) {
	for _, role := range []webrtc.DTLSRole{webrtc.DTLSRoleClient, webrtc.DTLSRoleServer} {
		t.Run(role.String(), func(t *testing.T) {
			pc := peerConnection(t, func(s *webrtc.SettingEngine) { testkit.Must(0, s.SetAnsweringDTLSRole(role)) })
			track := testkit.Must(webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeH264}, "v", "s"))
			testkit.Must(pc.AddTrack(track))
			viewer := start(t, Config{Signal: func(_ context.Context, _ session.Address, _ session.Request, offer string) (Answer, *session.Refusal) {
				testkit.Must(0, pc.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: offer}))
				gathered := webrtc.GatheringCompletePromise(pc)
				testkit.Must(0, pc.SetLocalDescription(testkit.Must(pc.CreateAnswer(nil))))
				<-gathered
				return Answer{SDP: pc.LocalDescription().SDP}, nil
			}})
			viewer.dial(session.Request{Role: session.Watch})
			s := await(t, viewer.opened)
			var got rtp.Packet
			eventually(t, "video arrives", func() bool {
				got.SequenceNumber++
				track.WriteRTP(&rtp.Packet{Header: rtp.Header{Version: 2, SequenceNumber: got.SequenceNumber}, Payload: []byte("picture")})
				if len(viewer.received) == 0 {
					return false
				}
				data := (<-viewer.received).data
				return !link.IsRTCP(data) && got.Unmarshal(data) == nil
			})
			if got.SSRC != s.Streams[0].SSRC || got.PayloadType != s.Formats[media.H264].Media {
				t.Errorf("got %v, with terms %+v", got, s.Terms)
			}
		})
	}
}

// A publisher such as ffmpeg 8.0 offers setup:passive. Ours is made to, here.
func TestTheRelayCanBeTheDTLSClient(t *testing.T) {
	relay := startRelay(t)
	connect(t, relay, Config{Signal: func(ctx context.Context, to session.Address, r session.Request, offer string) (Answer, *session.Refusal) {
		answer, refusal := relay.signal(ctx, to, r, strings.ReplaceAll(offer, "actpass", "passive"))
		if !strings.Contains(answer.SDP, "a=setup:active") {
			t.Errorf("the answer is not active:\n%s", answer.SDP)
		}
		return answer, refusal
	}}).works(t, 1)
}
