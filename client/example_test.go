package client_test

import (
	"fmt"
	"log"
	"os"
	"time"

	"github.com/steadycast/steadycast/client"
)

func ExampleWatch() {
	viewer, err := client.Watch(client.WatchConfig{
		Relays: []string{"https://relay-1.example.com"},
		Camera: "turbine-7",
		Token:  os.Getenv("STEADYCAST_TOKEN"),
		OnFrame: func(f client.Frame) {
			fmt.Println(len(f.Data), "bytes of", f.Codec, "on layer", f.Layer, "aged", time.Since(f.Reached), "since", f.Basis)
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	defer viewer.Close()
	<-viewer.Done() // relays may come and go; only a refused token ends it
	log.Print(viewer.Err())
}

// encoder stands for whatever makes a program's frames.
var encoder interface {
	ForceKeyframe(layer int)
	Next() (layer int, data []byte, keyframe bool, captured time.Time)
}

func ExamplePublish() {
	publisher, err := client.Publish(client.PublishConfig{
		Relays:            []string{"https://relay-1.example.com"},
		Camera:            "turbine-7",
		Token:             os.Getenv("STEADYCAST_TOKEN"),
		Codec:             client.H264,
		Layers:            3,
		OnKeyframeRequest: encoder.ForceKeyframe,
	})
	if err != nil {
		log.Fatal(err)
	}
	defer publisher.Close()
	for err == nil {
		layer, data, keyframe, captured := encoder.Next()
		err = publisher.Write(client.Frame{Layer: layer, Data: data, Keyframe: keyframe, Captured: captured})
	}
	log.Print(err)
}
