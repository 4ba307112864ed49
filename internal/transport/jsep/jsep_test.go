package jsep

import (
	"crypto"
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

var relay = Party{
	Ufrag: "relay", Password: "the-relays-own-ice-password", Fingerprint: FingerprintOf(crypto.SHA256, []byte("certificate")),
	Candidates: []Candidate{
		{Addr: netip.MustParseAddrPort("203.0.113.7:8189")},
		{Addr: netip.MustParseAddrPort("[2001:db8::7]:8189")},
		{Addr: netip.MustParseAddrPort("203.0.113.7:8189"), TCP: true},
	},
}

var (
	head        = "v=0\no=- 1 2 IN IP4 127.0.0.1\ns=-\nt=0 0\n"
	credentials = "a=ice-ufrag:them\na=ice-pwd:their-own-ice-password\na=fingerprint:sha-256 AB" + strings.Repeat(":CD", 31) + "\n"

	// In the shape that a browser gives them.
	browserVideo = `m=video 9 UDP/TLS/RTP/SAVPF 96 97 98 104 100 101 102 103
c=IN IP4 0.0.0.0
` + credentials + `a=setup:actpass
a=mid:0
a=extmap:4 ` + uriTransportSeq + `
a=extmap:5 http://www.webrtc.org/experiments/rtp-hdrext/playout-delay
a=extmap:9 ` + uriMID + `
a=extmap:10 ` + uriRID + `
a=extmap:11 ` + uriRepairedRID + `
a=rtpmap:96 VP8/90000
a=rtcp-fb:96 goog-remb
a=rtcp-fb:96 transport-cc
a=rtcp-fb:96 nack
a=rtcp-fb:96 nack pli
a=rtpmap:97 rtx/90000
a=fmtp:97 apt=96
a=rtpmap:98 VP9/90000
a=rtpmap:104 H264/90000
a=fmtp:104 packetization-mode=0;profile-level-id=42e01f
a=rtpmap:100 H264/90000
a=fmtp:100 packetization-mode=1;profile-level-id=4d001f
a=rtpmap:101 rtx/90000
a=fmtp:101 apt=100
a=rtpmap:102 H264/90000
a=fmtp:102 packetization-mode=1;profile-level-id=42e01f
a=rtpmap:103 rtx/90000
a=fmtp:103 apt=102
`
	browserViewer = head + "a=group:BUNDLE 0 1\n" + browserVideo + "a=recvonly\n" +
		"m=application 9 UDP/DTLS/SCTP webrtc-datachannel\na=mid:1\na=sctp-port:5000\n"
	browserPublisher = head + "a=group:BUNDLE 0\n" + browserVideo +
		"a=sendonly\na=rid:q send\na=rid:h send\na=rid:f send\na=simulcast:send q;h;f\n"

	// Encoders put audio first, and the transport at the top or in every section.
	opus = "m=audio 9 UDP/TLS/RTP/SAVPF 111\na=mid:0\na=sendonly\na=rtpmap:111 opus/48000/2\na=ssrc:7 cname:x\n"
	h264 = `m=video 9 UDP/TLS/RTP/SAVPF 106
a=mid:1
a=sendonly
a=rtpmap:106 H264/90000
a=rtcp-fb:106 nack
a=fmtp:106 profile-level-id=640028;packetization-mode=1
a=ssrc:8 cname:x
`
	encoder = head + "a=group:BUNDLE 0 1\n" + credentials + "a=setup:passive\n" + opus + h264

	// Our page asks for no video, and for its datagrams inside the audio.
	page = head + "a=group:BUNDLE 0 1\n" + credentials + opus +
		"m=application 9 UDP/DTLS/SCTP webrtc-datachannel\na=mid:1\na=x-steadycast-tunnel:VP8\n"
)

func TestAPageGetsATunnelForTheCodecsThatItNames(t *testing.T) {
	for text, audio := range map[string]uint8{page: 111, strings.Replace(page, opus, "", 1): 0} {
		offer, err := ParseOffer(text, session.Watch)
		if err != nil {
			t.Fatal(err)
		}
		if f := offer.Terms.Formats; offer.Tunnel != (Tunnel{true, audio}) || f[media.VP8].Parity == 0 || f[media.H264].Media != 0 {
			t.Errorf("agreed on %+v, and %+v", offer.Tunnel, f)
		}
		answer := offer.Answer(Party{Fingerprint: offer.Remote.Fingerprint, Candidates: []Candidate{{TCP: true}}})
		if strings.Contains(answer, "a=sendonly") != (audio != 0) || strings.Contains(answer, "a=candidate") {
			t.Errorf("want audio sent only if it is offered, and no ICE-TCP, in:\n%s", answer)
		}
	}
}

func TestOffersAreAnsweredInKind(t *testing.T) {
	for _, tc := range []struct {
		name, offer string
		role        session.Role
		formats     [media.Codecs]session.Format
		streams     []session.Stream // nil where the relay draws them
		has, lacks  []string
	}{
		{
			name: "a viewer gets both codecs, and the H.264 that any decoder takes", offer: browserViewer, role: session.Watch,
			formats: [...]session.Format{{Media: 96, RTX: 97}, {Media: 102, RTX: 103}},
			has: []string{"a=group:BUNDLE 0 1", "a=ice-lite", "a=setup:passive", "a=sendonly", "a=rtcp-fb:96 transport-cc",
				"a=ssrc-group:FID", "a=sctp-port:5000", "203.0.113.7 8189 typ host tcptype passive"},
			lacks: []string{"VP9", "goog-remb", uriMID, "a=rtcp-fb:102"},
		},
		{
			name: "simulcast by RID gets its first codec, and keyframes by the layer", offer: browserPublisher, role: session.Publish,
			formats: [...]session.Format{{Media: 96, RTX: 97}, {}}, streams: []session.Stream{{RID: "q"}, {RID: "h"}, {RID: "f"}},
			has:   []string{"a=recvonly", "a=rid:h recv", "a=simulcast:recv q;h;f", "a=fmtp:96 x-google-per-layer-pli=1", uriRepairedRID},
			lacks: []string{"H264", "a=ssrc"},
		},
		{
			name: "a passive encoder with audio has nothing rejected", offer: encoder, role: session.Publish,
			formats: [...]session.Format{{}, {Media: 106}}, streams: []session.Stream{{SSRC: 8}},
			has:   []string{"a=group:BUNDLE 0 1", "a=setup:active", "m=audio 9", "a=rtpmap:111 opus", "profile-level-id=640028"},
			lacks: []string{"transport-cc", "rtx"},
		},
		{
			name: "simulcast by SSRC keeps its order", role: session.Publish,
			offer:   encoder + "a=ssrc-group:FID 8 9\na=ssrc-group:SIM 10 8\n",
			formats: [...]session.Format{{}, {Media: 106}}, streams: []session.Stream{{SSRC: 10}, {SSRC: 8, RTX: 9}},
		},
		{
			name: "a second video section is rejected", role: session.Publish,
			offer:   strings.Replace(encoder, "BUNDLE 0 1", "BUNDLE 0 1 2", 1) + strings.Replace(h264, "mid:1", "mid:2", 1),
			formats: [...]session.Format{{}, {Media: 106}}, streams: []session.Stream{{SSRC: 8}},
			has: []string{"a=group:BUNDLE 0 1\r", "m=video 0"},
		},
	} {
		offer, err := ParseOffer(tc.offer, tc.role)
		if err != nil {
			t.Errorf("%s: %v", tc.name, err)
			continue
		}
		if got := offer.Terms; got.Formats != tc.formats || tc.streams != nil && !reflect.DeepEqual(got.Streams, tc.streams) {
			t.Errorf("%s: the terms are %+v", tc.name, got)
		}
		answer := offer.Answer(relay)
		for _, want := range tc.has {
			if !strings.Contains(answer, want) {
				t.Errorf("%s: the answer lacks %q:\n%s", tc.name, want, answer)
			}
		}
		for _, unwanted := range tc.lacks {
			if strings.Contains(answer, unwanted) {
				t.Errorf("%s: the answer has %q:\n%s", tc.name, unwanted, answer)
			}
		}
	}
}

func TestABadOfferIsToldWhatIsWrong(t *testing.T) {
	for _, tc := range []struct {
		offer string
		role  session.Role
		want  string
	}{
		{`{"type":"offer"}`, session.Watch, "not SDP"},
		{"v=0\nnonsense", session.Watch, "malformed"},
		{head + strings.Repeat("a=x\n", maxSize), session.Watch, "the limit is"},
		{head + strings.Repeat(opus, 9), session.Publish, "9 media sections"},
		{head + credentials + opus, session.Publish, "no video section"},
		{head + h264, session.Publish, "ice-ufrag"},
		{strings.Replace(encoder, "sha-256", "md5", 1), session.Publish, "fingerprint"},
		{strings.Replace(encoder, "BUNDLE", "LS", 1), session.Publish, "BUNDLE"},
		{strings.Replace(encoder, "H264", "H265", 1), session.Publish, "neither VP8 nor H.264"},
		{browserPublisher + "a=rid:x send\n", session.Publish, "4 simulcast layers"},
		{strings.Replace(browserPublisher, "extmap:10", "extmap:20", 1), session.Publish, "by RID"},
		{browserPublisher, session.Watch, "use the WHIP address"},
		{browserViewer, session.Publish, "use the WHEP address"},
		{page, session.Publish, "is for a viewer"},
		{strings.Replace(page, "BUNDLE 0 1", "BUNDLE 0", 1), session.Watch, "bundled data channel"},
		{strings.Replace(page, "tunnel:VP8", "tunnel:AV1", 1), session.Watch, "names neither"},
	} {
		if _, err := ParseOffer(tc.offer, tc.role); err == nil || !strings.Contains(err.Error(), tc.want) {
			t.Errorf("got %v, want an error with %q", err, tc.want)
		}
	}
}

func TestOurOwnOffersAndAnswersAgree(t *testing.T) {
	client := Party{Ufrag: "client", Password: "the-clients-ice-password", Fingerprint: FingerprintOf(crypto.SHA512, nil)}
	for _, request := range []session.Request{
		{Role: session.Watch}, {Role: session.Pull},
		{Role: session.Publish, Codec: media.VP8, Layers: 1}, {Role: session.Publish, Codec: media.H264, Layers: 3},
	} {
		proposal := Propose(request)
		offer, err := ParseOffer(proposal.SDP(client), request.Role)
		if err != nil {
			t.Fatal(err)
		}
		agreed, err := proposal.ParseAnswer(offer.Answer(relay))
		if err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(agreed.Terms, offer.Terms) || agreed.Active == offer.Active || offer.Codec != request.Codec {
			t.Errorf("%+v: the client has %+v, the relay %+v", request, agreed, offer.Agreement)
		}
		if !reflect.DeepEqual(agreed.Remote, relay) || !reflect.DeepEqual(offer.Remote, client) {
			t.Errorf("%+v: the parties came out as %+v and %+v", request, agreed.Remote, offer.Remote)
		}
	}
}

func FuzzParse(f *testing.F) {
	viewer, _ := ParseOffer(browserViewer, session.Watch)
	for _, seed := range []string{browserViewer, browserPublisher, encoder, viewer.Answer(relay)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		usable := func(a Agreement) {
			if n := len(a.Terms.Streams); n < 1 || n > media.MaxLayers || a.Terms.Formats == [media.Codecs]session.Format{} {
				t.Errorf("agreed to %+v", a.Terms)
			}
			a.Remote.Fingerprint.Matches(nil)
		}
		for _, role := range []session.Role{session.Watch, session.Publish, session.Pull} {
			if offer, err := ParseOffer(text, role); err == nil {
				usable(offer.Agreement)
				offer.Answer(relay)
			}
			if agreed, err := Propose(session.Request{Role: role}).ParseAnswer(text); err == nil {
				usable(agreed)
			}
		}
	})
}
