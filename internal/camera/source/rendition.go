package source

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"strings"

	"github.com/steadycast/steadycast/internal/camera/hls"
)

// FirstVideo is ffmpeg's name for the stream that is read, unless a list offers a better.
const FirstVideo = "0:v:0"

// bestVideo returns ffmpeg's name for the best rendition of a list that it reads, which may be none.
func bestVideo(list []byte) string {
	if variant, ok := hls.BestVariant(list); ok {
		return fmt.Sprintf("0:p:%d:v:0", variant)
	}
	var m manifest
	if xml.Unmarshal(list, &m) != nil || len(m.Periods) == 0 {
		return FirstVideo
	}
	// ffmpeg reads one period, by a rule of its own. So the best must have the same place in all.
	best := m.Periods[0].best()
	for _, p := range m.Periods {
		if p.best() != best {
			return FirstVideo
		}
	}
	return fmt.Sprintf("0:v:%d", best)
}

// BestVideoOfFile returns ffmpeg's name for the stream to read of a file, which may be a list.
func BestVideoOfFile(name string) string { return bestVideo([]byte(readList(name))) }

// manifest is DASH's (ISO/IEC 23009-1 §5.3).
type manifest struct {
	Periods []period `xml:"Period"`
}

type period struct {
	Sets []struct {
		representation
		Representations []representation `xml:"Representation"`
	} `xml:"AdaptationSet"`
}

// representation has the attributes that one may also inherit from its set.
type representation struct {
	ContentType string `xml:"contentType,attr"`
	MimeType    string `xml:"mimeType,attr"`
	Codecs      string `xml:"codecs,attr"`
	Width       int    `xml:"width,attr"`
	Height      int    `xml:"height,attr"`
	Bandwidth   int    `xml:"bandwidth,attr"`
}

// best returns its place among the period's videos.
func (p period) best() int {
	var videos []hls.Rendition
	for _, set := range p.Sets {
		for _, r := range set.Representations {
			if strings.HasPrefix(cmp.Or(r.MimeType, set.ContentType, set.MimeType), "video") {
				pixels := cmp.Or(r.Width, set.Width) * cmp.Or(r.Height, set.Height)
				videos = append(videos, hls.Rendition{Codecs: cmp.Or(r.Codecs, set.Codecs), Pixels: pixels, Bandwidth: r.Bandwidth})
			}
		}
	}
	if len(videos) == 0 {
		return 0
	}
	return hls.Ranked(videos)[0]
}
