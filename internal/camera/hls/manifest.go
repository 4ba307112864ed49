package hls

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/steadycast/steadycast/internal/camera/dash"
)

// DASH's manifest is followed as if it were a master playlist, and also the playlist of each of its renditions.

// firstNumber is that of a manifest's first segment. It leaves room for the numbers to go back.
const firstNumber = 1 << 40

// passing is an error that may be gone at the next try, as when a file was read while it was written.
type passing struct{ error }

func (passing) Is(target error) bool { return target == io.ErrUnexpectedEOF }

// masterOf returns a manifest's renditions. Each stands for a rank, and for the representation that has it in each period.
func masterOf(text []byte, at *url.URL) (*playlist, error) {
	m, err := dash.Parse(text, at)
	if err != nil {
		return nil, passing{err}
	}
	master := new(playlist)
	for _, period := range m.Periods {
		for len(master.variants) < len(period) {
			master.variants = append(master.variants, variant{uri: m.Location})
		}
	}
	if len(master.variants) == 0 {
		return nil, passing{errors.New("its manifest has no video")}
	}
	return master, nil
}

// playlistOf returns the segments of a manifest's rendition, which are yet to be numbered.
func playlistOf(text []byte, head *http.Response, rank int) (*playlist, error) {
	m, err := dash.Parse(text, head.Request.URL)
	if err != nil {
		return nil, passing{err}
	}
	now := time.Now()
	theirs := serversTime(head.Header, now)
	list := &playlist{ended: !m.Live, epoch: m.Epoch, modified: modifiedAt(head.Header), target: leastTarget}
	for _, period := range m.Periods {
		segments, err := ofRank(period, rank).Segments(theirs)
		if err == nil && len(list.segments)+len(segments) > dash.MostSegments {
			err = dash.ErrTooMany
		}
		if err != nil {
			return nil, err
		}
		for _, s := range segments {
			e := entry{resource: resourceOf(s.Link), init: resourceOf(s.Init), place: s.Place, duration: s.Duration, date: s.Date, nominal: s.Nominal, sliver: s.Sliver}
			if n := len(list.segments); n > 0 && e.place.Overlaps(list.segments[n-1].place) && e.same(list.segments[n-1].resource) {
				continue // a period may end within it, and the next one then has it too
			}
			if !s.Due.IsZero() {
				e.due = now.Add(s.Due.Sub(theirs))
			}
			list.segments, list.target = append(list.segments, e), max(list.target, min(s.Duration, mostTarget))
		}
	}
	return list, nil
}

func ofRank(period []dash.Representation, rank int) dash.Representation {
	all := make([]Rendition, len(period))
	for place, r := range period {
		all[place] = Rendition{Codecs: r.Codecs, Pixels: r.Pixels, Bandwidth: r.Bandwidth}
	}
	return period[Ranked(all)[min(rank, len(all)-1)]]
}

func resourceOf(l dash.Link) resource {
	if l.URI == "" && l.Base != nil {
		l.URI = l.Base.String()
	}
	return resource{base: l.Base, uri: l.URI, offset: l.Offset, length: l.Length}
}

// serversTime returns our own, which is finer, unless an answer's Date rules that out.
func serversTime(h http.Header, now time.Time) time.Time {
	const agrees = 2 * time.Second
	date, err := http.ParseTime(h.Get("Date"))
	age, _ := strconv.ParseUint(h.Get("Age"), 10, 31)
	if date = date.Add(time.Duration(age) * time.Second); err != nil || now.Sub(date).Abs() <= agrees {
		return now
	}
	return date
}

// number gives a manifest's segments the numbers that they had in the lists before, or that follow on from those.
func (p *position) number(list *playlist) {
	first := p.firstNumberOf(list)
	for n := range list.segments {
		list.segments[n].number = first + int64(n)
	}
}

func (p *position) firstNumberOf(list *playlist) int64 {
	if p.list == nil || len(list.segments) == 0 {
		return firstNumber
	}
	end := int64(len(list.segments) - 1)
	for _, known := range []*playlist{p.list, p.behind, p.former} {
		if known == nil {
			continue
		}
		if at, listed := list.find(known.newest()); listed {
			return known.last() - at
		}
		if at, listed := known.find(list.newest()); listed {
			return known.first() + at - end
		}
	}
	if after := list.segments[0].place.After(p.list.newest()); after > 0 {
		return p.list.last() + after
	}
	return p.list.first() - max(1, p.list.segments[0].place.After(list.newest())) - end
}

func (p *playlist) newest() dash.Place { return p.segments[len(p.segments)-1].place }

func (p *playlist) find(place dash.Place) (at int64, listed bool) {
	at = int64(slices.IndexFunc(p.segments, func(e entry) bool { return place.Same(e.place) }))
	return at, at >= 0
}

// beganAgain reports whether a manifest says that its presentation began later than a segment which has been read.
func (p *position) beganAgain(list *playlist) bool {
	if list.epoch.Equal(p.list.epoch) {
		return false
	}
	for _, was := range slices.Backward(p.had) {
		if !was.date.IsZero() {
			return list.epoch.After(was.date)
		}
	}
	return false
}

// unforetell gives up segments that only the clock had offered, and that a manifest has since shown never to have been made.
func (p *position) unforetell(unmade func(wanted) bool) {
	p.wanted = slices.DeleteFunc(p.wanted, func(w wanted) bool { return !w.due.IsZero() && unmade(w) })
}

var errLeftOver = fmt.Errorf("a segment's file is from before its presentation began: %w", io.EOF)

// modifiedAt returns when an answer says that its file was, or zero.
func modifiedAt(h http.Header) time.Time {
	modified, _ := http.ParseTime(h.Get("Last-Modified"))
	return modified
}

// isLeftOver reports whether the answer for a segment that is due by the clock is an older file of that name, which its packager has yet to write over.
// A server may date all its files early. So the manifest's own date must be right, or the segment before must be younger.
func (p *position) isLeftOver(e entry, h http.Header) bool {
	modified, began := modifiedAt(h), p.list.epoch.Truncate(time.Second)
	foretold := e.number >= 0 && !e.due.IsZero()
	datesTell := !p.list.modified.Before(began) || modified.Before(p.modified.Add(-time.Second))
	return foretold && !modified.IsZero() && modified.Before(began) && datesTell
}
