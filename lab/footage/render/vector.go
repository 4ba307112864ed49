package main

import "math"

// vec is a place or direction in metres, or a colour.
type vec struct{ x, y, z float64 }

func (a vec) plus(b vec) vec           { return vec{a.x + b.x, a.y + b.y, a.z + b.z} }
func (a vec) times(k float64) vec      { return vec{a.x * k, a.y * k, a.z * k} }
func (a vec) dot(b vec) float64        { return a.x*b.x + a.y*b.y + a.z*b.z }
func (a vec) unit() vec                { return a.times(1 / math.Sqrt(a.dot(a))) }
func (a vec) mix(b vec, k float64) vec { return a.times(1 - k).plus(b.times(k)) }
func (a vec) cross(b vec) vec {
	return vec{a.y*b.z - a.z*b.y, a.z*b.x - a.x*b.z, a.x*b.y - a.y*b.x}
}

// ramp rises smoothly from 0 to 1 as v goes from one bound to the other.
func ramp(from, to, v float64) float64 {
	t := min(max((v-from)/(to-from), 0), 1)
	return t * t * (3 - 2*t)
}

// noise is smooth and between 0 and 1, with perMetre bumps in a metre. Like
// all of the scene, it repeats along x with each span of pipe.
func noise(x, y, perMetre float64) float64 {
	cells := int(math.Round(span * perMetre))
	x, y = x/span*float64(cells), y*perMetre
	i, j := math.Floor(x), math.Floor(y)
	corner := func(di, dj int) float64 {
		h := uint32(((int(i)+di)%cells+cells)%cells)*0x9e3779b1 + uint32(int(j)+dj)*0x85ebca77 + uint32(cells)
		h = (h ^ h>>15) * 0x2c1b3c6d
		h = (h ^ h>>13) * 0x297a2d39
		return float64(h>>8) / (1 << 24)
	}
	u, v := ramp(0, 1, x-i), ramp(0, 1, y-j)
	return (corner(0, 0)*(1-u)+corner(1, 0)*u)*(1-v) + (corner(0, 1)*(1-u)+corner(1, 1)*u)*v
}

// rough is noise with ever finer and fainter noise on top.
func rough(x, y, perMetre float64, octaves int) float64 {
	sum, total, weight := 0.0, 0.0, 1.0
	for range octaves {
		sum, total = sum+weight*noise(x, y, perMetre), total+weight
		perMetre, weight = perMetre*2.1, weight*0.6
	}
	return sum / total
}
