// Command render draws the footage that the demo plays, and has ffmpeg encode
// it into the directory given.
package main

import (
	"bytes"
	"context"
	"fmt"
	"image/color"
	"log"
	"os"
	"sync"

	"github.com/steadycast/steadycast/lab/footage"
)

const width, height = 1280, 720

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: render DIRECTORY")
	}
	var video bytes.Buffer
	fmt.Fprintf(&video, "YUV4MPEG2 W%d H%d F30:1 C420jpeg\n", width, height)
	for n := range footage.Frames {
		video.WriteString("FRAME\n")
		video.Write(draw(droneAt(float64(n) / footage.Frames)))
	}
	if err := footage.Record(context.Background(), video.Bytes(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

// draw returns what the drone sees, in I420.
func draw(d drone) []byte {
	picture := make([]byte, width*height*3/2)
	luma, blue, red := picture, picture[width*height:], picture[width*height*5/4:]
	var rows sync.WaitGroup
	for y := range height {
		rows.Go(func() {
			for x := range width {
				c := trace(d.eye, d.ray((float64(x)-width/2)/height, (height/2-float64(y))/height))
				l, cb, cr := color.RGBToYCbCr(level(c.x), level(c.y), level(c.z))
				luma[y*width+x] = l
				if x%2 == 0 && y%2 == 0 {
					blue[y/2*width/2+x/2], red[y/2*width/2+x/2] = cb, cr
				}
			}
		})
	}
	rows.Wait()
	return picture
}

// level maps a channel from 0..1 onto video's range of 16..235.
func level(v float64) uint8 { return uint8(16 + 219*min(max(v, 0), 1)) }
