# Pages reloaded in a new network namespace

**How it showed.** Now and then a browser test's page reloaded itself within 3 s of the start of `scripts/own-network`, and the test lost its hold on it.

**Cause.** Linux gives each end of a new veth pair a link-local IPv6 address, once it has found no duplicate. `ip monitor` showed that 1.5 to 2 s after the start. Chromium takes a new address for a change of network, and fails the requests that are under way.
The page reloads when one of its scripts has failed and can then be fetched, which is right for an inspector too.

**Fix.** The pair gets no such addresses. `ip monitor` then shows no change after the command starts.
