package dash

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"
)

const (
	// MostSegments may be in a manifest: a day and a half of segments of one second. Of a live one's, only the newest count.
	MostSegments = 1 << 17
	// mostForetold is how far back segments are offered that are known only by the clock.
	mostForetold = 1 << 11
	// longestName is in bytes.
	longestName = 2048
)

// ErrTooMany says that a manifest has over MostSegments.
var ErrTooMany = fmt.Errorf("its manifest has over %d segments", MostSegments)

var errLongName = fmt.Errorf("its manifest has a name of over %d bytes", longestName)

// Link is a URL, or a range of its bytes. With no URI it is the base itself.
type Link struct {
	Base *url.URL
	URI  string
	Range
}

// Segment is one that a manifest offers.
type Segment struct {
	Link
	Place
	// Init is what a reader needs before it, if Init has a base.
	Init Link
	// Date is when the manifest says that its first picture was taken, or zero.
	Date time.Time
	// Nominal says that its length is only the usual one.
	Nominal bool
	// Sliver says that it is offered only because its period is stated to be a moment longer than the segments before it, as when sound outlasts the video.
	Sliver bool
	// Due is set if the manifest does not list it, but says when each will be there. It is by the server's clock.
	Due time.Time
}

// addressing is SegmentBase, SegmentList or SegmentTemplate (§5.3.9).
type addressing struct {
	Scale        int64  `xml:"timescale,attr"`
	Offset       int64  `xml:"presentationTimeOffset,attr"`
	Duration     int64  `xml:"duration,attr"`
	First        *int64 `xml:"startNumber,attr"`
	Last         *int64 `xml:"endNumber,attr"`
	Media        string `xml:"media,attr"`
	InitTemplate string `xml:"initialization,attr"`
	Init         *struct {
		URI   string `xml:"sourceURL,attr"`
		Range Range  `xml:"range,attr"`
	} `xml:"Initialization"`
	Timeline *struct {
		Runs []struct {
			Start    *int64 `xml:"t,attr"`
			Duration int64  `xml:"d,attr"`
			Repeats  int64  `xml:"r,attr"`
		} `xml:"S"`
	} `xml:"SegmentTimeline"`
	URLs []struct {
		URI   string `xml:"media,attr"`
		Range Range  `xml:"mediaRange,attr"`
	} `xml:"SegmentURL"`
}

// with returns it as an inner element amends it.
func (a addressing) with(inner addressing) addressing {
	a.Scale, a.Offset, a.Duration = cmp.Or(inner.Scale, a.Scale), cmp.Or(inner.Offset, a.Offset), cmp.Or(inner.Duration, a.Duration)
	a.First, a.Last, a.Timeline = cmp.Or(inner.First, a.First), cmp.Or(inner.Last, a.Last), cmp.Or(inner.Timeline, a.Timeline)
	a.Media, a.InitTemplate, a.Init = cmp.Or(inner.Media, a.Media), cmp.Or(inner.InitTemplate, a.InitTemplate), cmp.Or(inner.Init, a.Init)
	if len(inner.URLs) > 0 {
		a.URLs, a.Media = inner.URLs, ""
	}
	return a
}

func (a addressing) time(ticks int64) time.Duration {
	scale := max(a.Scale, 1)
	return time.Duration(ticks/scale)*time.Second + time.Duration(ticks%scale)*time.Second/time.Duration(scale)
}

// ticksAt returns the timestamp of a time since the period began.
func (a addressing) ticksAt(since time.Duration) int64 {
	scale := max(a.Scale, 1)
	return a.Offset + int64(since/time.Second)*scale + int64(since%time.Second)*scale/int64(time.Second)
}

// run is so many segments of one length in a row. Its times are in ticks.
type run struct {
	start, length, count int64
	foretold             bool // by the clock
}

// until returns how many of its segments begin before a timestamp.
func (r run) until(end int64) int64 { return max(0, (end-r.start+r.length-1)/r.length) }

// runs returns the times of a representation's segments, by now.
func (r Representation) runs(now time.Time) (all []run, err error) {
	a := r.addressing
	if a.Timeline == nil && a.Media == "" {
		return []run{{start: a.Offset, length: max(a.Duration, 1), count: int64(len(a.URLs))}}, nil
	}
	if a.Timeline == nil {
		only, err := r.toItsEnd(run{start: a.Offset, length: a.Duration}, now)
		return []run{only}, err
	}
	var start int64
	for n, s := range a.Timeline.Runs {
		next := run{start: *cmp.Or(s.Start, &start), length: s.Duration, count: s.Repeats + 1}
		switch later := a.Timeline.Runs[n+1:]; {
		case s.Duration <= 0:
			continue
		case s.Repeats >= 0:
		case len(later) > 0 && later[0].Start != nil:
			next.count = next.until(*later[0].Start)
		default:
			next, err = r.toItsEnd(next, now)
		}
		all, start = append(all, next), next.start+next.count*next.length
	}
	return all, err
}

// toItsEnd counts a run that goes on until its period ends, or for as long as its segments have been filmed (§5.3.9.5.3).
func (r Representation) toItsEnd(open run, now time.Time) (run, error) {
	a, p := r.addressing, r.period
	if known := p.length > 0 || !p.epoch.IsZero(); open.length <= 0 || !known {
		return run{}, errors.New("its manifest does not say how many segments there are")
	}
	open.count, open.foretold = open.until(a.ticksAt(p.length)), !p.epoch.IsZero()
	since := now.Sub(p.epoch) - p.start
	if over := p.length > 0 && since >= p.length; open.foretold && !over {
		open.count = max(0, (a.ticksAt(since)-open.start)/open.length)
	}
	return open, nil
}

// oldest returns the place in a run of the first segment that is still offered.
func (r Representation) oldest(of run, now time.Time) int64 {
	p := r.period
	switch {
	case of.foretold && p.kept > 0:
		// Each is kept from its end, and for its own length more (§5.3.9.5.3).
		keptFrom := r.addressing.ticksAt(now.Sub(p.epoch) - p.start - p.kept)
		return max(0, of.count-mostForetold, (keptFrom-of.start)/of.length-1)
	case of.foretold:
		return max(0, of.count-mostForetold)
	case p.live:
		return max(0, of.count-MostSegments/2)
	}
	return 0
}

// Segments returns those that a representation offers at a time by its server's clock.
func (r Representation) Segments(now time.Time) (all []Segment, err error) {
	a := r.addressing
	if max(len(a.Media), len(a.InitTemplate), len(r.id)) > longestName { // before any is multiplied by another
		return nil, errLongName
	}
	if a.Media == "" && len(a.URLs) == 0 {
		return r.wholeFile(), nil
	}
	runs, err := r.runs(now)
	if err != nil {
		return nil, err
	}
	name, init, first := r.namer(a.Media), r.init(), *cmp.Or(a.First, new(int64(1)))
	if len(name(first, 0)) > longestName || len(init.URI) > longestName {
		return nil, errLongName
	}
	var before int64 // segments, in earlier runs
	for _, of := range runs {
		for n := r.oldest(of, now); n < of.count && r.has(before+n, first); n++ {
			if len(all) == MostSegments {
				return nil, ErrTooMany
			}
			ticks := of.start + n*of.length
			s := r.segmentAt(ticks, of)
			s.Init, s.number = init, first+before+n
			if a.Media != "" {
				s.URI = name(s.number, ticks)
			} else {
				s.URI, s.Range = a.URLs[before+n].URI, a.URLs[before+n].Range
			}
			all = append(all, s)
		}
		before += of.count
	}
	return all, nil
}

// has reports whether there is a segment at a place, which is counted from 0 at some number.
func (r Representation) has(place, first int64) bool {
	a := r.addressing
	named := a.Media != "" || place >= 0 && place < int64(len(a.URLs))
	return named && (a.Last == nil || first+place <= *a.Last)
}

// segmentAt returns one with its times.
func (r Representation) segmentAt(ticks int64, of run) Segment {
	a, p := r.addressing, r.period
	s := Segment{Link: Link{Base: r.base}, Nominal: a.Timeline == nil}
	s.Place = Place{Period: p.id, start: p.start + a.time(ticks-a.Offset), Duration: a.time(of.length)}
	s.numbered = strings.Contains(a.Media, "$Number") || a.Media == "" && a.Timeline == nil
	if of.foretold {
		s.Due = p.epoch.Add(s.start + s.Duration)
	}
	const moment = 100 * time.Millisecond
	s.Sliver = a.Timeline == nil && a.Media != "" && p.length > 0 && p.start+p.length-s.start < moment
	s.Date = r.dateOf(ticks)
	return s
}

// dateOf returns the time of day of a timestamp, or zero.
func (r Representation) dateOf(ticks int64) time.Time {
	a, p := r.addressing, r.period
	if ref := r.reference; ref != nil && !time.Time(ref.Wall).IsZero() {
		return time.Time(ref.Wall).Add(a.time(ticks - ref.Ticks))
	}
	if p.epoch.IsZero() {
		return time.Time{}
	}
	return p.epoch.Add(p.start + a.time(ticks-a.Offset))
}

func (r Representation) init() Link {
	switch a := r.addressing; {
	case a.InitTemplate != "":
		return Link{Base: r.base, URI: r.namer(a.InitTemplate)(0, 0)}
	case a.Init != nil:
		return Link{r.base, a.Init.URI, a.Init.Range}
	}
	return Link{}
}

// wholeFile returns the one segment of a representation that has only a URL. Its index is not needed to read it from the start.
func (r Representation) wholeFile() []Segment {
	if a := r.addressing; a.Duration > 0 && r.period.live || a.Timeline != nil { // it is a list that has no segment yet
		return nil
	}
	place := Place{Period: r.period.id, numbered: true, start: r.period.start, Duration: r.period.length}
	s := Segment{Link: Link{Base: r.base}, Place: place, Nominal: true}
	if init := r.init(); init.URI != "" {
		s.Init = init
	}
	return []Segment{s}
}
