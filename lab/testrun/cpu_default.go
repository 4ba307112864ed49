//go:build !linux

package main

func readCPUTime() cpuTime { return cpuTime{} }
