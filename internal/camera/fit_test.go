package camera

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/recording"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestEverySourcesColoursBecomeBT601InTheLimitedRange(t *testing.T) {
	const grey = "color=s=320x240:d=1,format=yuv420p,geq=cb=128:cr=128:lum="
	for src, want := range map[string][]byte{
		green + "bt601,format=yuv420p -colorspace smpte170m":                                      {123, 96, 75},
		green + "bt709,format=yuv420p -colorspace bt709":                                          {123, 96, 75},
		green + "bt709:w=1440:h=1080,setsar=4/3,format=yuv420p -colorspace bt709":                 {123, 96, 75},
		green + "bt709,format=yuv420p,setfield=tff -colorspace bt709 -flags +ildct":               {123, 96, 75},
		green + "bt709:out_range=pc,format=yuvj420p -colorspace bt709":                            {123, 96, 75},
		green + "bt709:out_range=pc:w=1920:h=1080,format=yuvj420p -colorspace bt709":              {123, 96, 75},
		green + "bt2020,format=yuv420p10le -colorspace bt2020nc":                                  {123, 96, 75},
		green + "bt601:out_range=pc,format=yuvj422p -c:v mjpeg":                                   {123, 96, 75},
		green + "bt709,format=yuv420p -colorspace bt709 -c:v libvpx":                              {123, 96, 75},
		green + "bt709:out_range=pc,format=yuv420p -colorspace bt709 -color_range pc -c:v libvpx": {123, 96, 75},
		green + "bt709:out_range=pc,format=yuvj420p -colorspace bt709 -c:v mjpeg":                 {123, 96, 75},
		green + "bt709:out_range=pc,format=yuvj420p,setparams=color_primaries=bt709:color_trc=bt709 -color_primaries bt709 -color_trc bt709 -colorspace bt709 -c:v mjpeg -f mov": {123, 96, 75},
		grey + "12,setparams=range=pc -color_range pc":  {26, 128, 128},
		grey + "243,setparams=range=pc -color_range pc": {225, 128, 128},
	} {
		d := testkit.Must(open(t.Context(), source.Source{Name: generated(t, "flight.mkv", src+" -frames:v 3 -preset ultrafast")}))
		p := testkit.Must(d.Next()).Pixels.I420
		d.End(nil)
		if got := []byte{p[len(p)/3], p[len(p)*3/4], p[len(p)*11/12]}; !within(got, want, 2) {
			t.Errorf("%s: got %v, want %v", src, got, want)
		}
	}
}

func TestAPlayerShowsTheSourcesColours(t *testing.T) {
	file := generated(t, "flight.mkv", green+"bt709,format=yuv420p -colorspace bt709")
	for codec, named := range map[client.Codec]string{client.VP8: "vp8", client.H264: "(tv, smpte170m"} {
		t.Run(codec.String(), func(t *testing.T) {
			t.Parallel()
			r := prepare(t, source.Source{Name: file}, codec)
			r.start(func(client.Frame) {})
			r.await(5)
			var saved, log bytes.Buffer
			writer := recording.NewWriter(&saved)
			for _, f := range r.got()[0] {
				writer.Write(f.Frame)
			}
			writer.Flush()
			player := exec.Command("ffmpeg", strings.Fields("-i - -frames:v 1 -pix_fmt rgb24 -f rawvideo -")...)
			player.Stdin, player.Stderr = &saved, &log
			if got := testkit.Must(player.Output())[:3]; !within(got, []byte{0x28, 0xb4, 0x3c}, 5) || !strings.Contains(log.String(), named) {
				t.Errorf("it shows %v, and says: %s", got, &log)
			}
		})
	}
}

func TestOnlyAnInterlacedSourceIsDeinterlaced(t *testing.T) {
	const bar = ":r=50:d=0.2,geq=cb=128:cr=128:lum=if(between(X-12*N\\,60\\,120)\\,235\\,16),interlace=lowpass=0 -flags +ildct+ilme"
	for src, combed := range map[string]bool{
		"color=s=720x576" + bar:  false,
		"color=s=1088x864" + bar: false, // which is scaled
		"color=s=720x576:d=0.2,geq=cb=128:cr=128:lum=16+219*mod(Y\\,2)": true, // fine lines that are really there
	} {
		d := testkit.Must(open(t.Context(), source.Source{Name: generated(t, "flight.mkv", src+" -preset ultrafast")}))
		luma := testkit.Must(d.Next()).Pixels.I420[:d.Width*d.Height]
		d.End(nil)
		if got := !within(luma, luma[d.Width:], 32); got != combed {
			t.Errorf("%s: neighbouring rows differ: %v", src, got)
		}
	}
}
