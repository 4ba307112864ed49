package ingest

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/sdpunmarshaler"
)

func parseSDP(sdp []byte) (session description.Session, err error) {
	parsed, err := sdpunmarshaler.Unmarshal(sdp)
	if err == nil {
		err = session.Unmarshal2(parsed)
	}
	if err != nil {
		err = fmt.Errorf("its SDP cannot be read: %w", err)
	}
	return session, err
}

var parameterSets = regexp.MustCompile(`sprop-(parameter-sets|vps|sps|pps)=[^;\s]*`)

// withPadding mends the Base64 of such a parameter.
func withPadding(parameter []byte) []byte {
	name, value, _ := strings.Cut(string(parameter), "=")
	sets := strings.Split(strings.ReplaceAll(value, "=", ""), ",")
	for n, set := range sets {
		sets[n] += strings.Repeat("=", -len(set)&3)
	}
	return []byte(name + "=" + strings.Join(sets, ","))
}

// withoutFaults leaves out the parameter sets and the other streams for which the library would refuse a whole description, and so its video.
func withoutFaults(sdp []byte) []byte {
	next := []byte("\nm=")
	sections := bytes.Split(parameterSets.ReplaceAllFunc(sdp, withPadding), next)
	for n, section := range sections[1:] {
		if _, err := parseSDP(slices.Concat(sections[0], next, section, next[:1])); err != nil { // its keyframes may have their own
			sections[1+n] = parameterSets.ReplaceAll(section, []byte("unread=1"))
		}
	}
	kept := slices.DeleteFunc(slices.Clone(sections[1:]), func(section []byte) bool {
		_, err := parseSDP(slices.Concat(sections[0], next, section, next[:1]))
		return err != nil && !bytes.HasPrefix(section, []byte("video"))
	})
	return append(bytes.Join(slices.Concat(sections[:1], kept), next), '\n')
}

// passOverRest tells of any video in a description but the chosen.
func (s *Stream) passOverRest(session *description.Session, chosen *description.Media) {
	if slices.ContainsFunc(session.Medias, func(m *description.Media) bool { return m != chosen && m.Type == description.MediaTypeVideo }) {
		s.passOver()
	}
}

// videoOf returns a description's first video that can be read.
func videoOf(session *description.Session) (*description.Media, format.Format, error) {
	refusal := ErrNoVideo
	for _, m := range session.Medias {
		for _, f := range m.Formats {
			_, err := payloadOf(f)
			if _, isTS := f.(*format.MPEGTS); isTS || err == nil {
				return m, f, nil
			} else if m.Type == description.MediaTypeVideo {
				refusal = err
			}
		}
	}
	return nil, nil, refusal
}
