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
	"sync/atomic"
	"time"
)

// ffmpeg asks for a playlist (RFC 8216) once in each segment's length, so a segment waits for up to that long, and nothing
// in it says so. Now and then the tap asks in between, to learn when one is listed. Timestamps carry that to the others.

const (
	// A list is asked for so many times in a segment's length, unless that is more often than shortestPoll, or over pollRate bytes a second.
	pollsPerSegment, shortestPoll, pollRate = 20, 100 * time.Millisecond, 10_000
	pollAgainAfter                          = 2 * time.Minute
	mostLists, longestList, mostHeld        = 8, 1 << 20, 32 << 20
	// A server that streams its segments lists the next so soon after one has ended.
	listedWithin = 300 * time.Millisecond
	segmentTag   = "#EXTINF"
)

// segment is a URL, and where in that it begins.
type segment struct {
	host, path string
	offset     int64
}

func segmentAt(u *url.URL, offset int64) segment { return segment{Address(*u), u.RequestURI(), offset} }

// listing is what is known of a source's playlist.
type listing struct {
	mu      sync.Mutex
	at      segment
	request *http.Request // ffmpeg's, for that
	polled  time.Time     // when that last began
	polling bool
	reread  bool // by ffmpeg, which at first reads every variant's list
	tried   int  // of those
	newest  segment
	since   time.Time // it has been that
}

func (l *listing) isAt(u *url.URL) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.at == segmentAt(u, 0)
}

// watch takes a list that ffmpeg has been given, and reports whether to begin asking for it.
func (l *listing) watch(now time.Time, r *http.Request) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := segmentAt(r.URL, 0)
	l.reread = l.reread || at == l.at
	if l.polling || now.Sub(l.polled) < pollAgainAfter && (l.reread || l.tried >= mostLists) {
		return false
	}
	l.reread, l.tried, l.newest = at == l.at, l.tried+1, segment{}
	l.at, l.request, l.polled, l.polling = at, r, now, true
	return true
}

// saw takes the list's newest segment and their greatest length, and reports whether to ask again.
func (l *listing) saw(now time.Time, newest segment, length time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.polling = (l.newest == segment{} || l.newest == newest) && now.Sub(l.polled) < length*3/2
	if newest != l.newest {
		l.newest, l.since = newest, now
	}
	return l.polling
}

// waited returns, once, how long a segment is known to have been listed, and how to ask for its list.
func (l *listing) waited(now time.Time, wanted segment) (waited time.Duration, list *http.Request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if wanted == l.newest && !l.since.IsZero() {
		waited, l.since = now.Sub(l.since), time.Time{} // a server may use the name again
	}
	return waited, l.request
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

// poll asks for a list until it has grown. A server that fails or refuses is asked no more.
func (w *web) poll(life context.Context, r *http.Request) {
	transport := w.transportTo(r.URL)
	defer transport.CloseIdleConnections()
	for wait := time.Duration(0); ; {
		select {
		case <-life.Done():
			return
		case <-time.After(wait):
		}
		list := fetchList(life, transport, r)
		newest, length, ok := newestSegment(list, r.URL)
		if !ok || !w.listing.saw(time.Now(), newest, length) {
			return
		}
		wait = max(shortestPoll, length/pollsPerSegment, time.Duration(len(list))*time.Second/pollRate)
	}
}

func (w *web) transportTo(u *url.URL) *http.Transport {
	return &http.Transport{Proxy: http.ProxyURL(operatorsProxy(u.Host)), TLSClientConfig: w.trust(u.Hostname())}
}

// fetchList returns nothing unless it has the whole.
func fetchList(life context.Context, by *http.Transport, r *http.Request) string {
	const patience = 2 * time.Second
	life, hangUp := context.WithTimeout(life, patience)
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

// exchange passes on the answers on one of ffmpeg's connections, and follows those of playlists.
type exchange struct {
	*web
	life   context.Context
	server url.URL
	from   io.Reader

	asked   atomic.Pointer[http.Request] // and not yet answered
	askedAt atomic.Pointer[time.Time]
	last    *http.Request // until its answer has shown whether it is a list
	start   []byte        // of that
	held    bytes.Buffer
}

// ask takes a request's head, as a server expects it.
func (e *exchange) ask(head string) {
	r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(head)))
	if err == nil {
		r.URL.Scheme, r.URL.Host, r.RequestURI, r.Close = e.server.Scheme, e.server.Host, "", false
		e.askedAt.Store(new(time.Now()))
		e.asked.Store(r)
	}
	if err != nil || !e.listing.isAt(r.URL) {
		e.Note(func(h *Heard) { h.Listed = 0 })
	}
}

func (e *exchange) Read(p []byte) (int, error) {
	const telling = 8 << 10 // bytes
	if e.held.Len() > 0 {
		return e.held.Read(p)
	}
	n, err := e.from.Read(p)
	if r := e.asked.Swap(nil); r != nil && err == nil {
		e.last, e.start = r, nil
		e.timeSegment(r, p[:n])
	}
	if e.last != nil {
		e.start = append(e.start, p[:min(n, telling)]...)
		isList := bytes.Contains(e.start, []byte(segmentTag))
		if isList && e.listing.watch(time.Now(), e.last) {
			e.Note(func(h *Heard) { h.Playlist = true })
			go e.poll(e.life, e.last)
		}
		if isList {
			e.last = nil
		} else if len(e.start) >= telling {
			_, header, _ := readHead(bytes.NewReader(e.start))
			if e.last = nil; isChunked(header) {
				e.chunksVideo.Store(true)
			}
		}
	}
	return n, err
}

// timeSegment takes the start of an answer. Some servers list a segment as it begins, and the next as it ends.
// So its wait counts only if it is whole while it is still the newest.
func (e *exchange) timeSegment(r *http.Request, start []byte) {
	wanted := segmentAt(r.URL, 0)
	fmt.Sscanf(r.Header.Get("Range"), "bytes=%d", &wanted.offset) // or it has none
	began := time.Now()
	waited, list := e.listing.waited(began, wanted)
	if waited < shortestPoll || !e.isWhole(start, began.Add(min(waited, time.Second))) {
		return
	}
	if e.chunksVideo.Load() || began.Sub(*e.askedAt.Load()) >= shortestPoll { // a cache may hold the answer until it is whole
		time.Sleep(listedWithin)
	}
	transport := e.transportTo(list.URL)
	defer transport.CloseIdleConnections()
	if newest, length, _ := newestSegment(fetchList(e.life, transport, list), list.URL); newest == wanted && waited < 2*length {
		e.Note(func(h *Heard) { h.Listed = waited + time.Since(began) })
	}
}

// isWhole reports whether an answer gives its length, or has ended by some time. What it reads meanwhile is held.
func (e *exchange) isWhole(start []byte, by time.Time) bool {
	body, header, good := readHead(io.MultiReader(bytes.NewReader(start), io.TeeReader(io.LimitReader(readerUntil{e.from, by}, mostHeld), &e.held)))
	if isChunked(header) {
		e.chunksVideo.Store(true)
		return good && unchunk(io.Discard, body) == nil
	}
	return good && header.Get("Content-Length") != ""
}

// readerUntil begins no read after a time.
type readerUntil struct {
	io.Reader
	end time.Time
}

func (r readerUntil) Read(p []byte) (int, error) {
	if time.Now().After(r.end) {
		return 0, context.DeadlineExceeded
	}
	return r.Reader.Read(p)
}
