package server_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestARelayThatCannotSeeIntoTCPSendsNoVideoOverIt(t *testing.T) {
	f := newFirm(t)
	r := f.start(server.Config{Lab: server.Lab{BlindToTCP: true}})
	f.publish(r, "drone", footage.Pipeline())
	f.watch(r, "drone", client.WatchConfig{}).awaitVideo()
	answer := call("POST", r.url+"/whip/other", f.token(mayPublish), offer("ffmpeg"))
	if answer.StatusCode != http.StatusCreated || strings.Contains(answer.body, "tcptype") {
		t.Errorf("%s, or it offers ICE-TCP:\n%s", answer.Status, answer.body)
	}
	if _, greeting := f.openAsAPage(r.url+"/watch/drone", f.token(watching("*"))); greeting.Status != http.StatusServiceUnavailable {
		t.Errorf("a WebSocket is greeted with %d", greeting.Status)
	}
}
