//go:build !unix

package camera

func giveWay(int) {}
