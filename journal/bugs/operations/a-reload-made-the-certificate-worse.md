# A change of settings made the certificate worse

**Found by** independent tests of `e0295162`, on real processes against Pebble. Each of their five cases passes with the fixes.

| How it showed | The cause | The fix |
|---|---|---|
| After a reload with another authority, a gateway went back to the old authority's certificate | Both processes share a file, and each took whatever was newer. The old one then ordered another, and the new one took that | A process does not give up a certificate that fits its settings for one that does not. So the old one orders nothing |
| A reload with a new first name refused every RTMPS pilot | The folder is named after the first name | The other folders' certificates are served for names that have no other |
| A relay served its own name with a former authority's certificate | It chose the one that ends last | A valid one of the present authority comes first |
| The shared name's certificate ended, and no alert fired | The metric was of the first name alone | It is the earliest end among the names that have a certificate |

The tests are in `internal/server/acme/settings_test.go`, one for each row. No file's format or place has changed.

**What remains.** A replaced process whose own certificate falls due while it drains still renews that, and saves it. The new process does not take it, but its next start serves it until a new one has come.
