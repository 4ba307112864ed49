package tap

import (
	"net"
	"net/url"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAnSRTCallerIsAnsweredFromTheAddressThatItCalled(t *testing.T) {
	free := testkit.Must(net.ListenPacket("udp", ":0"))
	_, port, _ := net.SplitHostPort(free.LocalAddr().String())
	free.Close()
	tap := testkit.Must(Open(t.Context(), url.URL{Scheme: "srt", Host: "0.0.0.0:" + port}, true, Access{}))
	ffmpeg := testkit.Must(net.ListenPacket("udp", tap.Inner.Host))
	defer ffmpeg.Close()
	go tap.Carry(t.Context())
	drone := testkit.Must(net.Dial("udp", "127.0.0.2:"+port))
	defer drone.Close()
	drone.Write(conclusion(0, 0, 40))
	buffer := make([]byte, 1500)
	ffmpeg.SetDeadline(time.Now().Add(time.Minute))
	_, inner, err := ffmpeg.ReadFrom(buffer)
	if err != nil {
		t.Fatal(err)
	}
	ffmpeg.WriteTo(conclusion(0, 40, 0), inner)
	drone.SetDeadline(time.Now().Add(30 * time.Second))
	if _, err := drone.Read(buffer); err != nil {
		t.Errorf("it had no answer: %v", err)
	}
}
