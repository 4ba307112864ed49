package jsep

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const parityEncoding = "X-STEADYCAST-PARITY"

// format is one payload type of a codec that relays forward.
type format struct {
	session.Format
	codec      media.Codec
	parameters string // a=fmtp
	feedback   []string
}

// formats returns the section's formats of VP8 and H.264, in its author's order
// of preference. It reads each attribute once, however many formats there are.
func (s section) formats() (formats []format) {
	encodings, parameters, offered := s.byType("rtpmap"), s.byType("fmtp"), map[string]bool{}
	for _, value := range s.all("rtcp-fb") {
		subject, rest, _ := strings.Cut(value, " ")
		offered[subject+" "+strings.TrimSpace(rest)] = true
	}
	var names []string
	repairs, parities := map[string]uint8{}, map[string]uint8{}
	for _, name := range s.Formats[:min(len(s.Formats), 128)] {
		if payloadType(name) == 0 || slices.Contains(names, name) {
			continue
		}
		names = append(names, name)
		switch encoding(encodings[name]) {
		case "RTX":
			repairs[parameter(parameters[name], "apt")] = payloadType(name)
		case parityEncoding:
			parities[parameter(parameters[name], "apt")] = payloadType(name)
		}
	}
	for _, name := range names {
		for codec := range media.Codec(media.Codecs) {
			if encoding(encodings[name]) != codec.String() {
				continue
			}
			formats = append(formats, format{
				Format:     session.Format{Media: payloadType(name), RTX: repairs[name], Parity: parities[name]},
				codec:      codec,
				parameters: parameters[name],
				feedback:   slices.DeleteFunc(slices.Clone(feedback), func(f string) bool { return !offered[name+" "+f] && !offered["* "+f] }),
			})
		}
	}
	return formats
}

// byType returns what the attributes of that name first say of each payload type.
// Only a=rtcp-fb can speak of all types at once (RFC 4585 §4.2).
func (s section) byType(name string) map[string]string {
	said := map[string]string{}
	for _, value := range s.all(name) {
		subject, rest, _ := strings.Cut(value, " ")
		said[subject] = cmp.Or(said[subject], strings.TrimSpace(rest))
	}
	return said
}

func encoding(rtpmap string) string {
	name, _, _ := strings.Cut(rtpmap, "/")
	return strings.ToUpper(name)
}

// payloadType returns zero for the types that would be taken for RTCP (RFC 5761 §4).
func payloadType(name string) uint8 {
	n := number(name, 7)
	if n >= 64 && n < 96 || strconv.Itoa(int(n)) != name {
		return 0
	}
	return uint8(n)
}

func parameter(parameters, name string) string {
	for p := range strings.SplitSeq(parameters, ";") {
		if key, value, _ := strings.Cut(strings.TrimSpace(p), "="); strings.EqualFold(key, name) {
			return value
		}
	}
	return ""
}

// fragments reports whether a frame may be split over packets in this format.
func (f format) fragments() bool {
	return f.codec != media.H264 || parameter(f.parameters, "packetization-mode") == "1"
}

// suitability ranks the formats of one codec. Relays pass H.264 on as it came,
// so they prefer the profile that every decoder takes: Constrained Baseline.
func (f format) suitability() int {
	switch profile := strings.ToLower(parameter(f.parameters, "profile-level-id")); {
	case !f.fragments():
		return 0
	case strings.HasPrefix(profile, "42e0"):
		return 3
	case strings.HasPrefix(profile, "42"):
		return 2
	default:
		return 1
	}
}

// best returns the most suitable format of each codec, keeping the codecs' order.
func best(formats []format) (chosen []format) {
	var highest [media.Codecs]int
	for _, f := range formats {
		suitability := f.suitability()
		i := slices.IndexFunc(chosen, func(c format) bool { return c.codec == f.codec })
		if i < 0 {
			chosen = append(chosen, f)
		} else if suitability > highest[f.codec] {
			chosen[i] = f
		}
		highest[f.codec] = max(highest[f.codec], suitability)
	}
	return chosen
}

// byCodec returns formats as session.Terms holds them.
func byCodec(formats []format) (table [media.Codecs]session.Format) {
	for _, f := range formats {
		table[f.codec] = f.Format
	}
	return table
}
