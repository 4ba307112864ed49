package jsep

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/datachannel"
)

// Offer is another party's offer, and what a relay will agree to.
type Offer struct {
	Agreement
	Codec media.Codec // that a publisher will send

	role     session.Role
	sections []section
	video    int // the section that is taken up, or -1 for a tunnel
	audio    int // the section that carries a tunnel, or -1
	formats  []format
}

// ParseOffer reads the offer of a client in the given role. Its errors are
// written for whoever made that offer.
func ParseOffer(text string, role session.Role) (*Offer, error) {
	sections, err := parse(text)
	if err != nil {
		return nil, err
	}
	o := &Offer{role: role, sections: sections, audio: -1}
	o.video = slices.IndexFunc(sections, func(s section) bool { return s.Media == "video" && !s.rejected() })
	tunnel := slices.IndexFunc(sections, func(s section) bool { return s.has(tunnelAttribute) })
	if o.video < 0 && tunnel < 0 {
		return nil, errors.New("the offer has no video section; add a video transceiver before making it")
	}
	var setup string
	if o.Remote, setup, err = party(sections); err != nil {
		return nil, err
	}
	// Passive is better where there is a choice: Chromium prefers AES-GCM only as the DTLS client, and it saves
	// half a round trip. But a page can do nothing until its channel is open, and begins on that sooner as the server.
	o.Active = setup == "passive" || o.video < 0 && setup == "actpass"
	o.DataChannel = slices.ContainsFunc(sections, section.isDataChannel)
	if o.video < 0 {
		if err := o.agreeToTunnel(sections[tunnel].first(tunnelAttribute)); err != nil {
			return nil, err
		}
		return o, nil
	}

	video := sections[o.video]
	if len(sections) > 1 && !o.bundled(video) {
		return nil, errors.New("the offer's sections are not in one a=group:BUNDLE, which WHIP and WHEP require")
	}
	o.formats = best(video.formats())
	o.Terms.Extensions.TransportSeq = video.extension(uriTransportSeq)
	o.Terms.Extensions.Orientation = video.extension(uriOrientation)
	if role == session.Publish {
		err = o.agreeToReceive(video)
	} else {
		err = o.agreeToSend(video)
	}
	if err != nil {
		return nil, err
	}
	o.Terms.Formats = byCodec(o.formats)
	return o, nil
}

func (o *Offer) agreeToReceive(video section) error {
	if d := video.direction(); d != "sendonly" && d != "sendrecv" {
		return fmt.Errorf("the offer's video is %s, but a publisher must send; to watch, use the WHEP address", d)
	}
	if len(o.formats) == 0 {
		return errors.New("the offer has neither VP8 nor H.264; set the encoder to one of them")
	}
	// A stock encoder offers all that it could send, and is held to its first. One that offers our parity with each may change between them.
	if slices.ContainsFunc(o.formats, func(f format) bool { return f.Parity == 0 }) {
		o.formats = o.formats[:1]
	}
	chosen := &o.formats[0]
	o.Codec = chosen.codec
	o.Terms.Streams = video.streams()
	o.Terms.Extensions.SendTime = video.extension(uriSendTime)
	switch layers := len(o.Terms.Streams); {
	case layers > media.MaxLayers:
		return fmt.Errorf("the offer has %d simulcast layers; send %d at most", layers, media.MaxLayers)
	case o.Terms.Streams[0].RID != "":
		ids := &o.Terms.Extensions
		ids.MID, ids.RID, ids.RepairedRID = video.extension(uriMID), video.extension(uriRID), video.extension(uriRepairedRID)
		if ids.RID == 0 {
			return fmt.Errorf("the offer names its layers by RID, but has no a=extmap with an ID up to 14 for %s", uriRID)
		}
		// Without this, Chromium answers a PLI for one layer with keyframes on all.
		chosen.parameters = strings.TrimPrefix(chosen.parameters+";x-google-per-layer-pli=1", ";")
	}
	return nil
}

func (o *Offer) agreeToSend(video section) error {
	if d := video.direction(); d != "recvonly" && d != "sendrecv" {
		return fmt.Errorf("the offer's video is %s, but a viewer must receive; to publish, use the WHIP address", d)
	}
	o.formats = slices.DeleteFunc(o.formats, func(f format) bool { return !f.fragments() })
	if len(o.formats) == 0 {
		return errors.New("the offer has neither VP8 nor H.264 with packetization-mode=1; the player needs a decoder for one of them")
	}
	layers := 1
	if o.role == session.Pull {
		layers = media.MaxLayers
	}
	o.Terms.Streams = newStreams(layers)
	if !slices.ContainsFunc(o.formats, func(f format) bool { return f.RTX != 0 }) {
		for i := range o.Terms.Streams {
			o.Terms.Streams[i].RTX = 0
		}
	}
	return nil
}

func (s section) isDataChannel() bool {
	return s.Media == "application" && !s.rejected() && slices.Contains(s.Formats, "webrtc-datachannel")
}

func (o *Offer) bundled(s section) bool {
	mid := s.first("mid")
	return slices.ContainsFunc(s.all("group"), func(group string) bool {
		f := strings.Fields(group)
		return len(f) > 0 && f[0] == "BUNDLE" && slices.Contains(f[1:], mid)
	})
}

// takes reports whether section i is in the answer's bundle. Audio is, though
// none is carried, since some publishers give up if any section is rejected.
func (o *Offer) takes(i int) bool {
	s := o.sections[i]
	return i == o.video || o.bundled(s) && (s.isDataChannel() || s.Media == "audio" && !s.rejected() && len(s.Formats) > 0)
}

// Answer returns the answer of an ICE-lite relay.
func (o *Offer) Answer(local Party) string {
	var mids []string
	for i, s := range o.sections {
		if o.takes(i) && o.bundled(s) {
			mids = append(mids, s.first("mid"))
		}
	}
	setup := "passive"
	if o.Active {
		setup = "active"
	}
	if o.Tunnel.Agreed { // where UDP is blocked, a page has the WebSocket
		local.Candidates = slices.DeleteFunc(slices.Clone(local.Candidates), func(c Candidate) bool { return c.TCP })
	}
	var w writer
	w.begin(mids)
	w.line("a=ice-lite")
	for i, s := range o.sections {
		protocol, mid := strings.Join(s.Protos, "/"), s.first("mid")
		switch {
		case !o.takes(i):
			w.line("m=%s 0 %s %s", s.Media, protocol, cmp.Or(cmp.Or(s.Formats...), "0"))
			w.line("c=IN IP4 0.0.0.0")
			w.line("a=mid:%s", mid)
		case s.Media == "video":
			w.section(s.Media, protocol, payloadTypes(o.formats), mid, local, setup)
			o.answerVideo(&w)
		case s.Media == "audio":
			w.section(s.Media, protocol, s.Formats[0], mid, local, setup)
			o.answerAudio(&w, s, i == o.audio)
		default:
			w.section(s.Media, protocol, "webrtc-datachannel", mid, local, setup)
			w.line("a=sctp-port:5000")
			w.line("a=max-message-size:%d", datachannel.MaxMessage)
		}
	}
	return w.String()
}

func (o *Offer) answerVideo(w *writer) {
	if o.role != session.Publish {
		w.video("sendonly", o.formats, o.Terms.Extensions)
		w.sources(o.Terms.Streams)
		return
	}
	w.video("recvonly", o.formats, o.Terms.Extensions)
	var rids []string
	for _, s := range o.Terms.Streams {
		if s.RID != "" {
			w.line("a=rid:%s recv", s.RID)
			rids = append(rids, s.RID)
		}
	}
	if rids != nil {
		w.line("a=simulcast:recv %s", strings.Join(rids, ";"))
	}
}

// answerAudio agrees on no header extension, so that a publisher's audio takes
// none of the transport-wide sequence numbers and its absence is not seen as loss.
func (o *Offer) answerAudio(w *writer, s section, tunnel bool) {
	switch d := s.direction(); {
	case tunnel:
		w.line("a=sendonly")
		w.line("a=ssrc:%d cname:steadycast", TunnelSSRC)
	case o.role == session.Publish && (d == "sendonly" || d == "sendrecv"):
		w.line("a=recvonly")
	default:
		w.line("a=inactive")
	}
	w.line("a=rtcp-mux")
	for _, name := range [...]string{"rtpmap", "fmtp"} {
		if value := s.byType(name)[s.Formats[0]]; value != "" {
			w.line("a=%s:%s %s", name, s.Formats[0], value)
		}
	}
}
