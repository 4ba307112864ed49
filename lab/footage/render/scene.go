package main

import "math"

// The scene is an endless pipe along the x axis, above gravel. The drone flies
// one span of it in a loop of the clip, so the clip has no seam.
const (
	span        = 4.0
	pipeRadius  = 0.55
	groundLevel = -0.95
)

// tube is a length of cylinder on the pipe's axis, centred on each joint.
type tube struct{ radius, length float64 }

var (
	pipe   = tube{pipeRadius, math.Inf(1)}
	flange = tube{pipeRadius + 0.12, 0.16}
	sun    = vec{-0.45, 0.8, 0.2}.unit()
)

type drone struct{ eye, forward, right, up vec }

// droneAt returns the drone a share of the way through the loop. It sways in the wind.
func droneAt(share float64) drone {
	turn := 2 * math.Pi * share
	d := drone{eye: vec{span * share, 1.05 + 0.04*math.Sin(2*turn), -1.65 + 0.07*math.Sin(turn)}}
	d.forward = vec{0.62 + 0.02*math.Sin(3*turn), -0.62, 1}.unit()
	d.right = vec{0.012 * math.Sin(2*turn+1), 1, 0}.cross(d.forward).unit()
	d.up = d.forward.cross(d.right)
	return d
}

// ray returns the direction of a point that is so many picture heights from the centre.
func (d drone) ray(across, above float64) vec {
	const zoom = 1.08
	return d.forward.times(zoom).plus(d.right.times(across)).plus(d.up.times(above)).unit()
}

// fromJoint returns how far x is past the nearest joint.
func fromJoint(x float64) float64 { return math.Remainder(x, span) }

// hit returns how far a ray goes before it meets the tube, and the normal there.
func (t tube) hit(from, ray vec) (distance float64, normal vec) {
	a, b := ray.y*ray.y+ray.z*ray.z, from.y*ray.y+from.z*ray.z
	square := b*b - a*(from.y*from.y+from.z*from.z-t.radius*t.radius)
	in, out := max((-b-math.Sqrt(square))/a, 0), (-b+math.Sqrt(square))/a
	if square < 0 || out < 0 {
		return math.Inf(1), vec{}
	}
	p := from.plus(ray.times(in))
	if math.Abs(fromJoint(p.x)) < t.length/2 {
		return in, vec{0, p.y, p.z}.unit()
	}
	// Between joints, the ray may still meet the next one's face.
	along := math.Copysign(1, ray.x)
	toFace := (math.Mod(span-fromJoint(p.x*along), span) - t.length/2) / math.Abs(ray.x)
	if in+toFace < out {
		return in + toFace, vec{-along, 0, 0}
	}
	return math.Inf(1), vec{}
}

// trace returns the colour seen along a ray.
func trace(eye, ray vec) vec {
	distance, normal, paint := (groundLevel-eye.y)/min(ray.y, -1e-3), vec{0, 1, 0}, ground
	if d, n := pipe.hit(eye, ray); d < distance {
		distance, normal, paint = d, n, coating
	}
	if d, n := flange.hit(eye, ray); d < distance {
		distance, normal, paint = d, n, steel
	}
	p := eye.plus(ray.times(distance - 1e-4))
	colour, gloss := paint(p)

	light := max(normal.dot(sun), 0)
	for _, t := range []tube{pipe, flange} {
		if d, _ := t.hit(p.plus(normal.times(1e-3)), sun); !math.IsInf(d, 1) {
			light = 0
		}
	}
	glint := gloss * light * math.Pow(max(normal.dot(sun.plus(ray.times(-1)).unit()), 0), 24)
	lit := colour.times(0.52 + 0.12*normal.y + 0.5*light).plus(vec{1, 1, 1}.times(glint))
	return lit.mix(vec{0.62, 0.66, 0.64}, ramp(4, 30, distance))
}

func ground(p vec) (colour vec, gloss float64) {
	gravel := vec{0.27, 0.24, 0.2}.mix(vec{0.62, 0.57, 0.49}, ramp(0.25, 0.75, rough(p.x, p.z, 16, 3)))
	grass := vec{0.13, 0.22, 0.08}.mix(vec{0.42, 0.5, 0.2}, rough(p.x, p.z, 9, 4))
	return gravel.mix(grass, ramp(1.35, 1.6, 0.45*math.Abs(p.z)+1.2*rough(p.x, p.z, 1.5, 5))), 0
}

func rust(x, y float64) vec {
	return vec{0.25, 0.11, 0.05}.mix(vec{0.72, 0.38, 0.14}, rough(x, y, 40, 3))
}

// coating is the pipe's paint, with a weld, rust, and a crack that an inspector
// has ringed. The crack's finer branches show only on the top layer.
func coating(p vec) (colour vec, gloss float64) {
	x, around := span/2+fromJoint(p.x-span/2), pipeRadius*math.Atan2(-p.z, p.y)
	colour = vec{0.7, 0.75, 0.77}.times(0.86 + 0.1*rough(x, around/8, 14, 4) + 0.1*noise(x, around, 160))
	if x > 0.75 && x < 0.95 {
		colour = vec{0.9, 0.68, 0.1}.times(0.85 + 0.2*noise(x, around, 120))
	}
	weld := ramp(0.022, 0.012, math.Abs(x-2))
	colour = colour.mix(vec{0.5, 0.5, 0.5}.times(0.9+0.3*math.Sin(300*around+4000*(x-2)*(x-2))), weld)

	decay := rough(x, around, 3, 6) + 0.16*ramp(0.3, 0, math.Abs(x-2)) + 0.2*ramp(0.45, 0, math.Abs(fromJoint(x)))
	colour = colour.mix(vec{0.66, 0.52, 0.36}, 0.5*ramp(0.52, 0.66, decay)).mix(rust(x, around), ramp(0.64, 0.67, decay))

	dx, dy := x-2.85, around-0.5
	wander := 0.16 * (rough(x, 0, 7, 5) - 0.5)
	for _, crack := range []struct{ slope, reach, width float64 }{{0.2, 0.3, 0.005}, {-0.7, 0.17, 0.0022}, {1.1, 0.12, 0.002}} {
		opening := crack.width * ramp(crack.reach, crack.reach/3, math.Abs(dx))
		colour = colour.mix(vec{0.08, 0.05, 0.04}, ramp(opening+1e-6, opening/3, math.Abs(dy-crack.slope*dx-wander)))
	}
	ring := ramp(0.035, 0.015, math.Abs(math.Hypot(dx/0.42, dy/0.27)-1))
	return colour.mix(vec{0.9, 0.2, 0.12}, ring*(0.5+0.5*noise(x, around, 90))), 0.2 * ramp(0.66, 0.55, decay)
}

// steel is a pair of flanges, with a ring of bolts.
func steel(p vec) (colour vec, gloss float64) {
	const bolts, boltCircle = 28, pipeRadius + 0.062
	angle, radius := math.Atan2(-p.z, p.y), math.Hypot(p.y, p.z)
	u, v := fromJoint(p.x)+radius, angle*pipeRadius
	colour = vec{0.42, 0.47, 0.52}.mix(rust(u, v), ramp(0.45, 0.62, rough(u, v, 9, 4)))
	fromBolt := math.Hypot(radius-boltCircle, boltCircle*math.Remainder(angle, 2*math.Pi/bolts))
	colour = colour.mix(vec{0.1, 0.08, 0.07}, ramp(0.036, 0.03, fromBolt)).mix(vec{0.66, 0.66, 0.64}, ramp(0.026, 0.022, fromBolt))
	return colour.times(0.3 + 0.7*ramp(0.003, 0.008, math.Abs(fromJoint(p.x)))), 0.15
}
