//go:build !unix

package server

func unlinked(string) bool { return false }
