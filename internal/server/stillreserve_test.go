package server_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/still"
)

func TestStillsThatWereReservedAreNotMadeAgain(t *testing.T) {
	f := newFirm(t)
	relays, pass := f.cluster(), f.token(watching("drone"))
	p := f.photograph(relays[0], 5000)
	f.awaitListed(relays[0], "drone")
	v := f.watch(relays[0], "drone", client.WatchConfig{})
	v.awaitVideo()
	frames := v.got()[:3*still.AtOnce]
	ask := func(method string, i int, header ...string) (got response) {
		url := fmt.Sprintf("%s/api/still/drone?run=%d&timestamp=%d", relays[i%len(relays)].url, frames[i].Run, frames[i].Timestamp)
		eventually(t, "the last still's place is free", func() bool {
			got = call(method, url, pass, "", header...)
			return got.StatusCode != http.StatusTooManyRequests
		})
		return got
	}
	var tags []string
	for i := range frames {
		tags = append(tags, ask("HEAD", i).Header.Get("ETag"))
	}
	made := p.made.Load()
	for i, frame := range frames {
		got := ask("GET", i, "Range", "bytes=0-", "If-Range", tags[i])
		if got.Header.Get("ETag") != tags[i] || !strings.HasSuffix(got.body, fmt.Sprint(" ", frame.Timestamp)) {
			t.Errorf("still %d was reserved as %s, and is %s with %s", i, tags[i], got.Status, got.Header.Get("ETag"))
		}
	}
	if again := p.made.Load() - made; again != 0 {
		t.Errorf("the camera made %d again", again)
	}
}
