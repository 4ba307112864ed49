package server_test

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

func (r relay) admits(bearer string) bool {
	return call("GET", r.url+"/api/cameras", bearer, "").StatusCode == http.StatusOK
}

func TestAnEmptiedKeyFileAdmitsNobody(t *testing.T) {
	f := newFirm(t)
	r, bearer := f.lone(), f.token(token.Everything)
	camera := f.publish(r, "drone", footage.Pipeline())
	v := f.watch(r, "drone", client.WatchConfig{})
	v.awaitVideo()

	f.write(f.keys)
	awaitRefusal(t, v, "not signed by a key")
	eventually(t, "the camera is refused too", func() bool { return camera.Err() != nil })
	if r.admits(bearer) || r.admits("") {
		t.Error("a relay with no keys admits somebody")
	}
	r.awaitMetrics(t, "keys 0")

	f.write(f.keys, f.signer.PublicPEM())
	eventually(t, "the key works again", func() bool { return r.admits(bearer) })
}

func TestABrokenKeyFileIsLoudAndLocksNobodyOut(t *testing.T) {
	for name, spoil := range map[string]func(path string, size int) error{
		"cut off in its second key": func(path string, size int) error { return os.Truncate(path, int64(size*3/4)) },
		"unreadable":                func(path string, _ int) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFirm(t)
			both := append(token.NewSigner().PublicPEM(), f.signer.PublicPEM()...)
			f.write(f.keys, both)
			r := f.lone()
			f.publish(r, "drone", footage.Pipeline())
			v := f.watch(r, "drone", client.WatchConfig{})
			v.awaitVideo()

			if err := spoil(f.keys, len(both)); err != nil {
				t.Fatal(err)
			}
			r.awaitMetrics(t, "broken_files 1", "keys 2")
			if log := f.log.String(); !strings.Contains(log, `level=ERROR msg="keeping what was loaded`) {
				t.Error("no error was logged")
			}
			v.awaitSameSession()
			f.watch(r, "drone", client.WatchConfig{}).awaitVideo()

			f.write(f.keys, both)
			r.awaitMetrics(t, "broken_files 0")
		})
	}
}

func TestARelayWithNoKeysSendsClientsOnAndDoesNotEndThem(t *testing.T) {
	f := newFirm(t)
	c := server.Config{BusListen: "127.0.0.1:0"}
	c.BusRoutes, f.keys = []string{f.start(c).Addrs().Bus}, f.keys+".other"
	f.write(f.keys, f.signer.PublicPEM())
	r := f.start(c)
	f.write(f.keys)
	eventually(t, "offers and probes get 503, and are told why", func() bool {
		answers := []response{call("POST", r.url+"/whep/drone", f.token(watching("*")), offer("player")), call("GET", r.url+"/readyz", "", "")}
		return !slices.ContainsFunc(answers, func(a response) bool {
			return a.StatusCode != http.StatusServiceUnavailable || !strings.Contains(a.body, "no keys")
		})
	})
}
