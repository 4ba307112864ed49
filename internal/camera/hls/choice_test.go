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

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

const twoRenditions = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlesser/v.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=9\nbest/v.m3u8"

// renditionFault may answer for a file of a rendition, or return nil and nil.
type renditionFault func(ctx context.Context, rendition, file string) (*http.Response, error)

// offerTwo makes it a packager of two renditions. It notes which of them each segment was last asked of.
func (p *packager) offerTwo(fault renditionFault) (askedOf map[string]string) {
	askedOf = map[string]string{}
	p.fault = func(ctx context.Context, path string, _ int) (*http.Response, error) {
		rendition, file, inFolder := strings.Cut(path, "/")
		if path == "live.m3u8" {
			return whole(twoRenditions), nil
		} else if !inFolder {
			return nil, nil
		}
		if answer, err := fault(ctx, rendition, file); answer != nil || err != nil {
			return answer, err
		}
		askedOf[file] = rendition
		return p.get(ctx, &url.URL{Path: "/" + file}, "")
	}
	return askedOf
}

func TestARenditionThatBringsNoVideoGivesWayUntilItIsBack(t *testing.T) {
	const back, made = 30, 70
	for _, name := range []string{"503", "403", "no answer", "an error page", "an empty list", "a list that stands still", "no segments"} {
		for _, from := range []int{3, 10} {
			inVirtualTime(t, fmt.Sprint(name, " from ", from), func(t *testing.T, p *packager) {
				p.window = 10
				askedOf := p.offerTwo(func(ctx context.Context, rendition, file string) (*http.Response, error) {
					if now := p.made(0); rendition != "best" || now < from || now >= back {
						return nil, nil
					}
					switch isList := file == "v.m3u8"; {
					case name == "503", name == "no segments" && !isList:
						return nil, unavailable
					case name == "403":
						return nil, tap.Status(http.StatusForbidden)
					case name == "no answer" && from > 3: // at the start it is waited for as any source is
						<-ctx.Done()
						return nil, ctx.Err()
					case name == "an error page", name == "no answer":
						return whole("<html>Not now"), nil
					case name == "an empty list" && isList:
						return whole("#EXTM3U\n"), nil
					case name == "a list that stands still" && isList:
						return whole(p.list(from)), nil
					}
					return nil, nil
				})
				f := p.follow(t, made)
				if name == "no segments" && from == 3 { // it starts later
					f.got = append([]int{0, 1, 2}[:f.got[0]], f.got...)
					f.segments = nil
				}
				f.want(t, made)
				if during, after := askedOf["s20.ts"], askedOf["s68.ts"]; during != "lesser" || after != "best" {
					t.Errorf("it reads the %s while the best is dead, and then the %s", during, after)
				}
			})
		}
	}
}

func TestAStallOfEveryRenditionChangesNone(t *testing.T) {
	inVirtualTime(t, "", func(t *testing.T, p *packager) {
		p.window = 10
		askedOf := p.offerTwo(func(_ context.Context, _, file string) (*http.Response, error) {
			if now := p.made(0); file == "v.m3u8" && now > 10 && now < 18 {
				return whole(p.list(10)), nil
			}
			return nil, nil
		})
		p.follow(t, 30).want(t, 30)
		for n := range 30 {
			if of := askedOf[p.name(n)]; of != "best" {
				t.Errorf("segment %d is asked of the %s", n, of)
			}
		}
	})
}

func TestAChangeToARenditionWithOtherNumbersGivesNothingTwiceAndTellsOfItsLoss(t *testing.T) {
	inVirtualTime(t, "", func(t *testing.T, p *packager) {
		p.offerTwo(func(_ context.Context, rendition, file string) (*http.Response, error) {
			if rendition == "best" && p.made(0) > 10 {
				return nil, unavailable
			} else if rendition == "lesser" && file == "v.m3u8" {
				return whole(strings.Replace(p.list(p.made(0)), "SEQUENCE:1", "SEQUENCE:7", 1)), nil
			}
			return nil, nil
		})
		p.follow(t, 30).want(t, 30, 10)
	})
}

func TestARenditionOfSoundAloneIsPassedOver(t *testing.T) {
	inVirtualTime(t, "", func(t *testing.T, p *packager) {
		askedOf := p.offerTwo(func(context.Context, string, string) (*http.Response, error) { return nil, nil })
		var chosen []int
		c := Config{Get: p.get, URL: &url.URL{Path: "/live.m3u8"}, Failed: func(error) {}, Chosen: func(rank int) { chosen = append(chosen, rank) }}
		f := testkit.Must(Follow(t.Context(), c, []byte(twoRenditions), c.URL))
		for _, want := range []string{"best", "lesser"} {
			got := testkit.Must(io.ReadAll(testkit.Must(f.Next(t.Context()))))
			if !bytes.Equal(got, video(0)) || askedOf["s0.ts"] != want {
				t.Fatalf("it does not begin with the %s rendition's first segment", want)
			}
			if another := f.PassOver(t.Context()); another != (want == "best") {
				t.Errorf("after the %s there is another: %v", want, another)
			}
		}
		if !slices.Equal(chosen, []int{1}) {
			t.Errorf("it tells of the ranks %v", chosen)
		}
	})
}
