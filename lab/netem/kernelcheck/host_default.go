//go:build !linux

package main

import "errors"

var errNotLinux = errors.New("only Linux can be measured; leave out -measure")

func measureShapers() ([]shaping, error)    { return nil, errNotLinux }
func measureDownloads() ([]download, error) { return nil, errNotLinux }
