package web_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/cameratest"
	"github.com/steadycast/steadycast/internal/camera/gateway"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// offerOnlyVP8 makes the page's later connections those of a browser with no H.264.
const offerOnlyVP8 = `{
	const { addTransceiver } = RTCPeerConnection.prototype;
	RTCPeerConnection.prototype.addTransceiver = function (...args) {
		const transceiver = addTransceiver.apply(this, args);
		transceiver.setCodecPreferences(RTCRtpReceiver.getCapabilities('video').codecs.filter(({ mimeType }) => /VP8|rtx/.test(mimeType)));
		return transceiver;
	};
}`

func TestAPilotsOwnVideoIsShownUntilAPlayerHasNoH264(t *testing.T) {
	r, secret, address := startRelay(t), token.NewSecret(), cameratest.FreeAddress()
	bearer := r.token(token.Everything, time.Hour)
	run := func(program, arguments string) {
		process := exec.CommandContext(t.Context(), program, strings.Fields(arguments)...)
		process.Env, process.Stderr = append(os.Environ(), "STEADYCAST_GATEWAY_SECRET="+string(secret), "XDG_STATE_HOME="+t.TempDir()), t.Output()
		must(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() }) // it is killed when the test's context ends
	}
	run(filepath.Join(binaries, "steadycast"), "gateway --srt= --layers=90p15:100kbps,180p:500kbps --rtmp="+address+" --relay="+r.url+" --token="+bearer)
	flight := cameratest.Generated(t, "flight.flv", "testsrc2=size=640x360:rate=30:duration=10 -c:v libx264 -preset veryfast -tune zerolatency -g 30 -b:v 500k -maxrate 500k -bufsize 100k")
	cameratest.Eventually(t, "the gateway listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	key, _, err := gateway.NewKey(secret, "drone", time.Hour)
	testkit.Must(0, err)
	run("ffmpeg", "-v error -re -stream_loop -1 -i "+flight+" -c copy -flush_packets 1 -f flv rtmp://"+address+"/live/"+key)

	page, plain := open(t, r.page("/")), open(t, r.url+"/healthz")
	const shows, plays = `movingHeight() === %d && players()[0].state.codec === %q`, `document.querySelectorAll('video')[%d].videoHeight === %d`
	page.await(fmt.Sprintf(shows, 360, "H264"))
	plain.run(`watch('%s/whep/drone', %q)`, r.url, bearer)
	plain.await(fmt.Sprintf(plays, 0, 360))

	plain.run(offerOnlyVP8)
	plain.run(`watch('%s/whep/drone', %q)`, r.url, bearer)
	plain.await(fmt.Sprintf(plays+" && "+plays, 0, 176, 1, 176))
	page.await(fmt.Sprintf(shows, 176, "VP8"))
}
