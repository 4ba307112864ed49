package hls

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func TestASecondFlightIsReadThoughItNeverReachesTheSegmentsThatWereRead(t *testing.T) {
	const joined, second, made = 30, 34, 44
	for _, seenOnlyEnded := range []bool{false, true} {
		inVirtualTime(t, fmt.Sprint(seenOnlyEnded), func(t *testing.T, p *packager) {
			p.began, p.window, p.restarts = p.began.Add(-(joined-3)*length), 1000, []int{second}
			p.number = func(n int) int { return n % second }
			p.name = func(n int) string { return fmt.Sprintf("s%d.ts", n%second) }
			p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
				switch now := p.made(0); {
				case !isList(path) || !seenOnlyEnded || now <= second:
					return nil, nil
				case now < made:
					return nil, unavailable
				}
				return whole(p.list(made) + "#EXT-X-ENDLIST\n"), nil
			}
			f := p.follow(t, made)
			if len(f.got) != made-joined+fromEnd || f.got[len(f.got)-1] != made-1 || f.lost != nil {
				t.Errorf("it gives %v, and loses %v", f.got, f.lost)
			}
		})
	}
}

func TestAnOldCopyFromBeforeAJoinIsNoSecondFlight(t *testing.T) {
	const joined, made = 30, 40
	inVirtualTime(t, "", func(t *testing.T, p *packager) {
		p.began, p.window = p.began.Add(-(joined-3)*length), 1000
		p.fault = func(_ context.Context, path string, nth int) (*http.Response, error) {
			if isList(path) && nth%3 == 0 {
				return whole(p.list(p.made(20 * length))), nil
			}
			return nil, nil
		}
		if f := p.follow(t, made); len(f.got) != made-joined+fromEnd {
			t.Errorf("it gives %v", f.got)
		}
	})
}

func TestARenditionThatHasEndedGivesWayToOneThatGoesOn(t *testing.T) {
	for _, lesserEnds := range []int{10, 12, 30} {
		inVirtualTime(t, fmt.Sprint(lesserEnds), func(t *testing.T, p *packager) {
			p.offerTwo(func(_ context.Context, rendition, file string) (*http.Response, error) {
				if end := map[string]int{"best": 10, "lesser": lesserEnds}[rendition]; isList(file) && p.made(0) >= end {
					return whole(p.list(end) + "#EXT-X-ENDLIST\n"), nil
				}
				return nil, nil
			})
			p.follow(t, 40).want(t, lesserEnds)
		})
	}
}

func TestEachRenditionIsDecryptedWithItsOwnKeyOfOneName(t *testing.T) {
	inVirtualTime(t, "", func(t *testing.T, p *packager) {
		p.window = 10
		p.offerTwo(func(_ context.Context, rendition, file string) (*http.Response, error) {
			secret, made := fmt.Sprintf("%16s", rendition), p.made(0)
			if rendition == "best" {
				made = min(made, 10)
			}
			if isList(file) {
				return whole(strings.Replace(p.list(made), "#EXTINF", "#EXT-X-KEY:METHOD=AES-128,URI=\"key\",IV=0x0\n#EXTINF", 1)), nil
			} else if file == "key" {
				return whole(secret), nil
			}
			plain := video(testkit.Must(strconv.Atoi(strings.Trim(file, "s.t"))))
			padding := aes.BlockSize - len(plain)%aes.BlockSize
			sealed := append(plain, bytes.Repeat([]byte{byte(padding)}, padding)...)
			cipher.NewCBCEncrypter(testkit.Must(aes.NewCipher([]byte(secret))), make([]byte, aes.BlockSize)).CryptBlocks(sealed, sealed)
			return whole(string(sealed)), nil
		})
		p.follow(t, 30).want(t, 30)
	})
}

func TestAFileOfAFlightFromBeforeTheJoinIsNotTakenForASegmentThatIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const late, earlier = 500 * time.Millisecond, 100
		p := &publisher{packager: newPackager(), layout: layouts[byClock]}
		p.fault = func(ctx context.Context, path string, nth int) (*http.Response, error) {
			if isList(path) {
				return p.answer(ctx, path, nth)
			}
			n := testkit.Must(strconv.Atoi(path[1:])) - 1
			written := p.filmed(n + 1).Add(late)
			if written.After(time.Now()) {
				n, written = n+earlier, written.Add(-time.Hour)
			}
			answer := whole(string(video(n)))
			answer.Header = http.Header{"Last-Modified": {written.UTC().Format(http.TimeFormat)}}
			return answer, nil
		}
		p.follow(t, 20).want(t, 20)
	})
}

func TestSegmentsThatLeftTheListAreLostThoughItsTargetDurationIsLong(t *testing.T) {
	inVirtualTime(t, "", func(t *testing.T, p *packager) {
		p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
			if made := p.made(0); made > 10 && made < 30 {
				return nil, unavailable
			} else if isList(path) {
				return whole(strings.Replace(p.list(made), "DURATION:2", "DURATION:20", 1)), nil
			}
			return nil, nil
		}
		if f := p.follow(t, 50); len(f.got) == 50 || len(f.lost) != 1 {
			t.Errorf("it gives %v, and tells of these losses: %v", f.got, f.lost)
		}
	})
}

func TestSegmentsMayDifferOnlyInTheirQueryWhileTheSequenceStandsStill(t *testing.T) {
	for _, window := range []int{1, 6} {
		inVirtualTime(t, fmt.Sprint(window), func(t *testing.T, p *packager) {
			p.window, p.number = window, func(int) int { return 0 }
			p.name = func(n int) string { return fmt.Sprint("get?n=", n) }
			p.byQuery = true
			f := p.follow(t, 20)
			if first := max(0, 3-window); len(f.got) != 20-first || f.got[0] != first || f.lost != nil {
				t.Errorf("it gives %v, and loses %v", f.got, f.lost)
			}
		})
	}
}

func TestSegmentsThatNoListShowedBeforeARestartAreToldAsLost(t *testing.T) {
	const fails, back = 20, 27
	for rule, tc := range map[string]struct {
		stops, restarts int
		lost            bool
	}{
		"its packager went on for a while": {24, 24, true},
		"it stopped with its server":       {fails, 24, false},
	} {
		inVirtualTime(t, rule, func(t *testing.T, p *packager) {
			p.restarts, p.number = []int{tc.restarts}, func(n int) int { return n % tc.restarts }
			p.name = func(n int) string { return fmt.Sprintf("s%03d.m4s", n%tc.restarts) }
			p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
				if made := p.made(0); made > fails && made < back {
					return nil, unavailable
				} else if path == p.name(tc.stops) && tc.stops < tc.restarts {
					return nil, tap.Status(http.StatusNotFound)
				}
				return nil, nil
			}
			if f := p.follow(t, 35); len(f.got) != 35-(tc.restarts-fails) || (f.lost != nil) != tc.lost {
				t.Errorf("it gives %v, and tells of these losses: %v", f.got, f.lost)
			}
		})
	}
}

func TestAFinishedManifestGivesEachOfItsSegmentsOnceAndOwesNoOther(t *testing.T) {
	const template = `<SegmentTemplate timescale="10" duration="20" media="s$Number$.ts" startNumber="%d" presentationTimeOffset="%d"/>`
	for rule, periods := range map[string]string{
		"it is stated to be a moment longer": periodWith(`duration="PT6.036S"`, fmt.Sprintf(template, 0, 0)),
		"two periods share a segment": periodWith(`id="a" duration="PT3S"`, timeline(`media="s$Number$.ts" startNumber="0"`, 0, 2)) +
			periodWith(`id="b" start="PT3S" duration="PT3S"`, timeline(`media="s$Number$.ts" startNumber="1" presentationTimeOffset="30"`, 1, 3)),
	} {
		inVirtualTime(t, rule, func(t *testing.T, p *packager) {
			p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
				if isList(path) {
					return whole("<MPD>" + periods + "</MPD>"), nil
				} else if path == "s3.ts" {
					return nil, tap.Status(http.StatusNotFound)
				}
				return nil, nil
			}
			p.follow(t, 40).want(t, 3)
		})
	}
}

func TestAPlaylistWithVariablesIsRefusedByName(t *testing.T) {
	_, err := parse([]byte("#EXTM3U\n#EXT-X-DEFINE:NAME=\"a\",VALUE=\"b\"\n#EXTINF:1,\n{$a}.ts\n"), nil)
	if !tap.Passing(err) || !strings.Contains(err.Error(), "EXT-X-DEFINE") {
		t.Errorf("got %v", err)
	}
}

func TestACopyThatLagsJustAfterAJoinIsNoSecondFlight(t *testing.T) {
	const joined, made = 30, 45
	for _, dated := range []bool{false, true} {
		inVirtualTime(t, fmt.Sprint("its files have dates: ", dated), func(t *testing.T, p *packager) {
			p.began, p.window = p.began.Add(-(joined-3)*length), 12
			p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
				n, err := strconv.Atoi(strings.Trim(path, "s.t"))
				if now := p.made(0); isList(path) && now > joined && now < joined+5 {
					return whole(p.list(now - 8)), nil
				} else if err != nil || !dated {
					return nil, nil
				}
				answer := whole(string(video(n)))
				answer.Header = http.Header{"Last-Modified": {p.began.Add(time.Duration(n) * length).UTC().Format(http.TimeFormat)}}
				return answer, nil
			}
			if f := p.follow(t, made); len(f.got) != made-joined+fromEnd {
				t.Errorf("it gives %v", f.got)
			}
		})
	}
}

func TestAManifestIsReadThoughItsServerDatesEveryFileEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &publisher{packager: newPackager(), layout: layouts[byClock]}
		p.fault = func(ctx context.Context, path string, nth int) (answer *http.Response, err error) {
			if answer, err = p.answer(ctx, path, nth); answer == nil {
				answer = whole(string(video(testkit.Must(strconv.Atoi(path[1:])) - 1)))
			}
			answer.Header = http.Header{"Last-Modified": {time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat)}}
			return answer, err
		}
		p.follow(t, 20).want(t, 20)
	})
}

func TestAManifestIsReadThoughItsFilesAreDatedEarlyAndWrittenBeforeTheyAreDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ahead = 4 // segments
		p := &publisher{packager: newPackager(), layout: layouts[byClock]}
		p.fault = func(ctx context.Context, path string, nth int) (answer *http.Response, err error) {
			written := time.Now()
			if answer, err = p.answer(ctx, path, nth); !isList(path) {
				n := testkit.Must(strconv.Atoi(path[1:])) - 1
				answer, err, written = whole(string(video(n))), nil, p.filmed(n+1-ahead)
			}
			answer.Header = http.Header{"Last-Modified": {written.Add(-time.Hour).UTC().Format(http.TimeFormat)}}
			return answer, err
		}
		p.follow(t, 20).want(t, 20)
	})
}

func TestAFinishedFlightThatTakesThePlaceOfAnotherIsRead(t *testing.T) {
	const first = 3
	for _, second := range []int{2, first, 5} {
		inVirtualTime(t, fmt.Sprint(second), func(t *testing.T, p *packager) {
			p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
				segments, before := first, 0
				if p.made(0) > first {
					segments, before = second, first
				}
				if isList(path) {
					return whole(p.list(segments) + "#EXT-X-ENDLIST\n"), nil
				}
				return whole(string(video(before + testkit.Must(strconv.Atoi(strings.Trim(path, "s.t")))))), nil
			}
			p.follow(t, 40).want(t, first+second)
		})
	}
}

func TestARenditionWithOtherNumbersIsTakenAfterTheEndOnlyIfItDoesMoreThanLag(t *testing.T) {
	const end, lag = 10, 4
	for _, lesserEnds := range []int{end, 40} {
		inVirtualTime(t, fmt.Sprint(lesserEnds), func(t *testing.T, p *packager) {
			p.window = 20
			p.offerTwo(func(_ context.Context, rendition, file string) (*http.Response, error) {
				made, last := p.made(0), end
				if rendition == "lesser" {
					made, last = max(1, made-lag), lesserEnds
				}
				list := strings.Replace(p.list(min(made, last)), "SEQUENCE:1", "SEQUENCE:"+fmt.Sprint(len(rendition)), 1)
				if !isList(file) {
					return nil, nil
				} else if made >= last {
					list += "#EXT-X-ENDLIST\n"
				}
				return whole(list), nil
			})
			f := p.follow(t, 50)
			if lesserEnds == end {
				f.want(t, end)
			} else if f.got[len(f.got)-1] != lesserEnds-1 || len(f.got) < lesserEnds {
				t.Errorf("it gives %v", f.got)
			}
		})
	}
}

func TestTheLastFlightsFinishedPlaylistFromACacheIsNoRestart(t *testing.T) {
	const joined, made = 30, 40
	inVirtualTime(t, "", func(t *testing.T, p *packager) {
		p.began, p.window = p.began.Add(-(joined-3)*length), 1000
		p.fault = func(_ context.Context, path string, nth int) (*http.Response, error) {
			if isList(path) && nth%3 == 0 {
				return whole(p.list(10) + "#EXT-X-ENDLIST\n"), nil
			}
			return nil, nil
		}
		if f := p.follow(t, made); len(f.got) != made-joined+fromEnd {
			t.Errorf("it gives %v", f.got)
		}
	})
}

func TestASecondFlightIsReadThoughItsFilesPassForThoseOfAnOldCopy(t *testing.T) {
	const joined, second, made = 30, 34, 44
	for _, ends := range []bool{true, false} {
		for _, dated := range []bool{true, false} {
			inVirtualTime(t, fmt.Sprintf("it ends: %v, its dates go back: %v", ends, dated), func(t *testing.T, p *packager) {
				p.began, p.window, p.restarts = p.began.Add(-(joined-3)*length), 1000, []int{second}
				p.number = func(n int) int { return n % second }
				p.name = func(n int) string { return fmt.Sprintf("s%d.ts", n%second) }
				p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
					now := min(p.made(0), made)
					if isList(path) && ends && now == made {
						return whole(p.list(now) + "#EXT-X-ENDLIST\n"), nil
					} else if isList(path) {
						return whole(p.list(now)), nil
					}
					n, modified := testkit.Must(strconv.Atoi(strings.Trim(path, "s.t"))), p.began
					if n+second < now {
						n, modified = n+second, modified.Add(-time.Hour)
					}
					answer := whole(string(video(n))) // an earlier flight has left every name
					if dated {
						answer.Header = http.Header{"Last-Modified": {modified.UTC().Format(http.TimeFormat)}}
					}
					return answer, nil
				}
				f := p.follow(t, map[bool]int{true: made + 1, false: made + 40}[ends])
				if len(f.got) != made-joined+fromEnd || f.got[len(f.got)-1] != made-1 || f.lost != nil {
					t.Errorf("it gives %v, and loses %v", f.got, f.lost)
				}
			})
		}
	}
}

func TestAPageInPlaceOfAFinishedFlightsSegmentsIsNoSecondFlight(t *testing.T) {
	const made = 3
	inVirtualTime(t, "", func(t *testing.T, p *packager) {
		p.fault = func(_ context.Context, path string, nth int) (*http.Response, error) {
			if isList(path) {
				return whole(p.list(made) + "#EXT-X-ENDLIST\n"), nil
			} else if nth > 1 {
				return whole("<html>Gone"), nil
			}
			return nil, nil
		}
		f := p.follow(t, 80)
		if f.want(t, made); f.retrying != nil {
			t.Errorf("a segment is owed: %v", f.retrying)
		}
	})
}

func TestARenditionWithOtherNumbersIsReadThoughItOutlastsTheBestOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ends := map[string]int{"best": 10, "lesser": 16}
		p := newPackager()
		p.window = 20
		p.offerTwo(func(_ context.Context, rendition, file string) (*http.Response, error) {
			if !isList(file) {
				return nil, nil
			}
			made := min(p.made(0), ends[rendition])
			list := strings.Replace(p.list(made), "SEQUENCE:1", fmt.Sprint("SEQUENCE:", len(rendition)), 1)
			if made == ends[rendition] {
				list += "#EXT-X-ENDLIST\n"
			}
			return whole(list), nil
		})
		p.follow(t, 40).want(t, ends["lesser"])
	})
}

func TestACopyThatLagsJustAfterAJoinIsNoSecondFlightThoughNothingIsDatedOrNumbered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const joined, made, lag = 30, 45, 8
		p := newPackager()
		p.began, p.window = p.began.Add(-(joined-3)*length), 12
		p.name = func(n int) string { return fmt.Sprintf("%c%c.ts", 'a'+n%26, 'a'+n/26) }
		p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
			if now := p.made(0); isList(path) && now > joined && now < joined+5 {
				return whole(p.list(now - lag)), nil
			}
			return nil, nil
		}
		if got := p.follow(t, made).got; !slices.IsSorted(got) {
			t.Errorf("it gives segments twice or out of order: %v", got)
		} else if len(got) != made-joined+fromEnd {
			t.Errorf("it gives %v", got)
		}
	})
}
