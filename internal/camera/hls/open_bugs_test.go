package hls

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestARenditionWithOtherNumbersIsReadThoughItOutlastsTheBestOnlyBriefly(t *testing.T) {
	if testkit.KnownBug(t, `it ends with segment 9, and not 15`) {
		return
	}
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
		if got, want := slices.Max(p.follow(t, 40).got), ends["lesser"]-1; got != want {
			t.Errorf("it ends with segment %d, and not %d", got, want)
		}
	})
}

func TestACopyThatLagsJustAfterAJoinIsNoSecondFlightThoughNothingIsDatedOrNumbered(t *testing.T) {
	if testkit.KnownBug(t, `it gives segments twice or out of order`) {
		return
	}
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
