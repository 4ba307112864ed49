package jsep

import (
	"fmt"
	"strings"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// writer builds a description, line by line.
type writer struct{ strings.Builder }

func (w *writer) line(format string, args ...any) {
	fmt.Fprintf(w, format, args...)
	w.WriteString("\r\n")
}

func (w *writer) begin(mids []string) {
	w.line("v=0")
	w.line("o=- 1 1 IN IP4 0.0.0.0")
	w.line("s=-")
	w.line("t=0 0")
	if len(mids) > 0 {
		w.line("a=group:BUNDLE %s", strings.Join(mids, " "))
	}
}

// section opens a bundled section. Each repeats the transport, because simple
// clients look for it only in the section that they care about.
func (w *writer) section(kind, protocol, formats, mid string, local Party, setup string) {
	w.line("m=%s 9 %s %s", kind, protocol, formats)
	w.line("c=IN IP4 0.0.0.0")
	if mid != "" {
		w.line("a=mid:%s", mid)
	}
	w.line("a=ice-ufrag:%s", local.Ufrag)
	w.line("a=ice-pwd:%s", local.Password)
	w.line("a=fingerprint:%s %s", strings.ToLower(local.Fingerprint.Hash.String()),
		strings.ReplaceAll(fmt.Sprintf("% X", local.Fingerprint.Digest), " ", ":"))
	w.line("a=setup:%s", setup)
	for i, c := range local.Candidates {
		const udpHost, tcpHost = 126, 90 // type preferences: TCP is the last resort (RFC 6544 §4.2)
		rank := (65535-i)<<8 | 255
		if c.TCP {
			w.line("a=candidate:%d 1 tcp %d %s %d typ host tcptype passive", i+1, tcpHost<<24|rank, c.Addr.Addr(), c.Addr.Port())
		} else {
			w.line("a=candidate:%d 1 udp %d %s %d typ host", i+1, udpHost<<24|rank, c.Addr.Addr(), c.Addr.Port())
		}
	}
	if len(local.Candidates) > 0 {
		w.line("a=end-of-candidates")
	}
}

func payloadTypes(formats []format) string {
	var types []string
	for _, f := range formats {
		types = append(types, fmt.Sprint(f.Media))
		for _, repair := range [...]uint8{f.RTX, f.Parity} {
			if repair != 0 {
				types = append(types, fmt.Sprint(repair))
			}
		}
	}
	return strings.Join(types, " ")
}

func (w *writer) video(direction string, formats []format, extensions session.Extensions) {
	w.line("a=%s", direction)
	w.line("a=rtcp-mux")
	w.line("a=rtcp-rsize")
	w.extension(extensions.TransportSeq, uriTransportSeq)
	w.extension(extensions.MID, uriMID)
	w.extension(extensions.RID, uriRID)
	w.extension(extensions.RepairedRID, uriRepairedRID)
	w.extension(extensions.Orientation, uriOrientation)
	w.extension(extensions.SendTime, uriSendTime)
	for _, f := range formats {
		w.line("a=rtpmap:%d %s/90000", f.Media, f.codec)
		for _, kind := range f.feedback {
			w.line("a=rtcp-fb:%d %s", f.Media, kind)
		}
		if f.parameters != "" {
			w.line("a=fmtp:%d %s", f.Media, f.parameters)
		}
		if f.RTX != 0 {
			w.line("a=rtpmap:%d rtx/90000", f.RTX)
			w.line("a=fmtp:%d apt=%d", f.RTX, f.Media)
		}
		if f.Parity != 0 {
			w.line("a=rtpmap:%d %s/90000", f.Parity, parityEncoding)
			w.line("a=fmtp:%d apt=%d", f.Parity, f.Media)
		}
	}
}

func (w *writer) extension(id uint8, uri string) {
	if id != 0 {
		w.line("a=extmap:%d %s", id, uri)
	}
}

// sources declares the streams that the writer will send. Layers are named by
// SSRC and not by RID, so that no packet need carry a name.
func (w *writer) sources(streams []session.Stream) {
	w.line("a=msid:steadycast video")
	if len(streams) > 1 {
		var layers strings.Builder
		for _, s := range streams {
			fmt.Fprintf(&layers, " %d", s.SSRC)
		}
		w.line("a=ssrc-group:SIM%s", &layers)
	}
	for _, s := range streams {
		if s.RTX != 0 {
			w.line("a=ssrc-group:FID %d %d", s.SSRC, s.RTX)
		}
		for _, ssrc := range [...]uint32{s.SSRC, s.RTX} {
			if ssrc != 0 {
				w.line("a=ssrc:%d cname:steadycast", ssrc)
				w.line("a=ssrc:%d msid:steadycast video", ssrc)
			}
		}
	}
}
