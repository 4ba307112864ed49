package main

import (
	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/encode"
)

// layering is what camera and gateway make of a source.
type layering struct {
	Layers encode.Ladder `default:"detail" placeholder:"LADDER" help:"The layers: detail, motion, or one to three such as 360p15:300kbps,1080p:6Mbps, from the lowest, up to 2160p and 20Mbps (default: ${default})."`
	// AllLayers spares the first viewer of a layer the camera's round trip. It is off because an unwatched camera then uploads
	// 5 Mbps, and runs every encoder. Turn it on where neither matters. See journal/decisions/gateway/the-gateway.md.
	AllLayers bool `help:"Encode and send every layer even while nobody wants it."`
}

var codecs = map[string]client.Codec{"h264": client.H264, "vp8": client.VP8}

// unwatched returns what is sent of a camera that nobody watches, given the command's usual choice.
func (e layering) unwatched(usual client.Unwatched) client.Unwatched {
	if e.AllLayers {
		return client.SendAll
	}
	return usual
}
