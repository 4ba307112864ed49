# Ordinary HLS cameras were dark, and the log gave a false cause

**Found by** an independent test, from public bug reports. ffmpeg plays each of these, and the agent did not: a cookie with a comma, a space in a segment's query, and a camera in a range that `no_proxy` names. If every segment was refused, the log advised more keyframes, and the exit status was 0.

**Cause.** `net/http` quotes or drops unusual cookies, and escapes only a URL's path. The proxy's variables were read only by ffmpeg's rules. A connection that brought no first picture did not say why its last request had failed, and a segment that failed before the first picture counted only as a later start.

**Fix.** The jar is given names and values in hexadecimal, and they go back as they were set. A query's spaces and other unfit bytes are escaped. `no_proxy` may also have ranges and ports, and `http_proxy` needs no scheme. The log names the server's answer. A playlist that is given up, or stopped, with a segment that has failed three times and no picture, counts as a loss.

**Tests.** `TestAServerIsSentItsCookiesAsItSetThemAndAQueryThatItCanRead`, `TestTheOperatorsProxyIsAlsoChosenAsGoAndCurlWould` and `TestAPlaylistWhoseSegmentsAreAllRefusedIsALossWithItsTrueCause`. It costs nothing.
