package tap

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

// ffmpeg asks for a playlist (RFC 8216) once in each segment's length, so a segment waits for up to that long, and
// nothing in it says so. The tap asks more often, to learn when each is listed. It changes nothing that ffmpeg gets.

const (
	// A list is asked for so often, unless that would take over so many bytes a second, with its headers.
	pollEvery, pollRate, pollHeaders = 100 * time.Millisecond, 10_000, 500
	mostLists, longestList           = 8, 1 << 20
	segmentTag                       = "#EXTINF"
)

// segment is a URL, and where in that it begins.
type segment struct {
	host, path string
	offset     int64
}

func segmentAt(u *url.URL, offset int64) segment { return segment{Address(*u), u.RequestURI(), offset} }

// listing is what is known of one playlist.
type listing struct {
	newest  segment
	since   time.Time // it has been that
	asked   time.Time // by ffmpeg, last
	watched bool
}

// listings are those of a source, by their URLs.
type listings struct {
	mu  sync.Mutex
	all map[segment]*listing
}

// ask takes a request of ffmpeg's. Unless that is for a list, it returns how long what it wants is known to have waited.
func (l *listings) ask(now time.Time, wanted segment) (waited time.Duration, isList bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if list := l.all[wanted]; list != nil {
		list.asked = now
		return 0, true
	}
	for _, list := range l.all {
		if list.newest == wanted {
			return now.Sub(list.since), false
		}
	}
	return 0, false
}

// watch takes a list that ffmpeg has been given, and reports whether to begin asking for it.
func (l *listings) watch(now time.Time, at segment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if list := l.all[at]; list != nil && list.watched || list == nil && len(l.all) == mostLists {
		return false
	}
	l.all[at] = &listing{asked: now, watched: true}
	return true
}

// saw takes a list's newest segment and their greatest length, and reports whether ffmpeg still reads it.
func (l *listings) saw(now time.Time, at, newest segment, length time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	list := l.all[at]
	if list.watched = now.Sub(list.asked) < 2*length+time.Second; !list.watched {
		newest = segment{}
	}
	if newest != list.newest {
		list.newest, list.since = newest, now
	}
	return list.watched
}

// giveUp leaves a list alone for good. A server may use its segments' names again.
func (l *listings) giveUp(at segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all[at].newest = segment{}
}

// newestSegment returns the last that a live playlist names, and the greatest length of any.
func newestSegment(list string, at *url.URL) (newest segment, length time.Duration, ok bool) {
	var name string
	var seconds, offset, next int64
	for line := range strings.Lines(list) {
		switch line = strings.TrimSpace(line); {
		case line == "#EXT-X-ENDLIST":
			return segment{}, 0, false
		case strings.HasPrefix(line, "#EXT-X-"): // at most one of these reads anything
			fmt.Sscanf(line, "#EXT-X-TARGETDURATION:%d", &seconds)
			fmt.Sscanf(line, "#EXT-X-BYTERANGE:%d@%d", new(int64), &next)
		case line != "" && line[0] != '#':
			name, offset = line, next
		}
	}
	u, err := at.Parse(name)
	if err != nil || name == "" {
		return segment{}, 0, false
	}
	return segmentAt(u, offset), time.Duration(seconds) * time.Second, true
}

// poll repeats ffmpeg's request for a list. A server that fails or refuses one is asked no more.
func (w *web) poll(life context.Context, r *http.Request) {
	at := segmentAt(r.URL, 0)
	transport := &http.Transport{Proxy: http.ProxyURL(operatorsProxy(r.URL.Host)), TLSClientConfig: w.trust(r.URL.Hostname())}
	defer transport.CloseIdleConnections()
	for wait := pollEvery; ; {
		select {
		case <-life.Done():
			return
		case <-time.After(wait):
		}
		list := fetchList(life, transport, r)
		newest, length, ok := newestSegment(list, r.URL)
		if !ok {
			w.lists.giveUp(at)
			return
		}
		if !w.lists.saw(time.Now(), at, newest, length) {
			return
		}
		wait = max(pollEvery, time.Duration(len(list)+pollHeaders)*time.Second/pollRate)
	}
}

// fetchList returns nothing unless it has the whole.
func fetchList(life context.Context, by *http.Transport, r *http.Request) string {
	life, hangUp := context.WithTimeout(life, dialPatience)
	defer hangUp()
	answer, err := by.RoundTrip(r.WithContext(life))
	if err != nil {
		return ""
	}
	defer answer.Body.Close()
	list, err := io.ReadAll(io.LimitReader(answer.Body, longestList))
	if err != nil || len(list) == longestList || answer.StatusCode/100 != 2 {
		return ""
	}
	return string(list)
}

// exchange follows the requests and answers on one of ffmpeg's connections, for those of playlists.
type exchange struct {
	*web
	life   context.Context
	server url.URL

	mu     sync.Mutex
	last   *http.Request // until its answer has shown what it is
	answer []byte
}

// asked takes a request's head, as a server expects it.
func (e *exchange) asked(head string) {
	var wanted segment
	r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(head)))
	if err == nil {
		r.URL.Scheme, r.URL.Host, r.RequestURI, r.Close = e.server.Scheme, e.server.Host, "", false
		wanted = segmentAt(r.URL, 0)
		fmt.Sscanf(r.Header.Get("Range"), "bytes=%d", &wanted.offset) // or it has none
	}
	if waited, isList := e.lists.ask(time.Now(), wanted); !isList {
		e.Note(func(h *Heard) { h.Listed = waited })
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.last, e.answer = r, nil
}

// Write takes what the server says.
func (e *exchange) Write(p []byte) (int, error) {
	const telling = 8 << 10 // bytes
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.last == nil || len(e.answer) == telling {
		return len(p), nil
	}
	if e.answer = append(e.answer, p[:min(len(p), telling-len(e.answer))]...); bytes.Contains(e.answer, []byte(segmentTag)) {
		if e.lists.watch(time.Now(), segmentAt(e.last.URL, 0)) {
			go e.poll(e.life, e.last)
		}
		e.last = nil
	}
	return len(p), nil
}
