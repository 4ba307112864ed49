//go:build !wasm

package parity

import "github.com/klauspost/reedsolomon"

// field is the library's GF(256), which uses the processor's vector instructions.
var field reedsolomon.LowLevel

func inverse(x byte) byte { return reedsolomon.Inv(x) }
