package gateway

import "errors"

var (
	errFull     = errors.New("the gateway is full")
	errNoMemory = errors.New("the gateway is full: it has no memory for another pilot")
	errStrained = errors.New("the gateway is full: its decoders have no time to spare")
	errCutOff   = errors.New("none of its cameras reaches a relay")
)

// usable is the part of its cores that a gateway plans to use.
const usable = 0.8

// restingCores is about what it takes to read a stream of 1080p, and to keep its sessions with two relays.
var restingCores = map[string]float64{"rtmp": 0.015, "rtmps": 0.015, "srt": 0.025}

// room is what a gateway's cores and memory are promised to.
type room struct {
	cores float64
	usual float64 // for one watched camera

	pilots, watched, strained int
	resting, decoding         float64 // cores
	cutOff                    int     // pilots whose cameras reach no relay

	memory  Memory
	awaited int // pilots who have just left, and whose places are kept
}

func (r *room) add(call cameraStatus) {
	r.pilots++
	r.resting += restingCores[call.Protocol]
	r.addDecoder(call.Cores, call.Strained)
	if call.CutOff {
		r.cutOff++
	}
}

func (r *room) addDecoder(cores float64, strained bool) {
	r.decoding += cores
	if cores > 0 {
		r.watched++
	}
	if strained {
		r.strained++
	}
}

// left returns the cores that another gateway's camera could have.
func (r room) left() float64 {
	if r.holds(r.resting+r.decoding) != nil {
		return 0
	}
	return usable*r.cores - r.resting - r.decoding
}

// leastChecking is the part of its cores that a gateway may always spend on checking recorded pictures.
const leastChecking = (1 - usable) / 2

// forChecking returns the cores for that. Half of those that are left stay idle, for the cameras that are watched next.
func (r room) forChecking() float64 { return leastChecking*r.cores + r.left()/2 }

// forPilotWith is forPilot for a gateway whose roomiest helper has so many cores. If that could make the layers, the pilot need only be read here.
func (r room) forPilotWith(protocol string, helper float64) error {
	if r.pilots > 0 && !r.memory.holds(r.pilots+r.awaited+1, max(1, r.watched)) {
		return errNoMemory
	}
	if helper >= r.usual && r.resting+restingCores[protocol] <= usable*r.cores {
		return nil
	}
	return r.forPilot(protocol)
}

// forPilot says why there is none for another stream. Some is always kept for watching a camera.
func (r room) forPilot(protocol string) error {
	if r.pilots == 0 {
		return nil
	}
	return r.holds(r.resting + restingCores[protocol] + r.decoding + r.usual)
}

// forDecoder says why a camera that holds some cores may not have more. One that alone is watched has nobody to harm.
func (r room) forDecoder(held, cores float64) error {
	if r.decoding == held {
		return nil
	}
	return r.holds(r.resting + r.decoding - held + cores)
}

func (r room) holds(cores float64) error {
	switch {
	case cores > usable*r.cores:
		return errFull
	case r.strained > 1 && 2*r.strained >= r.watched: // its cores are slower than was thought, or shared. One alone may be a bad stream
		return errStrained
	}
	return nil
}
