package ingest

import (
	"bytes"
	"fmt"
	"slices"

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

// withoutFaults leaves out the other streams for which the library would refuse a whole description, and so its video.
func withoutFaults(sdp []byte) []byte {
	next := []byte("\nm=")
	sections := bytes.Split(sdp, next)
	kept := slices.DeleteFunc(slices.Clone(sections[1:]), func(section []byte) bool {
		_, err := parseSDP(slices.Concat(sections[0], next, section, next[:1]))
		return err != nil && !bytes.HasPrefix(section, []byte("video"))
	})
	return append(bytes.Join(slices.Concat(sections[:1], kept), next), '\n')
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
