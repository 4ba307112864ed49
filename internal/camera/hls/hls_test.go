package hls

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

const unavailable = tap.Status(http.StatusServiceUnavailable)

func inVirtualTime(t *testing.T, name string, test func(*testing.T, *packager)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, newPackager()) }) })
}

// silent is an answer that brings no more.
type silent struct{ context.Context }

func (s silent) Read([]byte) (int, error) { <-s.Done(); return 0, s.Err() }

func TestASegmentThatFailsIsAskedForAgain(t *testing.T) {
	half := func(then io.Reader) io.Reader { return io.MultiReader(bytes.NewReader(video(9)[:1000]), then) }
	for name, fault := range map[string]func(context.Context) (*http.Response, error){
		"503":           func(context.Context) (*http.Response, error) { return nil, unavailable },
		"404":           func(context.Context) (*http.Response, error) { return nil, tap.Status(http.StatusNotFound) },
		"no answer":     func(ctx context.Context) (*http.Response, error) { <-ctx.Done(); return nil, ctx.Err() },
		"an error page": func(context.Context) (*http.Response, error) { return whole("<html>Try again"), nil },
		"nothing":       func(context.Context) (*http.Response, error) { return whole(""), nil },
		"a stall":       func(ctx context.Context) (*http.Response, error) { return answerOf(half(silent{ctx}), -1), nil },
		"a break": func(context.Context) (*http.Response, error) {
			return answerOf(half(iotest.ErrReader(io.ErrUnexpectedEOF)), len(video(9))), nil
		},
	} {
		inVirtualTime(t, name, func(t *testing.T, p *packager) {
			p.fault = func(ctx context.Context, path string, nth int) (*http.Response, error) {
				if path == "s9.ts" && nth <= 2 {
					return fault(ctx)
				}
				return nil, nil
			}
			p.follow(t, 20).want(t, 20)
		})
	}
	inVirtualTime(t, "a break that passes for the end", func(t *testing.T, p *packager) {
		p.fault = func(_ context.Context, path string, nth int) (*http.Response, error) {
			if path == "s9.ts" && nth == 1 {
				return answerOf(half(strings.NewReader("")), -1), nil
			}
			return nil, nil
		}
		p.follow(t, 20).want(t, 20)
	})
}

func TestASegmentThatNeverComesIsToldAsLostAndCostsNoOther(t *testing.T) {
	for _, window := range []int{1, 3, 6, 1000} {
		for _, begins := range []bool{false, true} {
			inVirtualTime(t, fmt.Sprint(window, begins), func(t *testing.T, p *packager) {
				p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
					if path == "s0.ts" { // by when three have been listed
						p.window = window
					}
					if path != "s9.ts" {
						return nil, nil
					} else if begins {
						return answerOf(io.MultiReader(bytes.NewReader(video(9)[:1000]), iotest.ErrReader(io.ErrUnexpectedEOF)), -1), nil
					}
					return nil, unavailable
				}
				p.follow(t, 40).want(t, 40, 9)
			})
		}
	}
}

func TestAFinishedPlaylistIsReadThoughItsFirstSegmentIsMissing(t *testing.T) {
	inVirtualTime(t, "", func(t *testing.T, p *packager) {
		p.name = func(n int) string { return fmt.Sprintf("%s10:40:%02d.ts", []string{"", "at"}[n%2], n) }
		p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
			if path == "live.m3u8" {
				return whole(p.list(3) + "#EXT-X-ENDLIST"), nil
			} else if path == p.name(0) {
				return nil, tap.Status(http.StatusNotFound)
			}
			return nil, nil
		}
		p.follow(t, 6).want(t, 3, 0)
	})
}

func TestAnOutageLosesOnlyWhatThePlaylistHasDropped(t *testing.T) {
	for back, lost := range map[int][]int{14: nil, 16: nil, 19: {10, 11, 12}} {
		inVirtualTime(t, fmt.Sprint(back), func(t *testing.T, p *packager) {
			p.fault = func(context.Context, string, int) (*http.Response, error) {
				if made := p.made(0); made > 10 && made < back {
					return nil, unavailable
				}
				return nil, nil
			}
			p.follow(t, 30).want(t, 30, lost...)
		})
	}
}

func TestARestartOfTheMediaSequenceIsFollowed(t *testing.T) {
	since := func(at, n int) int {
		if n >= at {
			return n - at
		}
		return n
	}
	for name, restart := range map[string]func(*packager, int){
		"numbers begin again": func(p *packager, at int) {
			p.number = func(n int) int { return since(at, n) + 1000*min(1, max(0, at-n)) }
		},
		"names do too": func(p *packager, at int) {
			p.number = func(n int) int { return since(at, n) }
			p.name = func(n int) string { return fmt.Sprintf("s%d.ts", since(at, n)) }
		},
		"numbers go by the time of day": func(p *packager, at int) {
			p.number = func(n int) int { return n + 1e12*min(1, n/at) }
		},
		"numbers go back by two": func(p *packager, at int) {
			p.number = func(n int) int { return n - 2*min(1, n/at) }
		},
	} {
		for _, at := range []int{4, 7, 10, 30} {
			inVirtualTime(t, fmt.Sprint(name, " at ", at), func(t *testing.T, p *packager) {
				restart(p, at)
				p.restarts = []int{at}
				f := p.follow(t, 40)
				f.want(t, 40)
				for n, s := range f.segments {
					if s.Discontinuous != (n == at) {
						t.Errorf("segment %d is discontinuous: %v", n, s.Discontinuous)
					}
				}
			})
		}
	}
}

func TestAPackagerThatPlaysTheSameFilmAgainIsFollowed(t *testing.T) {
	inVirtualTime(t, "", func(t *testing.T, p *packager) {
		p.restarts, p.number, p.bytes = []int{10}, func(n int) int { return n % 10 }, func(n int) []byte { return video(n % 10) }
		p.name = func(n int) string { return fmt.Sprintf("s%d.ts", n%10) }
		if f := p.follow(t, 20); len(f.got) != 20 || !slices.Equal(f.got[:10], f.got[10:]) {
			t.Errorf("it gives %v", f.got)
		}
	})
}

func TestNoSegmentIsGivenTwice(t *testing.T) {
	for _, ago := range []time.Duration{length, 3 * length, 9 * length} {
		inVirtualTime(t, fmt.Sprint("a cache answers with the list of ", ago, " before"), func(t *testing.T, p *packager) {
			p.fault = func(_ context.Context, path string, nth int) (*http.Response, error) {
				if path == "live.m3u8" && nth%3 == 0 && p.made(ago) > 3 {
					return whole(p.list(p.made(ago))), nil
				}
				return nil, nil
			}
			p.follow(t, 40).want(t, 40)
		})
	}
	inVirtualTime(t, "each list has new tokens", func(t *testing.T, p *packager) {
		p.name = func(n int) string { return fmt.Sprintf("s%d.ts?token=%d", n, p.asked["live.m3u8"]) }
		if p.follow(t, 20).want(t, 20); p.asked["s9.ts"] != 1 {
			t.Errorf("a segment is asked for %d times", p.asked["s9.ts"])
		}
	})
	inVirtualTime(t, "its segments are numbered anew", func(t *testing.T, p *packager) {
		p.number = func(n int) int { return n - 3*min(1, p.made(0)/11) }
		p.follow(t, 20).want(t, 20)
	})
	inVirtualTime(t, "it has ended", func(t *testing.T, p *packager) {
		p.window = 100
		p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
			if path == "live.m3u8" && p.made(0) >= 10 {
				return whole(p.list(10) + "#EXT-X-ENDLIST\n"), nil
			}
			return nil, nil
		}
		p.follow(t, 100).want(t, 10)
	})
}

func TestASegmentIsFetchedSoonAfterItIsListedAndTheListIsSeldomAskedFor(t *testing.T) {
	for seed := range uint64(10) {
		inVirtualTime(t, fmt.Sprint(seed), func(t *testing.T, p *packager) {
			const made = 300
			p.began = p.began.Add(-time.Duration(rand.New(rand.NewPCG(seed, 0)).Int64N(int64(length))))
			f := p.follow(t, made)
			f.want(t, made)
			least := time.Hour
			for n := 3; n < made; n++ {
				waited, said := f.at[n].Sub(p.began.Add(time.Duration(n-2)*length)), f.segments[n].Waited
				if least = min(least, said); waited > shortestPoll || said < waited {
					t.Fatalf("segment %d has waited for %v, and is said to have for up to %v", n, waited, said)
				}
			}
			if asked := p.asked["live.m3u8"]; asked > made*3/2 || least > shortestPoll {
				t.Errorf("it asks %d times for %d segments, and knows of no wait below %v", asked, made, least)
			}
		})
	}
}

func TestTheBestRenditionIsTaken(t *testing.T) {
	for rule, variants := range map[string][]string{
		"the largest":                  {"BANDWIDTH=9,RESOLUTION=80x48", "*BANDWIDTH=5,RESOLUTION=160x96", "BANDWIDTH=1,RESOLUTION=96x64"},
		"then the richest":             {"BANDWIDTH=1,RESOLUTION=80x48", "*BANDWIDTH=5,RESOLUTION=80x48"},
		"also if a size is not stated": {"BANDWIDTH=1,RESOLUTION=80x48", "*BANDWIDTH=5"},
		"never sound alone":            {`BANDWIDTH=9,CODECS="mp4a.40.2"`, `*BANDWIDTH=5,CODECS="mp4a.40.2,avc1.42c00d"`},
		"one that can be checked":      {`BANDWIDTH=9,RESOLUTION=160x96,CODECS="av01.0.00M.08"`, `*BANDWIDTH=5,RESOLUTION=80x48,CODECS="hvc1.1.6.L30.90"`},
		"one that exists":              {"BANDWIDTH=1", "*BANDWIDTH=5", "!BANDWIDTH=9"},
	} {
		inVirtualTime(t, rule, func(t *testing.T, p *packager) {
			master := "#EXTM3U\n"
			for _, v := range variants {
				name := map[byte]string{'*': "best", '!': "absent", 'B': "lesser"}[v[0]]
				master += "#EXT-X-STREAM-INF:" + strings.TrimLeft(v, "*!") + "\n\n" + name + ".m3u8\n"
			}
			p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
				if path == "absent.m3u8" {
					return nil, tap.Status(http.StatusNotFound)
				} else if path == "live.m3u8" {
					return whole(master), nil
				}
				return nil, nil
			}
			if p.follow(t, 5).want(t, 5); p.asked["lesser.m3u8"] > 0 {
				t.Error("another is asked for")
			}
		})
	}
}

func TestASessionThatHasEndedIsBegunAgainInItsPlace(t *testing.T) {
	inVirtualTime(t, "", func(t *testing.T, p *packager) {
		p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
			session := fmt.Sprintf("%d.m3u8", p.made(0)/10)
			if path == "live.m3u8" {
				return whole("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n" + session), nil
			} else if strings.HasSuffix(path, ".m3u8") && path != session {
				return nil, tap.Status(http.StatusForbidden)
			}
			return nil, nil
		}
		p.follow(t, 35).want(t, 35)
	})
}

func TestAPlaylistsTagsAreRead(t *testing.T) {
	p := testkit.Must(parse([]byte("\ufeff"+strings.ReplaceAll(`#EXTM3U
#EXT-X-TARGETDURATION:0
#EXT-X-MEDIA-SEQUENCE:20270108104012
#EXT-X-MAP:URI="one.mp4",BYTERANGE="10@5"
#EXT-X-KEY:METHOD=AES-128,URI="key"
#EXT-X-PROGRAM-DATE-TIME:2027-01-08T12:40:12.5+0200
#EXTINF:0.4
#EXT-X-BYTERANGE:90@15
all.mp4
#EXT-X-KEY:METHOD=AES-128,URI="key",IV=0x1F
#EXTINF:0.4,a title
#EXT-X-BYTERANGE:70
all.mp4
#EXT-X-DISCONTINUITY
#EXT-X-KEY:METHOD=NONE
#EXT-X-MAP:URI="two.mp4"
#EXTINF:0.4,
last.mp4
#EXT-X-ENDLIST`, "\n", " \r\n")), nil))
	var got []string
	for _, e := range p.segments {
		got = append(got, fmt.Sprintf("%d %s+%d %s+%d %x %s %v", e.number%100, e.name(), e.length, e.init.name(), e.init.length, e.key.iv[14:], e.date.UTC().Format("15:04:05.0"), e.key.method != ""))
	}
	want := []string{"12 all.mp4@15+90 one.mp4@5+10 d54c 10:40:12.5 true", "13 all.mp4@105+70 one.mp4@5+10 001f 10:40:12.9 true", "14 last.mp4@0+0 two.mp4@0+0 d54e 00:00:00.0 false"}
	if !slices.Equal(got, want) || !p.ended || p.target != 400*time.Millisecond {
		t.Errorf("got %q, of up to %v", got, p.target)
	}
}

func TestAnEncryptedRangeIsReadHoweverItsBytesAreCutUp(t *testing.T) {
	secret := []byte("sixteen letters.")
	for size := range 40 {
		plain, padding := video(1)[:size], aes.BlockSize-size%aes.BlockSize
		sealed := append(bytes.Clone(plain), bytes.Repeat([]byte{byte(padding)}, padding)...)
		cipher.NewCBCEncrypter(testkit.Must(aes.NewCipher(secret)), make([]byte, aes.BlockSize)).CryptBlocks(sealed, sealed)
		f := fetcher{get: func(_ context.Context, u *url.URL, _ string) (*http.Response, error) {
			answer := answerOf(iotest.OneByteReader(strings.NewReader("before"+string(sealed)+"after")), -1) // it knows no ranges
			if u.Path == "/key" {
				answer = whole(string(secret))
			}
			answer.Request = &http.Request{URL: u}
			return answer, nil
		}}
		r := resource{base: &url.URL{Path: "/"}, uri: "all", offset: 6, length: uint64(len(sealed)), key: key{method: "AES-128", uri: "key"}}
		if got, _, err := f.whole(t.Context(), r, time.Hour); err != nil || !bytes.Equal(got, plain) {
			t.Errorf("of %d bytes it gives %q: %v", size, got, err)
		}
		r.length--
		if _, _, err := f.whole(t.Context(), r, time.Hour); err != errPadding {
			t.Errorf("one of %d bytes that is cut short ends with %v", size, err)
		}
	}
}

// Whatever two lists say, the second is placed after the first.
func FuzzPosition(f *testing.F) {
	const one = "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:5\n#EXTINF:1,\na\n#EXT-X-BYTERANGE:1@2\nb\n"
	f.Add(one, one+"c\n")
	f.Add(one, "#EXTM3U\nb\n#EXT-X-ENDLIST\n")
	f.Fuzz(func(t *testing.T, first, second string) {
		p := position{lost: func(error) {}}
		for _, text := range []string{first, second, first} {
			list, err := parse([]byte(text), nil)
			if err != nil || len(list.segments) == 0 {
				return
			}
			if p.list == nil {
				p.begin(time.Time{}, list)
			} else if e, was, doubted := p.witness(list); doubted {
				p.confirm(e, was)
			}
			if p.follow(time.Time{}.Add(time.Minute), list); len(p.wanted) > 0 {
				p.done(checksum{}, true)
			}
		}
	})
}

func TestAnOldCopyFromBeforeARestartIsNotTakenForAnother(t *testing.T) {
	const at = 20
	for name, by := range map[string]int{"numbers begin again": -1000 - at, "numbers leap": 1e12} {
		for _, ago := range []time.Duration{2 * length, 4 * length} {
			inVirtualTime(t, fmt.Sprint(name, ago), func(t *testing.T, p *packager) {
				p.restarts, p.number = []int{at}, func(n int) int { return 1000 + n + by*min(1, n/at) }
				p.fault = func(_ context.Context, path string, nth int) (*http.Response, error) {
					if path == "live.m3u8" && nth%3 > 0 && p.made(0) > at+1 && p.made(ago) <= at+1 {
						return whole(p.list(p.made(ago + time.Duration(2-nth%3)*length))), nil
					}
					return nil, nil
				}
				p.follow(t, 40).want(t, 40)
			})
		}
	}
}

func TestFilesThatAreReadAsTheyAreWrittenCostNoSegment(t *testing.T) {
	for cut := range len("#EXTINF:2.0,\ns12.ts\n") {
		inVirtualTime(t, fmt.Sprint("a list lacks ", cut), func(t *testing.T, p *packager) {
			once := true
			p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
				if list := p.list(13); path == "live.m3u8" && p.made(0) == 13 && once {
					once = false
					return whole(list[:len(list)-cut]), nil
				}
				return nil, nil
			}
			p.follow(t, 40).want(t, 40)
		})
	}
	inVirtualTime(t, "a segment", func(t *testing.T, p *packager) {
		p.fault = func(_ context.Context, path string, nth int) (*http.Response, error) {
			if path == "s9.ts" && nth == 1 {
				return whole(string(video(9)[:1000])), nil
			}
			return nil, nil
		}
		p.follow(t, 20).want(t, 20)
	})
	box := func(kind string) string { return "\x00\x00\x00\x0c" + kind + "body" }
	fragment := box("moof") + box("mdat")
	for size := 8; size <= len(fragment); size++ {
		inVirtualTime(t, fmt.Sprint("MP4 has ", size), func(t *testing.T, p *packager) {
			p.fault = func(_ context.Context, path string, nth int) (*http.Response, error) {
				if nth == 1 {
					return whole(fragment[:size]), nil
				}
				return whole(fragment), nil
			}
			c := Config{Get: p.get, URL: &url.URL{Path: "/"}, Failed: func(error) {}}
			f := testkit.Must(Follow(t.Context(), c, []byte(p.list(3)+"#EXT-X-ENDLIST\n"), c.URL))
			got, err := io.ReadAll(testkit.Must(f.Next(t.Context())))
			if again := p.asked["s0.ts"] > 1; err != nil || string(got) != fragment || again != (size < len(fragment)) {
				t.Errorf("it gives %q after %d requests: %v", got, p.asked["s0.ts"], err)
			}
		})
	}
	inVirtualTime(t, "no list ends its last line", func(t *testing.T, p *packager) {
		p.fault = func(_ context.Context, path string, _ int) (*http.Response, error) {
			if path == "live.m3u8" {
				return whole(strings.TrimSpace(p.list(p.made(0)))), nil
			}
			return nil, nil
		}
		p.follow(t, 20).want(t, 20)
	})
}
