//go:build !linux

package main

import (
	"os"
	"syscall"
)

func ownSession() *syscall.SysProcAttr { return nil }

func inheritedPipe() *os.File { return nil }
