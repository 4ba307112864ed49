// Package dash reads a manifest of MPEG-DASH (ISO/IEC 23009-1), and says which segments of video it offers. It does no I/O.
// Package hls follows those as it does a playlist's. journal/decisions/cameras/reading-dash-in-go.md has the reasons.
package dash

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/html/charset"
)

var root = regexp.MustCompile(`<(\w+:)?MPD[\s/>]`)

// IsManifest reports whether a text is one, or the start of one.
func IsManifest(text []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(text, "\ufeff \t\r\n"), []byte("<")) && root.Match(text)
}

// Manifest is the video that one describes.
type Manifest struct {
	// Live says that it may grow. Epoch is then its availabilityStartTime, from which its periods are counted.
	Live  bool
	Epoch time.Time
	// Location is where it is to be asked for again, if that is elsewhere.
	Location string
	// Periods are those that have video, in order. Each has its representations.
	Periods [][]Representation
}

// Representation is one of the qualities in which a period's video is offered. Any exported field may be unknown, and zero.
type Representation struct {
	Codecs            string
	Pixels, Bandwidth int

	id         string
	base       *url.URL
	addressing addressing
	reference  *producerReference
	period     period
}

// period is what a representation needs to know of its own, and of its manifest.
type period struct {
	id            string
	start, length time.Duration // whose length is 0 if it is not known
	live          bool
	epoch         time.Time
	kept          time.Duration // timeShiftBufferDepth, or 0 for ever
}

// mpd is the document (§5.3.1).
type mpd struct {
	Type      string   `xml:"type,attr"`
	Epoch     dateTime `xml:"availabilityStartTime,attr"`
	Length    duration `xml:"mediaPresentationDuration,attr"`
	Kept      duration `xml:"timeShiftBufferDepth,attr"`
	Locations []string `xml:"Location"`
	level
	Periods []struct {
		Start  *duration `xml:"start,attr"`
		Length duration  `xml:"duration,attr"`
		level
		Sets []struct {
			level
			Representations []level `xml:"Representation"`
		} `xml:"AdaptationSet"`
	} `xml:"Period"`
}

// level has what a representation may state, or inherit from the elements around it.
type level struct {
	ID          string             `xml:"id,attr"`
	ContentType string             `xml:"contentType,attr"`
	MimeType    string             `xml:"mimeType,attr"`
	Codecs      string             `xml:"codecs,attr"`
	Width       uint16             `xml:"width,attr"`
	Height      uint16             `xml:"height,attr"`
	Bandwidth   int                `xml:"bandwidth,attr"`
	BaseURLs    []string           `xml:"BaseURL"`
	Essential   []property         `xml:"EssentialProperty"`
	Reference   *producerReference `xml:"ProducerReferenceTime"`
	Base        addressing         `xml:"SegmentBase"`
	List        addressing         `xml:"SegmentList"`
	Template    addressing         `xml:"SegmentTemplate"`
}

type property struct {
	Scheme string `xml:"schemeIdUri,attr"`
}

// isTrickMode reports whether it marks video that has only some of the pictures, for fast forward.
func (p property) isTrickMode() bool { return strings.HasSuffix(p.Scheme, "/trickmode") }

// producerReference ties a timestamp to the packager's clock (§5.12).
type producerReference struct {
	Wall  dateTime `xml:"wallClockTime,attr"`
	Ticks int64    `xml:"presentationTime,attr"`
}

// Parse takes a manifest, and the URL that brought it.
func Parse(text []byte, at *url.URL) (*Manifest, error) {
	var says mpd
	decoder := xml.NewDecoder(bytes.NewReader(text))
	decoder.CharsetReader = charset.NewReaderLabel
	if err := decoder.Decode(&says); err != nil { // whose words may quote a URL
		line, _ := decoder.InputPos()
		return nil, fmt.Errorf("its manifest is malformed, or breaks off, at line %d", line)
	}
	m := &Manifest{Live: says.Type == "dynamic"}
	if m.Live {
		m.Epoch = time.Time(says.Epoch)
	}
	if len(says.Locations) > 0 {
		m.Location = strings.TrimSpace(says.Locations[0])
	}
	for n, span := range says.periods(m) {
		var videos []Representation
		for _, set := range says.Periods[n].Sets {
			for _, own := range set.Representations {
				if !isVideo(set.level, own) {
					continue
				}
				r, err := representationOf(at, says.level, says.Periods[n].level, set.level, own)
				if err != nil {
					return nil, err
				}
				r.period = span
				videos = append(videos, r)
			}
		}
		if len(videos) > 0 {
			m.Periods = append(m.Periods, videos)
		}
	}
	return m, nil
}

// periods works out where each begins and ends (§5.3.2.1).
func (says *mpd) periods(m *Manifest) (all []period) {
	var start time.Duration
	for n, p := range says.Periods {
		if p.Start != nil {
			start = time.Duration(*p.Start)
		}
		length := time.Duration(p.Length)
		switch last := n == len(says.Periods)-1; {
		case !last && says.Periods[n+1].Start != nil:
			length = time.Duration(*says.Periods[n+1].Start) - start
		case last && length == 0:
			length = time.Duration(says.Length) - start
		}
		length = max(length, 0)
		all = append(all, period{cmp.Or(p.ID, start.String()), start, length, m.Live, m.Epoch, time.Duration(says.Kept)})
		start += length
	}
	return all
}

func isVideo(set, own level) bool {
	kind := cmp.Or(set.ContentType, own.ContentType, own.MimeType, set.MimeType)
	return strings.HasPrefix(kind, "video") && !slices.ContainsFunc(slices.Concat(set.Essential, own.Essential), property.isTrickMode)
}

// representationOf takes the levels from the outermost to the representation's own.
func representationOf(base *url.URL, levels ...level) (r Representation, err error) {
	var width, height uint16
	for _, l := range levels {
		if len(l.BaseURLs) > 0 {
			if base, err = base.Parse(strings.TrimSpace(l.BaseURLs[0])); err != nil {
				return r, errors.New("its manifest has a BaseURL that is no URL") // the parser's error would quote it
			}
		}
		r.id, r.Bandwidth, r.Codecs, r.reference = l.ID, l.Bandwidth, cmp.Or(l.Codecs, r.Codecs), cmp.Or(l.Reference, r.reference)
		width, height = cmp.Or(l.Width, width), cmp.Or(l.Height, height)
		r.addressing = r.addressing.with(l.Base).with(l.List).with(l.Template)
	}
	r.base, r.Pixels = base, int(width)*int(height)
	return r, nil
}
