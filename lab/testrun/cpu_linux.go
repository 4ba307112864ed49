package main

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readCPUTime adds up the cores that this process may run on. It returns zero if the system will not say.
func readCPUTime() (sum cpuTime) {
	var own unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &own) != nil {
		return cpuTime{}
	}
	stat, err := proc.Stat()
	if err != nil {
		return cpuTime{}
	}
	for core, c := range stat.CPU {
		if own.IsSet(int(core)) {
			sum.all += c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal + c.Idle + c.Iowait
			sum.idle += c.Idle + c.Iowait
			sum.stolen += c.Steal
		}
	}
	return sum
}
