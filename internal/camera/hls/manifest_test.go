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

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// layout is one of the ways in which a manifest names its segments. They are counted from 0 in each run of their packager.
type layout struct {
	name    func(n int) string
	periods func(first, end int) string
}

func periodWith(attributes, addressing string) string {
	return `<Period ` + attributes + `><AdaptationSet mimeType="video/mp2t"><Representation id="s">` + addressing + `</Representation></AdaptationSet></Period>`
}

func timeline(attributes string, first, end int) string {
	return fmt.Sprintf(`<SegmentTemplate timescale="10" %s><SegmentTimeline><S t="%d" d="20" r="%d"/></SegmentTimeline></SegmentTemplate>`, attributes, 20*first, end-first-1)
}

func byNumber(n int) string { return fmt.Sprint("s", n+1) }

const byClock, perPeriod = "by the clock", 4

var layouts = map[string]layout{
	"by number": {byNumber, func(first, end int) string {
		return periodWith("", timeline(fmt.Sprintf(`media="s$Number$" startNumber="%d"`, first+1), first, end))
	}},
	"by time": {func(n int) string { return fmt.Sprint("s", 20*n) }, func(first, end int) string {
		return periodWith("", timeline(`media="s$Time$"`, first, end))
	}},
	"as a list": {byNumber, func(first, end int) (names string) {
		for n := first; n < end; n++ {
			names += `<SegmentURL media="` + byNumber(n) + `"/>`
		}
		return periodWith(fmt.Sprintf(`id="0" start="PT%dS"`, 2*first), fmt.Sprintf(`<SegmentList duration="2" startNumber="%d">%s</SegmentList>`, first+1, names))
	}},
	"in periods": {func(n int) string { return fmt.Sprintf("%d-%d", n/perPeriod, n%perPeriod+1) }, func(first, end int) (all string) {
		for p := first / perPeriod; p*perPeriod < end; p++ {
			from, to := max(0, first-p*perPeriod), min(perPeriod, end-p*perPeriod)
			all += periodWith(fmt.Sprintf(`id="%d" start="PT%dS"`, p, 2*p*perPeriod), timeline(fmt.Sprintf(`media="%d-$Number$" startNumber="%d"`, p, from+1), from, to))
		}
		return all
	}},
	byClock: {byNumber, func(int, int) string { return periodWith("", `<SegmentTemplate duration="2" media="s$Number$"/>`) }},
}

// publisher is a packager of DASH, which follow finds at its playlist's URL.
type publisher struct {
	*packager
	layout
	// skew is how far its clock is ahead. fails, if set, may refuse a request.
	skew  time.Duration
	fails func(path string, nth int) error
	// stale, if set, says how old the manifest is that a request brings.
	stale func() time.Duration
}

func eachLayout(t *testing.T, test func(t *testing.T, p *publisher, name string)) {
	for name, l := range layouts {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := &publisher{packager: newPackager(), layout: l}
				p.packager.name = func(n int) string { return l.name(n - p.runOf(n)) }
				p.fault = p.answer
				test(t, p, name)
			})
		})
	}
}

// runOf returns the first segment of the run that the nth is in.
func (p *publisher) runOf(n int) (first int) {
	for _, at := range p.restarts {
		if n >= at {
			first = at
		}
	}
	return first
}

// filmed returns when the nth segment began, by its own clock.
func (p *publisher) filmed(n int) time.Time { return p.began.Add(time.Duration(n-3)*length + p.skew) }

func (p *publisher) answer(_ context.Context, path string, nth int) (*http.Response, error) {
	if p.fails != nil && p.fails(path, nth) != nil {
		return nil, p.fails(path, nth)
	}
	if !isList(path) {
		return nil, nil
	}
	var ago time.Duration
	if p.stale != nil {
		ago = p.stale()
	}
	made := p.made(ago)
	run := p.runOf(made - 1)
	answer := whole(fmt.Sprintf(`<?xml version="1.0"?><MPD type="dynamic" availabilityStartTime=%q timeShiftBufferDepth="PT%dS">%s</MPD>`,
		p.filmed(run).Format(time.RFC3339), 2*p.window-2, p.periods(max(0, made-run-p.window), made-run)))
	answer.Header = http.Header{"Date": {time.Now().Add(p.skew).UTC().Format(http.TimeFormat)}}
	return answer, nil
}

func isList(path string) bool { return strings.HasSuffix(path, ".m3u8") }

func (p *publisher) between(from, to time.Duration) bool {
	return time.Since(p.began) > from && time.Since(p.began) < to
}

func TestAManifestGivesEachSegmentOnceAndSoonWithItsStatedTime(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour, -time.Hour} {
		eachLayout(t, func(t *testing.T, p *publisher, name string) {
			p.skew = skew
			f := p.follow(t, 40)
			f.want(t, 40)
			for n, s := range f.segments {
				late := f.at[n].Sub(p.filmed(n + 1).Add(-skew))
				if !s.Date.Equal(p.filmed(n)) || n > 3 && late > 200*time.Millisecond {
					t.Errorf("segment %d is dated %v, and is %v late", n, s.Date, late)
				}
				if begins := name == "in periods" && n > 0 && n%perPeriod == 0; s.Discontinuous != begins {
					t.Errorf("segment %d is discontinuous: %v", n, s.Discontinuous)
				}
			}
		})
	}
}

func TestASegmentOfAManifestThatFailsIsAskedForAgainOrToldAsLost(t *testing.T) {
	for times, lost := range map[int][]int{3: nil, 1000: {9}} {
		eachLayout(t, func(t *testing.T, p *publisher, _ string) {
			p.fails = func(path string, nth int) error {
				if path == p.packager.name(9) && nth <= times {
					return tap.Status(http.StatusServiceUnavailable)
				}
				return nil
			}
			p.follow(t, 30).want(t, 30, lost...)
		})
	}
}

func TestAManifestsOutageLosesOnlyWhatHasLeftIt(t *testing.T) {
	for end, lost := range map[time.Duration][]int{13 * time.Second: nil, 20*time.Second + time.Millisecond: {5, 6}} {
		eachLayout(t, func(t *testing.T, p *publisher, _ string) {
			p.fails = func(string, int) error {
				if p.between(5*time.Second, end) {
					return tap.Status(http.StatusBadGateway)
				}
				return nil
			}
			p.follow(t, 30).want(t, 30, lost...)
		})
	}
}

func TestAManifestsRestartLosesNothingThoughACacheHasTheOldOne(t *testing.T) {
	for _, restart := range []int{4, 7, 20} {
		for _, cached := range []bool{false, true} {
			t.Run(fmt.Sprint("at ", restart, ", cached: ", cached), func(t *testing.T) {
				eachLayout(t, func(t *testing.T, p *publisher, _ string) {
					p.restarts = []int{restart}
					since := time.Duration(restart) * length
					p.stale = func() time.Duration {
						if cached && p.between(since, since+length) {
							return 4 * length
						}
						return 0
					}
					f := p.follow(t, restart+12)
					if f.want(t, restart+12); !f.segments[restart].Discontinuous {
						t.Error("the new run follows on from the old")
					}
				})
			})
		}
	}
}

func TestAFileOfAnEarlierRunIsNotTakenForASegmentThatIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const restart, late = 8, 500 * time.Millisecond
		p := &publisher{packager: newPackager(), layout: layouts[byClock]}
		p.restarts = []int{restart}
		p.fault = func(ctx context.Context, path string, nth int) (*http.Response, error) {
			if isList(path) {
				return p.answer(ctx, path, nth)
			}
			number, _ := strconv.Atoi(path[1:])
			for _, n := range []int{restart + number - 1, number - 1} {
				if written := p.filmed(n + 1).Add(late); !written.After(time.Now()) && byNumber(n-p.runOf(n)) == path {
					answer := whole(string(video(n)))
					answer.Header = http.Header{"Last-Modified": {written.Add(-length).UTC().Format(http.TimeFormat)}}
					return answer, nil
				}
			}
			return nil, tap.Status(http.StatusNotFound)
		}
		p.follow(t, 20).want(t, 20)
	})
}

func TestWhatTheClockOfferedIsNoLossIfTheManifestThenEndsBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const made = 8
		p := &publisher{packager: newPackager(), layout: layouts[byClock]}
		p.fault = func(ctx context.Context, path string, nth int) (*http.Response, error) {
			number, err := strconv.Atoi(path[1:])
			switch {
			case err == nil && number <= made:
				return whole(string(video(number - 1))), nil
			case err == nil:
				return nil, tap.Status(http.StatusNotFound)
			case p.made(0) > made+2:
				return whole(`<MPD mediaPresentationDuration="PT16S">` + p.periods(0, made) + `</MPD>`), nil
			}
			return p.answer(ctx, path, nth)
		}
		p.follow(t, 60).want(t, made)
	})
}

func TestASegmentThatIsRetriedAtAStopIsOwedUnlessOnlyTheClockHasJustOfferedIt(t *testing.T) {
	const made = 12
	for _, missing := range []int{made - 2, made - 1, made} {
		eachLayout(t, func(t *testing.T, p *publisher, name string) {
			p.fails = func(path string, _ int) error {
				if path == p.packager.name(missing) {
					return tap.Status(http.StatusNotFound)
				}
				return nil
			}
			owed := missing < made-1 || missing == made-1 && name != byClock
			if f := p.follow(t, made); (f.retrying != nil) != owed || f.lost != nil {
				t.Errorf("without segment %d, it retries after %v, and has lost %v", missing, f.retrying, f.lost)
			}
		})
	}
}
