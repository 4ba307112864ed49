package search

import (
	"regexp"
	"slices"
)

// Shipped are the usual populations again, with the cameras that the agent and the gateway make by default.
var Shipped = []string{"shipped-links", "shipped-crowds", "shipped-faults", "shipped-cameras"}

// OwnCameras are the agent's default and the gateway's, as a camera's keys.
var OwnCameras = []string{
	"keep_every: [2, 2, 1], encoder: detail-libvpx, adapts_rate: true",
	"keep_every: [2, 2, 1], encoder: detail-x264, declares_layers: true",
}

// othersEncoders are the kinds whose one difficulty is an encoder that is not ours.
var othersEncoders = []string{"cameras/x264", "cameras/libvpx", "cameras/chromium", "cameras/chromium-still", "cameras/own-keyframes"}

// encoderKeys are those of a camera's trait that [Plan.shipped] replaces.
var encoderKeys = regexp.MustCompile(`^(encoder|declares_layers): [\w-]+(, )?`)

// shipped returns the kinds with our own cameras in place of the lab's.
func shipped(kinds ...[]Kind) (all []Kind) {
	for _, k := range slices.Concat(kinds...) {
		if !slices.Contains(othersEncoders, k.Name) {
			all = append(all, Kind{"shipped-" + k.Name, k.About, func(seed uint64) Plan { return k.Plan(seed).shipped() }})
		}
	}
	return all
}

// shipped gives each camera the default layers, and the frames of one of our encoders.
func (p Plan) shipped() Plan {
	p = p.clone()
	for i := range p.cameras {
		camera := &p.cameras[i]
		for n, trait := range camera.traits {
			camera.traits[n] = encoderKeys.ReplaceAllString(trait, "")
		}
		camera.traits = slices.DeleteFunc(camera.traits, func(trait string) bool { return trait == "" })
		camera.with("%s", OwnCameras[p.seed%2])
	}
	return p
}
