package bench

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// apart calls start, whose processes get so many cores to themselves. This one
// keeps to the others until undo is called.
func apart(cores int, start func() error) (undo func(), err error) {
	var all, theirs unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return nil, err
	}
	if cores >= all.Count() {
		return nil, fmt.Errorf("--cores %d leaves none of this machine's %d for the clients", cores, all.Count())
	}
	ours := all
	for cpu := 0; theirs.Count() < cores; cpu++ {
		if ours.IsSet(cpu) {
			ours.Clear(cpu)
			theirs.Set(cpu)
		}
	}
	runtime.LockOSThread() // a process inherits its cores from the thread that starts it
	defer runtime.UnlockOSThread()
	if err = unix.SchedSetaffinity(0, &theirs); err == nil {
		err = start()
	}
	return func() { _ = keepTo(&all) }, errors.Join(err, keepTo(&ours))
}

// keepTo sets the cores of all this process's threads.
func keepTo(cores *unix.CPUSet) error {
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, cores) // fails only for one that has ended
	}
	return err
}
