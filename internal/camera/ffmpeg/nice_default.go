//go:build !unix

package ffmpeg

func giveWay(int) {}
