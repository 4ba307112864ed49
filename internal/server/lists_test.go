package server_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

type cameraList struct {
	Cameras   []struct{ Name string }
	Complete  bool
	Unreached []string
	Next      string
}

func (l cameraList) names() (names []string) {
	for _, camera := range l.Cameras {
		names = append(names, camera.Name)
	}
	return names
}

// amongUnheard starts a relay that hears none of its peers, and is told this by each when it asks for its cameras.
func (f *firm) amongUnheard(statements map[string]string) relay {
	c := server.Config{Lab: server.Lab{HTTP: roundTripper(func(r *http.Request) (*http.Response, error) {
		body, known := map[string]string{"/peer/cameras": statements[r.URL.Host], "/peer/members": "[]"}[r.URL.Path]
		if !known {
			return nil, io.EOF
		}
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body)), Request: r}, nil
	})}}
	for host := range statements {
		c.Peers = append(c.Peers, "https://"+host)
	}
	r := f.start(c)
	eventually(f.T, "it knows the members", func() bool {
		return !strings.Contains(call("GET", r.url+"/api/cameras", f.token(watching("*")), "").body, "knows_all")
	})
	return r
}

// An idle camera's standby is on a relay that expects it. Only its own relay can say that it sends no video.
func TestAListIsCompleteOnlyIfEveryPeersAnswerCanBeRead(t *testing.T) {
	f := newFirm(t)
	for answer, readable := range map[string]bool{`{"here": ["live"], "idle": ["idle"]}`: true, `["live"]`: false} {
		r := f.amongUnheard(map[string]string{"standby": `{"expected": ["idle"]}`, "home": answer})
		list := get[cameraList](r.url+"/api/cameras", f.token(watching("*")))
		if list.Complete != readable || slices.Contains(list.Unreached, "https://home") == readable {
			t.Errorf("after %s it is complete: %v, and names %v as unreached", answer, list.Complete, list.Unreached)
		}
		if list.Complete && !slices.Equal(list.names(), []string{"live"}) {
			t.Errorf("the list has %v", list.names())
		}
	}
}

func TestAListWaitsForTheFirstLookForStrangers(t *testing.T) {
	f := newFirm(t)
	r := f.start(server.Config{Peers: []string{"https://stranger"}, Lab: server.Lab{HTTP: roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path == "/api/cameras" {
			time.Sleep(200 * time.Millisecond)
		}
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	})}})
	if list := get[cameraList](r.url+"/api/cameras", f.token(watching("*"))); len(list.Unreached) > 0 || list.Cameras == nil {
		t.Errorf("clients are told %+v", list)
	}
}

func TestPagesOfCamerasAddUpToTheWholeList(t *testing.T) {
	f := newFirm(t)
	r := f.amongUnheard(map[string]string{
		"one": `{"here": ["a1", "a3", "b1", "a4"], "idle": ["a0", "a00", "a000"]}`,
		"two": `{"here": ["a2", "a3", "a6"], "expected": ["a0", "a00", "a000", "a5"]}`,
	})
	bearer, all := f.token(token.Grant{Watch: []string{"a*"}}), strings.Fields("a1 a2 a3 a4 a5 a6")
	for limit := 1; limit <= len(all)+1; limit++ {
		var names []string
		for page, pages := (cameraList{}), 0; pages == 0 || page.Next != ""; pages++ {
			page = get[cameraList](fmt.Sprint(r.url, "/api/cameras?limit=", limit, "&after=", page.Next), bearer)
			if names = append(names, page.names()...); len(page.Cameras) == 0 || len(page.Cameras) > limit {
				t.Fatalf("a page of %d has %v", limit, page.names())
			}
		}
		if !slices.Equal(names, all) {
			t.Errorf("pages of %d give %v", limit, names)
		}
	}
	if page := get[cameraList](r.url+"/api/cameras?limit=2&also=a6&also=a1&also=b1", bearer); page.Next != "a2" || !slices.Equal(page.names(), strings.Fields("a1 a2 a6")) {
		t.Errorf("with others asked for by name: %+v", page)
	}
}

func TestPagesOfRelaysAddUpToTheWholeCluster(t *testing.T) {
	f := newFirm(t)
	relays, operator := f.cluster(), f.token(token.Grant{Operate: true})
	f.publish(relays[0], "crane", footage.Pipeline())
	f.publish(relays[0], "drone", footage.Pipeline())
	f.watch(relays[0], "drone", client.WatchConfig{}).awaitVideo()
	page := func(query string) overview.Cluster {
		return get[overview.Cluster](relays[0].url+"/api/cluster?"+query, operator)
	}
	eventually(t, "two pages have every relay and viewer once, and each has the fleet's figures", func() bool {
		first := page("relays=2")
		second, fleet := page("relays=2&after="+string(first.Next)), overview.Fleet{Relays: 3, Ready: 3, Viewers: 1, Cameras: 2}
		return len(first.Relays) == 2 && len(second.Relays) == 1 && second.Relays[0].Address > first.Relays[1].Address &&
			second.Next == "" && *first.Fleet == fleet && *second.Fleet == fleet && first.Total+second.Total == 1
	})
	eventually(t, "the most watched camera is kept, and both are counted", func() bool {
		all := page("cameras=1")
		return all.Fleet == nil && len(all.Cameras) == 1 && all.Cameras[0].Name == "drone" && all.Omitted.Cameras == 1
	})
}
