package footage

import (
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Publish plays the camera to a relay in real time, until the Publisher is
// closed. It fills in the config's Codec, Layers and OnKeyframeRequest.
func (c *Camera) Publish(config client.PublishConfig) (*client.Publisher, error) {
	config.Codec, config.Layers = c.clip.Codec, media.MaxLayers
	config.OnKeyframeRequest = func(layer int) { c.RequestKeyframe(media.Layer(layer)) }
	publisher, err := client.Publish(config)
	if err != nil {
		return nil, err
	}
	go func() {
		for captured := range time.Tick(FrameInterval) {
			for layer, f := range c.Next() {
				if publisher.Write(client.Frame{Layer: layer, Keyframe: f.Keyframe, Captured: captured, Data: f.Data}) != nil {
					return // it has stopped, and tells its owner why
				}
			}
		}
	}()
	return publisher, nil
}
