package hls

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

const length = 2 * time.Second // of a segment

// video returns MPEG-TS that stands for the nth segment of a flight.
func video(n int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "\x47%187d", n), 10)
}

// packager is a server in virtual time. It lists a segment at the end of each length, and began with three.
type packager struct {
	began  time.Time
	window int
	// name and number are those of the nth segment. A restart is at the first of a run.
	name     func(n int) string
	number   func(n int) int
	restarts []int
	byQuery  bool // its segments have one path
	bytes    func(n int) []byte
	offset   time.Duration // of other renditions' timestamps from those of the one that is read
	// fault, if set, may answer a request in its place, or return nil and nil.
	fault func(ctx context.Context, path string, nth int) (*http.Response, error)
	asked map[string]int
}

func newPackager() *packager {
	return &packager{began: time.Now(), window: 6, bytes: video, asked: map[string]int{},
		name: func(n int) string { return fmt.Sprintf("s%d.ts", n) }, number: func(n int) int { return 1000 + n }}
}

// made returns how many segments it had some time ago.
func (p *packager) made(ago time.Duration) int { return 3 + int((time.Since(p.began)-ago)/length) }

func (p *packager) list(made int) string {
	first := max(0, made-p.window)
	for _, at := range p.restarts {
		if made > at {
			first = max(first, at)
		}
	}
	list := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n", p.number(first))
	for n := first; n < made; n++ {
		list += "#EXTINF:2.0,\n" + p.name(n) + "\n"
	}
	return list
}

func answerOf(body io.Reader, size int) *http.Response {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body), ContentLength: int64(size)}
}

func whole(body string) *http.Response { return answerOf(strings.NewReader(body), len(body)) }

func (p *packager) get(ctx context.Context, u *url.URL, _ string) (answer *http.Response, err error) {
	path := u.Path[1:]
	if p.asked[path]++; p.fault != nil {
		answer, err = p.fault(ctx, path, p.asked[path])
	}
	if answer == nil && err == nil && strings.HasSuffix(path, ".m3u8") {
		answer = whole(p.list(p.made(0)))
	}
	for n := p.made(0) - 1; answer == nil && err == nil; n-- {
		if n < 0 {
			err = tap.Status(http.StatusNotFound)
		} else if name, _, _ := strings.Cut(p.name(n), "?"); name == path && (!p.byQuery || p.name(n) == u.RequestURI()[1:]) {
			answer = whole(string(p.bytes(n)))
		}
	}
	if err == nil {
		answer.Request = &http.Request{URL: u}
	}
	return answer, err
}

// flight is what a follower has given.
type flight struct {
	got      []int // each whole segment's number
	segments []*Segment
	at       []time.Time
	lost     []error
	retrying error // at its end
}

// follow reads until so many segments have been made, and a little longer.
func (p *packager) follow(t *testing.T, made int) (f flight) {
	ctx, stop := context.WithDeadline(t.Context(), p.began.Add(time.Duration(made-3)*length+length*9/10))
	defer stop()
	c := Config{Get: p.get, URL: testkit.Must(url.Parse("http://camera.example/live.m3u8")), Lost: func(why error) { f.lost = append(f.lost, why) }, Failed: func(error) {}}
	c.After = func(_ *Segment, body io.Reader) (time.Duration, bool) {
		var n int
		data, _ := io.ReadAll(body)
		if _, err := fmt.Sscanf(string(data[1:min(len(data), tsPacket)]), "%d", &n); err != nil || len(f.got) == 0 {
			return 0, false
		}
		return time.Duration(n-f.got[len(f.got)-1]-1)*length + time.Millisecond + p.offset, true
	}
	text := testkit.Must(io.ReadAll(testkit.Must(p.get(ctx, c.URL, "")).Body))
	follower := testkit.Must(Follow(ctx, c, text, c.URL))
	for {
		s, err := follower.Next(ctx)
		if err != nil {
			if ctx.Err() == nil {
				t.Error(err)
			}
			f.retrying = follower.Retrying()
			return f
		}
		data, err := io.ReadAll(s)
		var n int
		if fmt.Sscanf(string(data[1:tsPacket]), "%d", &n); err != nil {
			continue
		} else if !bytes.Equal(data, video(n)) {
			t.Errorf("segment %d has other bytes: %d of them", n, len(data))
		}
		f.got, f.segments, f.at = append(f.got, n), append(f.segments, s), append(f.at, time.Now())
	}
}

// want fails unless it has the segments up to some number, each once and in order, but for some whose loss was told.
func (f flight) want(t *testing.T, made int, lost ...int) {
	t.Helper()
	var want []int
	for n := range made {
		if !slices.Contains(lost, n) {
			want = append(want, n)
		}
	}
	if !slices.Equal(f.got, want) || (len(f.lost) > 0) != (len(lost) > 0) {
		t.Fatalf("it gives %v, and tells of these losses: %v", f.got, f.lost)
	}
	for i, s := range f.segments {
		if s.AfterLoss != slices.Contains(lost, f.got[i]-1) {
			t.Errorf("segment %d follows a loss: %v", f.got[i], s.AfterLoss)
		}
	}
}
