package jsep

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// tunnelAttribute asks for a Tunnel, and names the codecs that the page can decode.
const tunnelAttribute = "x-steadycast-tunnel"

// TunnelSSRC is the source of the audio that a Tunnel pretends to be.
const TunnelSSRC = 1 << 29

// Tunnel is how a session's datagrams reach a viewer that runs in a page. A browser
// gives a page no video packets, so they travel inside something that it does hand
// over. Whatever the page sends comes up its data channel.
type Tunnel struct {
	Agreed bool
	// Audio is the payload type of the audio packets that each hold one
	// datagram. If it is zero they go down the data channel.
	Audio uint8
}

// framing returns what the tunnel adds to a packet, beyond what SRTP would have.
func (t Tunnel) framing() units.Bytes {
	const rtpHeader, dtlsHeader, sctpHeaders = 12, 13 + 8, 12 + 16 // DTLS's tag takes the place of SRTP's
	if t.Audio != 0 {
		return rtpHeader
	}
	return dtlsHeader + sctpHeaders
}

// agreeToTunnel takes an offer that has a data channel, perhaps audio, and no video.
func (o *Offer) agreeToTunnel(codecs string) error {
	if o.role != session.Watch || !slices.ContainsFunc(o.sections, func(s section) bool { return s.isDataChannel() && o.bundled(s) }) {
		return errors.New("a=" + tunnelAttribute + " is for a viewer whose offer has a bundled data channel")
	}
	o.Tunnel.Agreed, o.Terms = true, session.TunnelTerms()
	for i, s := range o.sections {
		if s.Media == "audio" && o.takes(i) && o.Tunnel.Audio == 0 {
			o.Tunnel.Audio, o.audio = payloadType(s.Formats[0]), i
		}
	}
	o.Terms.Framing = o.Tunnel.framing()
	for codec := range media.Codec(media.Codecs) {
		if !slices.Contains(strings.Fields(strings.ToUpper(codecs)), codec.String()) {
			o.Terms.Formats[codec] = session.Format{}
		}
	}
	if o.Terms.Formats == [media.Codecs]session.Format{} {
		return errors.New("a=" + tunnelAttribute + " names neither VP8 nor H264; the player needs a decoder for one of them")
	}
	return nil
}

// tunnelAudio is the payload type that our own offer of a Tunnel gives its audio, as browsers do.
const tunnelAudio = 111

// ProposeTunnel returns the offer that the page makes, for a Go client that poses as one.
func ProposeTunnel() Proposal { return Proposal{tunnel: true} }

func tunnelOffer(local Party) string {
	var w writer
	w.begin([]string{"0", "1"})
	w.section("audio", "UDP/TLS/RTP/SAVPF", strconv.Itoa(tunnelAudio), "0", local, "actpass")
	w.line("a=recvonly")
	w.line("a=rtcp-mux")
	w.line("a=rtpmap:%d opus/48000/2", tunnelAudio)
	w.section("application", "UDP/DTLS/SCTP", "webrtc-datachannel", "1", local, "actpass")
	w.line("a=sctp-port:5000")
	w.line("a=%s:%v %v", tunnelAttribute, media.VP8, media.H264)
	return w.String()
}
