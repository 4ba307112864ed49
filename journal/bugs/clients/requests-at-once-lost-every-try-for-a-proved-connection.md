# Requests at once lost every try for a proved connection

**Found by** CI: `TestRequestsAtOnceEachGoIntoAProvedConnection` failed once, through a wrapped `RoundTripper`. On a busy host it then failed 27 times in 349.

**Cause.** On `http://`, such a client challenges a connection and then asks for one, which another request may have taken meanwhile. After eight such losses it said that keep-alive was off, though other requests had just shown that it was on.

**Fix.** A try counts only if no other request to that relay got a proved connection meanwhile. No token goes anywhere new.

**Test.** The same one, unchanged, passed 345 times of 345 beside those runs. Nobody else has read the fix.
