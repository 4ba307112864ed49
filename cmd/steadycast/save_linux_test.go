package main

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestASavedPictureTellsHowItEnded(t *testing.T) {
	if ranCommand() {
		return
	}
	relay, signer := unusedAddress(), token.NewSigner()
	sign := func(g token.Grant) string { return testkit.Must(signer.Sign("ada", g, time.Now().Add(time.Hour))) }
	s := site{t, t.TempDir(), []string{"STEADYCAST_RELAY=http://" + relay, "GORACE=atexit_sleep_ms=0"}}
	s.start("steadycast relay --keys %s --listen %s --udp 127.0.0.1:0 --max-delay 3s", s.write("keys", signer.PublicPEM()), relay)
	camera := testkit.Must(footage.Pipeline().Camera(0).Publish(client.PublishConfig{Relays: []string{"http://" + relay}, Camera: "mast", Token: sign(token.Everything)}))
	defer camera.Close()
	s.run(1, "steadycast watch mast --save refused.mkv --token %s", sign(token.Grant{Watch: []string{"other"}}))

	var said strings.Builder
	watch := s.command("steadycast watch mast --save - --for 10s --delay 30s --token %s", sign(token.Everything))
	watch.Stderr = &said
	video := testkit.Must(watch.StdoutPipe())
	if err := watch.Start(); err != nil {
		t.Fatal(err)
	}
	testkit.Must(io.CopyN(io.Discard, video, 1000))
	camera.Close()
	io.Copy(io.Discard, video)
	if err := watch.Wait(); err != nil || !strings.Contains(said.String(), "after the last frame") {
		t.Errorf("it ended with %v, and said:\n%s", err, &said)
	}
}
