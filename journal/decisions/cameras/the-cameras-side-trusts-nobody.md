# The camera's side trusts nobody

Three defaults of `steadycast camera` were unsafe, and the documents only warned of them. With real processes, on loopback:

| | before | after |
|---|---|---|
| Frames shown in 5 s of a push with the right key | not noted | 148 |
| The same with a wrong key | 148 | 0, and the caller's address is logged |
| An `rtsps://` mock with another's certificate | was sent the password | is sent nothing |
| `ps` | showed the password | shows the host |

ffmpeg still reads the video, since it copes with odd cameras. Each change is in the tap, and none depends on another for its gain.

## The key

ffmpeg's listeners only warn of a wrong path, and take one caller. So the check must come before ffmpeg is started, for many callers at once.

- **RTSP.** The tap reads requests until one names the path. ffmpeg wants consecutive `CSeq` numbers, so an `OPTIONS *` that the tap has answered is repeated to it.
  Video over UDP has no key, and ffmpeg's own ports for it are on every address, so it is refused with 461 unless `--open` is given. ffmpeg as a sender then tries TCP.
- **RTMP.** The key comes only after several turns. gortmplib plays the server until then, and ffmpeg is afterwards told the caller's bytes as they came.
  Passing on gortmplib's parsed messages would have narrowed the codecs to those it knows (read, not tried).
  *What failed:* parsing ffmpeg's answers, to pass its acknowledgements back. Every test passed, but at 8 Mbps all three real senders (ffmpeg, librtmp, GStreamer's `rtmp2sink`) were cut off within seconds.
  Which answer the parser refused was not traced. The tap now drops them all, and counts bytes itself: 80 to 88 frames in 3 s, on one connection.
- **What is a secret?** Only length can be judged. Sixteen characters keeps names such as `turbine-north` from passing for one.
  An address filter is no secret, so `udp://` with `sources=` takes `--open` too. `udp://127.0.0.1` used to listen on every address, as in ffmpeg.

## The certificate

The tap already ended TLS for RTSP and RTMP. For `https://`, ffmpeg 5.1 checks nothing, 9 refuses a camera's own certificate, and neither can pin.

| option | |
|---|---|
| Check by a call of our own first | Proves nothing about ffmpeg's call |
| Give ffmpeg `http://`, and add TLS in the proxy | Absolute URLs in redirects and playlists would have to be rewritten |
| **End ffmpeg's TLS in the proxy, and make each call ourselves** | Built. One check for all three schemes, the same in both versions. It needs a temporary file, for the certificate that ffmpeg is to trust |

## ffmpeg's arguments

ffmpeg 5.1 takes an input from a file only by its concat demuxer, which moves timestamps to zero, and we compare those across connections (reasoned, not tried). So each protocol has its own way:

- **RTSP and HTTP:** ffmpeg is given a bare URL, and the tap redirects it to the whole one. ffmpeg's own digest authentication stays.
  The HTTP redirect takes the proxy's key, which is in the environment. RTSP has no such key, so on Linux the caller's user is looked up in `/proc`.
- **RTMP, pulled:** each word of the path has a stand-in, which the tap puts back. It also signs Adobe's challenge anew. gortmplib's client was not used, since version 1.0.1 sends a fixed user's name in that answer.
- **SRT:** a passphrase only wraps the session's keys, so the tap wraps them anew in a stand-in, with gosrt's code. Video passes untouched, and libsrt keeps the timing that our ages rest on.
  *What failed:* a caller with `pbkeylen=32` got no picture. libsrt advertises one length of key and uses another, which gosrt's parser refuses. Each length is now tried.
  A wrong caller's handshake is dropped, so it now times out where libsrt would have named the reason. The agent's log names it.

The agent also overwrites its own argument, which covers commands and units that were written before `STEADYCAST_SOURCE`, but for the moment of starting.

## ffmpeg's answers leaked to the caller

The tap answers an RTMP caller itself, and a goroutine read ffmpeg's own answers to drop them. But the splice read the same connection, so whichever woke first got them, and now and then a caller was sent
a second set in the middle of the first. `TestAnRTMPPushIsAcknowledgedAndGoesOn` failed so once. There is now one reader, and the caller's `Write` drops them.
