# Events waited behind hung ones, or on a dead connection

**Found by** an independent test of the operator's tools, and of the specifications. While a receiver hung on 100 cameras' events, another's was not tried in 120 s. On an HTTP/2 connection that fell silent, an event took 244 s.

**Cause.** Sixteen requests were under way at once, the oldest first. A timeout in HTTP/2 ends the stream and keeps the connection.

**Fix.** First tries go before retries, and a request frees its place after half a second. The order alone would still have cost 94 s behind 100 first tries. A silent connection is pinged.

**Tests.** `TestCamerasWhoseEventsHangHoldUpNoOther`, `TestAnHTTP2ConnectionThatFallsSilentIsGivenUp`.

**Cost, and what is left.** A receiver that hangs can have 480 requests open.
