package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/history"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestASearchByCameraSeesAHopThoughSomeRelaysRecordIsLacking(t *testing.T) {
	f := newFirm(t)
	relays := f.cluster()
	relays[2].Close()
	f.publish(relays[0], "drone", footage.Pipeline())
	f.publish(relays[0], "mast", footage.Pipeline())
	began, v := time.Now(), f.watch(relays[0], "drone", client.WatchConfig{Token: f.token(watching("*"))})
	search := func(r relay, camera string) []history.Viewing {
		return get[history.Answer](fmt.Sprintf("%s/api/viewings?camera=%s&from=%d", r.url, camera, began.UnixMilli()), f.token(token.Everything)).Viewings
	}
	for i, next := range []string{"mast", "drone", ""} {
		eventually(t, "that is on record", func() bool {
			all := search(relays[0], "")
			return len(all) > i && all[0].To > all[0].From
		})
		if next != "" {
			v.Hop(next)
		}
	}
	for _, r := range relays[:2] {
		if found := search(r, "drone"); len(found) != 2 {
			t.Errorf("of two visits, %s has %+v", r.url, found)
		}
	}
}
