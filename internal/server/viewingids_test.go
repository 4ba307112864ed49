package server_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/history"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestAnIDNamesOneViewingWhateverTimeIsSearched(t *testing.T) {
	f := newFirm(t)
	r := f.start(server.Config{})
	f.publish(r, "drone", footage.Pipeline())
	f.publish(r, "mast", footage.Pipeline())
	search := func(query, id string) []history.Viewing {
		return get[history.Answer](r.url+"/api/viewings?"+query+"&id="+url.QueryEscape(id), f.token(token.Grant{Operate: true})).Viewings
	}
	v := f.watch(r, "drone", client.WatchConfig{})
	onRecord := func(viewings, tokens int) {
		eventually(t, "that is on record", func() bool {
			all := search("", "")
			return len(all) >= viewings && all[0].To > all[0].From && len(all[0].Tokens) == tokens
		})
	}
	for i, next := range []string{"mast", "drone"} {
		onRecord(i+1, 1)
		v.Hop(next)
	}
	onRecord(3, 1)
	if err := v.Renew(t.Context(), f.token(watching("*"))); err != nil { // which begins another Part
		t.Fatal(err)
	}
	onRecord(3, 2)

	all := search("", "")
	for _, want := range all {
		beginning, end := fmt.Sprintf("to=%d", want.From+1), fmt.Sprintf("from=%d", want.To-1)
		atEnd := search(fmt.Sprintf("%s&to=%d&camera=%s", end, want.To, want.Camera), "")
		for _, id := range []string{want.ID, atEnd[0].ID} {
			for query, from := range map[string]int64{"": want.From, beginning: want.From, end: want.To - 1} {
				if got := search(query, id); len(got) != 1 || got[0].Camera != want.Camera || got[0].From != from {
					t.Errorf("with %q, the id %s of %+v gives %+v", query, id, want, got)
				}
			}
		}
	}
	if got := search(fmt.Sprintf("from=%d", all[0].From), all[len(all)-1].ID); len(got) > 0 {
		t.Errorf("the first viewing's id gives a later one: %+v", got)
	}
	if player, _, _ := strings.Cut(all[0].ID, "@"); len(search("", player)) != len(all) {
		t.Error("the player's id does not give all its viewings")
	}
}
