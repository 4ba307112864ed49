package ingest

import (
	"net"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"
)

func TestAnSRTCallerIsAnsweredFromTheAddressThatItCalled(t *testing.T) {
	_, port, _ := net.SplitHostPort(freeAddress())
	listening(t, "srt://0.0.0.0:"+port)
	config := srt.DefaultConfig()
	config.ConnectionTimeout = time.Second
	eventually(t, "it has an answer", func() bool {
		drone, err := srt.Dial("srt", "127.0.0.2:"+port, config) // whose socket hears no other address
		return err == nil && drone.Close() == nil
	})
}
