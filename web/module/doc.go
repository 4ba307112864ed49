//go:build wasm

// Command module is package player, compiled to WebAssembly for the page's worker.
// It translates calls between the two, and decides nothing. static/player/module.js
// is the other half, and "go generate ./web" builds it.
//
// Times cross as the worker's performance.now(), and bytes through one buffer.
package main

func main() {}
