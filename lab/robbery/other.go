//go:build !linux

package main

import "log"

func main() { log.Fatal("robbery needs Linux's namespaces and ptrace") }
