package hls

import (
	"context"
	"net/http"
	"strconv"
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
