//go:build !linux

package main

import "log"

func main() { log.Fatal("collapse needs Linux's namespaces and ptrace") }
