//go:build !linux

package main

import "log"

func main() { log.Fatal("peak needs Linux's namespaces and scheduler") }
