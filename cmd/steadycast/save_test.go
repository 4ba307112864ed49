package main

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/recording"
)

func TestARecordingThatLacksADeliveredFrameIsAFailure(t *testing.T) {
	for stall, lacks := range map[time.Duration]bool{time.Minute: false, 10 * time.Minute: true} {
		disk, file := io.Pipe()
		recorder, began := recording.Start(file), time.Now()
		for at := time.Duration(0); at < stall; at += time.Second / 30 {
			recorder.Add(client.Frame{Keyframe: at == 0, Reached: began.Add(at), Data: make([]byte, 10)})
		}
		go io.Copy(io.Discard, disk)
		err := (&watchCommand{Save: "flight.mkv"}).finish(recorder)
		file.Close()
		if (err != nil) != lacks || lacks && !strings.Contains(err.Error(), "frames are not in flight.mkv") {
			t.Errorf("after a disk's stall of %v, it gave %v", stall, err)
		}
	}
}
