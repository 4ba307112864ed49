package jsep

import (
	"errors"
	"fmt"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Proposal is an offer of our own, which waits for its answer.
type Proposal struct {
	formats []format
	sending []session.Stream // nil unless publishing
	tunnel  bool
}

// Propose returns the offer that a request calls for.
func Propose(request session.Request) Proposal {
	p := Proposal{formats: []format{
		media.VP8: {session.Format{Media: 96, RTX: 97, Parity: 98}, media.VP8, "", feedback},
		media.H264: {session.Format{Media: 102, RTX: 103, Parity: 104}, media.H264,
			"level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=42e01f", feedback},
	}}
	if request.Role == session.Publish {
		p.formats[0], p.formats[request.Codec] = p.formats[request.Codec], p.formats[0]
		if !request.EitherCodec {
			p.formats = p.formats[:1]
		}
		p.sending = newStreams(max(request.Layers, 1))
	}
	return p
}

// SDP returns the offer's text. It needs no candidates: the far end learns the
// address from the first check.
func (p Proposal) SDP(local Party) string {
	if p.tunnel {
		return tunnelOffer(local)
	}
	var w writer
	w.begin([]string{"0"})
	w.section("video", "UDP/TLS/RTP/SAVPF", payloadTypes(p.formats), "0", local, "actpass")
	extensions := session.Extensions{TransportSeq: 3, Orientation: 4}
	if p.sending == nil {
		w.video("recvonly", p.formats, extensions)
	} else {
		w.video("sendonly", p.formats, extensions)
		w.sources(p.sending)
	}
	return w.String()
}

// ParseAnswer reads the answer to p.
func (p Proposal) ParseAnswer(text string) (a Agreement, err error) {
	sections, err := parse(text)
	if err != nil {
		return a, err
	}
	kind := "video"
	if p.tunnel {
		kind = "audio"
	}
	if len(sections) == 0 || sections[0].Media != kind || sections[0].rejected() {
		return a, fmt.Errorf("the answer rejects the %s section", kind)
	}
	var setup string
	if a.Remote, setup, err = party(sections); err != nil {
		return a, err
	}
	if len(a.Remote.Candidates) == 0 {
		return a, errors.New("the answer has no candidate with an IP address; the server must list its own without trickle ICE")
	}
	a.Active = setup == "passive"
	if p.tunnel {
		a.DataChannel, a.Tunnel, a.Terms = true, Tunnel{Agreed: true, Audio: tunnelAudio}, session.TunnelTerms()
		return a, nil
	}

	video := sections[0]
	formats := slices.DeleteFunc(best(video.formats()), func(f format) bool {
		return !slices.ContainsFunc(p.formats, func(ours format) bool { return ours.codec == f.codec })
	})
	if len(formats) == 0 {
		return a, errors.New("the answer takes none of the codecs that were offered")
	}
	a.Terms.Formats = byCodec(formats)
	a.Terms.Extensions.TransportSeq = video.extension(uriTransportSeq)
	a.Terms.Extensions.Orientation = video.extension(uriOrientation)
	if a.Terms.Streams = p.sending; p.sending == nil {
		a.Terms.Streams = video.streams()
	}
	if n := len(a.Terms.Streams); n > media.MaxLayers {
		return a, fmt.Errorf("the answer has %d streams of video; %d is the most", n, media.MaxLayers)
	}
	return a, nil
}
