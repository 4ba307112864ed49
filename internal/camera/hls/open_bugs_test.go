package hls

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestALeftoverIsNotReadThoughItsServerDatesNoFile(t *testing.T) {
	if testkit.KnownBug(t, `it gives \[.*10\d`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const late, earlier = 500 * time.Millisecond, 100
		p := &publisher{packager: newPackager(), layout: layouts[byClock]}
		p.fault = func(ctx context.Context, path string, nth int) (*http.Response, error) {
			if isList(path) {
				return p.answer(ctx, path, nth)
			}
			n := testkit.Must(strconv.Atoi(path[1:])) - 1
			if p.filmed(n + 1).Add(late).After(time.Now()) {
				n += earlier
			}
			return whole(string(video(n))), nil
		}
		p.follow(t, 20).want(t, 20)
	})
}

func TestAFinishedFlightWhoseSegmentsAreRemuxedInPlaceIsNotReadAgain(t *testing.T) {
	if testkit.KnownBug(t, `it gives \[0 1 2 0 1 2\]`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const made = 3
		p := newPackager()
		nullPacket := fmt.Sprintf("\x47\x1f\xff\x10%184s", "")
		p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
			if isList(path) {
				return whole(p.list(made) + "#EXT-X-ENDLIST\n"), nil
			}
			return nil, nil
		}
		p.bytes = func(n int) []byte {
			return append(video(n), strings.Repeat(nullPacket, min(1, p.made(0)-made))...)
		}
		if got := p.follow(t, 40).got; len(got) != made {
			t.Errorf("it gives %v", got)
		}
	})
}

func TestALeftoverIsNotReadThoughItIsTheFirstSegmentAndItsManifestHasNoUsefulDate(t *testing.T) {
	if testkit.KnownBug(t, `it gives \[.*10\d`) {
		return
	}
	for rule, tc := range map[string]struct {
		dated bool
		early time.Duration
	}{
		"the manifest has no date":                  {false, 0},
		"it was written before its start":           {true, 0},
		"its server dates every file early as well": {true, 24 * time.Hour},
	} {
		t.Run(rule, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const earlier = 100
				p := &publisher{packager: newPackager(), layout: layouts[byClock]}
				dated := func(at time.Time) http.Header {
					return http.Header{"Last-Modified": {at.Add(-tc.early).UTC().Format(http.TimeFormat)}}
				}
				p.fault = func(ctx context.Context, path string, nth int) (*http.Response, error) {
					if isList(path) {
						answer, err := p.answer(ctx, path, nth)
						if tc.dated {
							answer.Header = dated(p.filmed(0).Add(-time.Minute))
						}
						return answer, err
					}
					n := testkit.Must(strconv.Atoi(path[1:])) - 1
					written := p.filmed(max(n+1, 3)).Add(length / 4) // its packager is held up at first
					if written.After(time.Now()) {
						n, written = n+earlier, written.Add(-time.Hour)
					}
					answer := whole(string(video(n)))
					answer.Header = dated(written)
					return answer, nil
				}
				p.follow(t, 20).want(t, 20)
			})
		})
	}
}

func TestAPlaylistsDatesAreFineOnlyIfItStatesAFraction(t *testing.T) {
	for date, fine := range map[string]bool{"00.000Z": false, "00.150Z": true} {
		list := testkit.Must(parse([]byte("#EXTM3U\n#EXT-X-PROGRAM-DATE-TIME:2026-01-01T00:00:"+date+"\n#EXTINF:2.1,\na.ts\n#EXTINF:2.1,\nb.ts\n"), nil))
		if list.fineDates != fine {
			t.Errorf("%s: fine is %v", date, list.fineDates)
		}
	}
}

func TestARenditionThatOnlyLagsIsNotReadThoughItsTimestampsAreOffset(t *testing.T) {
	if testkit.KnownBug(t, `it gives \[0 1 2 3 4 5 6 7 8 9 \d`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const end, lag = 10, 6
		p := newPackager()
		p.window, p.offset = 20, length
		p.offerTwo(func(_ context.Context, rendition, file string) (*http.Response, error) {
			if !isList(file) {
				return nil, nil
			}
			made := min(p.made(0), end)
			if rendition == "lesser" {
				made = min(max(1, p.made(0)-lag), end)
			}
			list := strings.Replace(p.list(made), "SEQUENCE:1", fmt.Sprint("SEQUENCE:", len(rendition)), 1)
			if made == end {
				list += "#EXT-X-ENDLIST\n"
			}
			return whole(list), nil
		})
		p.follow(t, 40).want(t, end)
	})
}
