package hls

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist/primitives"

	"github.com/steadycast/steadycast/internal/camera/dash"
)

// Sections are those of RFC 8216. The tags' values are parsed by gohlslib. Its whole playlists are of no use here: they keep
// only the last EXT-X-MAP, and refuse what ffmpeg writes, such as a sequence number of over 31 bits or a target duration of 0.

const (
	header, byteOrderMark = "#EXTM3U", "\ufeff"
	// longestList is in bytes: a day of segments of one second.
	longestList = 16 << 20
	// A target duration is taken to be between these, whatever a playlist says.
	leastTarget, mostTarget = 200 * time.Millisecond, 2 * time.Minute
)

// mostVariants may be in a master playlist.
const mostVariants = 256

var (
	errNoPlaylist = errors.New("its answer is no playlist")
	errTooMany    = fmt.Errorf("its playlist has over %d segments", dash.MostSegments)
)

// IsPlaylist reports whether some bytes begin one.
func IsPlaylist(start []byte) bool {
	return bytes.HasPrefix(bytes.TrimSpace(bytes.TrimPrefix(start, []byte(byteOrderMark))), []byte(header))
}

// resource is a URL or a range of its bytes, which may be encrypted.
type resource struct {
	base           *url.URL // the playlist's
	uri            string
	offset, length uint64 // or all of it, if the length is 0
	key            key
	rank           int // of the rendition that is read, if it is a manifest
	byQuery        bool
}

// name leaves out the query, in which a server may put a new token each time, unless nothing else tells segments apart.
func (r resource) name() string {
	path := r.uri
	if !r.byQuery {
		path, _, _ = strings.Cut(path, "?")
	}
	return path + "@" + strconv.FormatUint(r.offset, 10)
}

// same reports whether two are the same bytes of the same URL. Two renditions may give one name to different files.
func (r resource) same(other resource) bool {
	if r.uri != other.uri || r.offset != other.offset {
		return false
	}
	here, err := r.url()
	there, otherErr := other.url()
	return err == nil && otherErr == nil && here.String() == there.String()
}

// url allows for a name with a colon, such as one made of the time of day, which would pass for a scheme.
func (r resource) url() (*url.URL, error) {
	u, err := r.base.Parse(r.uri)
	if relative := !strings.Contains(r.uri, "://") && !strings.HasPrefix(r.uri, "data:"); relative && (err != nil || u.Opaque != "") {
		u, err = r.base.Parse("./" + r.uri)
	}
	if err != nil {
		return nil, errors.New("its playlist names something that is no URL") // the parser's error would quote it
	}
	return u, nil
}

// key is EXT-X-KEY (§4.3.2.4). The zero key is none.
type key struct {
	method, uri string
	iv          [16]byte
	hasIV       bool
}

// entry is a segment as a playlist names it.
type entry struct {
	resource
	number        int64
	duration      time.Duration
	init          resource  // EXT-X-MAP, if it has a URI
	date          time.Time // of its first picture, or zero
	discontinuous bool
	gap           bool // it has no video, and is not to be asked for
	nominal       bool // its duration is rounded to seconds, or is only the usual one

	// Of a manifest's segment: where it is, and when it should be there, if only the clock says that it is.
	place  dash.Place
	due    time.Time
	sliver bool // see dash.Segment
}

// playlist has variants or segments.
type playlist struct {
	variants []variant
	segments []entry
	target   time.Duration
	ended    bool
	trimmed  bool      // it had too many segments, and the oldest are left out
	epoch    time.Time // when a live manifest says that its presentation began
	// fineDates says that it states some date to a fraction of a second.
	fineDates bool
	modified  time.Time // a manifest, if its server says
}

func (p *playlist) first() int64 { return p.segments[0].number }
func (p *playlist) last() int64  { return p.segments[len(p.segments)-1].number }

// at returns the segment with a number, if it is listed.
func (p *playlist) at(number int64) (entry, bool) {
	if len(p.segments) == 0 || number < p.first() || number > p.last() {
		return entry{}, false
	}
	return p.segments[number-p.first()], true
}

// places returns where each name is first listed.
func (p *playlist) places() map[string]int {
	places := make(map[string]int, len(p.segments))
	for at, e := range slices.Backward(p.segments) {
		places[e.name()] = at
	}
	return places
}

// nameByQueries is for a list whose segments may differ in nothing else, as those of a script do.
func (p *playlist) nameByQueries() {
	if n := len(p.segments); n == 1 || n > 1 && p.segments[n-1].name() == p.segments[n-2].name() {
		for at := range p.segments {
			p.segments[at].byQuery = true
		}
	}
}

// usualLength returns the mean of its segments'. The target duration is only a bound, and may be ten times that.
func (p *playlist) usualLength() time.Duration {
	var sum time.Duration
	for _, e := range p.segments {
		sum += cmp.Or(e.duration, p.target)
	}
	return min(max(sum/time.Duration(len(p.segments)), time.Millisecond), p.target)
}

// parser has what the tags so far say of the next URI.
type parser struct {
	playlist
	next    entry
	variant *variant
	defines bool
}

// parse passes over tags that it does not know, and dates that it cannot read.
func parse(text []byte, base *url.URL) (*playlist, error) {
	if !IsPlaylist(text) {
		return nil, errNoPlaylist
	}
	p := parser{next: entry{resource: resource{base: base}}}
	for line := range strings.Lines(strings.TrimPrefix(string(text), byteOrderMark)) {
		switch line = strings.TrimSpace(line); {
		case strings.HasPrefix(line, "#"):
			tag, value, _ := strings.Cut(line, ":")
			if err := p.tag(tag, strings.TrimSpace(value)); err != nil {
				return nil, fmt.Errorf("its playlist has a malformed %s", tag)
			}
		case line != "" && len(p.variants) == mostVariants && p.variant != nil:
			return nil, fmt.Errorf("its master playlist has over %d renditions", mostVariants)
		case line != "":
			p.uri(line)
		}
	}
	p.target = min(max(p.target, leastTarget), mostTarget)
	if slices.ContainsFunc(p.segments, func(e entry) bool { return p.defines && strings.Contains(e.uri, "{$") }) {
		return nil, passing{errors.New("its playlist names segments by way of EXT-X-DEFINE, which is not read")}
	}
	p.nameByQueries()
	return &p.playlist, nil
}

func (p *parser) tag(tag, value string) (err error) {
	switch tag {
	case "#EXT-X-STREAM-INF":
		p.variant = new(variantOf(value))
	case "#EXT-X-TARGETDURATION":
		p.target = max(p.target, seconds(value))
	case "#EXT-X-MEDIA-SEQUENCE":
		var number uint64
		if number, err = strconv.ParseUint(value, 10, 62); len(p.segments) == 0 {
			p.next.number = int64(number)
		}
	case "#EXTINF":
		number, _, _ := strings.Cut(value, ",")
		p.next.duration, p.next.nominal = seconds(value), !strings.Contains(number, ".")
	case "#EXT-X-BYTERANGE":
		err = p.next.setRange(value)
	case "#EXT-X-KEY":
		err = p.setKey(value)
	case "#EXT-X-MAP":
		err = p.setMap(value)
	case "#EXT-X-PROGRAM-DATE-TIME":
		p.next.date = dateOf(value)
		p.fineDates = p.fineDates || p.next.date.Nanosecond() != 0
	case "#EXT-X-DISCONTINUITY":
		p.next.discontinuous = true
	case "#EXT-X-DEFINE":
		p.defines = true
	case "#EXT-X-GAP":
		p.next.gap = true
	case "#EXT-X-ENDLIST":
		p.ended = true
	}
	return err
}

func (p *parser) uri(uri string) {
	if v := p.variant; v != nil {
		v.uri = uri
		p.variants, p.variant = append(p.variants, *v), nil
		return
	}
	e := p.next
	if e.uri = uri; e.length == 0 {
		e.offset = 0
	}
	if !e.key.hasIV { // §5.2
		binary.BigEndian.PutUint64(e.key.iv[8:], uint64(e.number))
	}
	if n := len(p.segments); n > 0 && e.date.IsZero() {
		e.date = p.segments[n-1].dateAfter(e)
	}
	if len(p.segments) == dash.MostSegments {
		p.segments, p.trimmed = slices.Delete(p.segments, 0, dash.MostSegments/2), true
	}
	p.segments, p.target = append(p.segments, e), max(p.target, e.duration)
	p.next = entry{resource: resource{base: e.base, offset: e.offset + e.length, key: p.next.key}, number: e.number + 1, init: e.init}
}

// dateAfter returns that of the next segment, which has none of its own (§6.3.3). None carries over a discontinuity.
func (e entry) dateAfter(next entry) time.Time {
	if e.date.IsZero() || next.discontinuous {
		return time.Time{}
	}
	return e.date.Add(e.duration)
}

// setRange keeps the offset, if the value has none (§4.3.2.2).
func (r *resource) setRange(value string) error {
	var bytes primitives.ByteRange
	err := bytes.Unmarshal(value)
	if r.length = bytes.Length; bytes.Start != nil {
		r.offset = *bytes.Start
	}
	return err
}

func (p *parser) setKey(value string) error {
	var says primitives.Attributes
	if err := says.Unmarshal(value); err != nil || cmp.Or(says["KEYFORMAT"], "identity") != "identity" && p.next.key.method != "" {
		return err
	}
	k := key{method: says["METHOD"], uri: says["URI"], hasIV: says["IV"] != ""}
	digits := strings.TrimPrefix(strings.ToLower(says["IV"]), "0x")
	iv, err := hex.DecodeString(fmt.Sprintf("%032s", digits))
	if copy(k.iv[:], iv); k.method == "NONE" {
		k = key{}
	}
	p.next.key = k
	return err
}

func (p *parser) setMap(value string) error {
	var says primitives.Attributes
	err := says.Unmarshal(value)
	p.next.init = resource{base: p.next.base, uri: says["URI"], key: p.next.key}
	if err == nil && says["BYTERANGE"] != "" {
		err = p.next.init.setRange(says["BYTERANGE"])
	}
	return err
}

// seconds reads the duration before a title, or returns 0.
func seconds(value string) time.Duration {
	var d primitives.Duration
	number, _, _ := strings.Cut(value, ",")
	if d.Unmarshal(strings.TrimSpace(number)) != nil {
		return 0
	}
	return min(max(time.Duration(d), 0), mostTarget)
}

// dateOf takes ISO 8601's zones, with or without a colon. A date with no zone says nothing.
func dateOf(value string) time.Time {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07"} {
		if date, err := time.Parse(layout, value); err == nil {
			return date
		}
	}
	return time.Time{}
}
