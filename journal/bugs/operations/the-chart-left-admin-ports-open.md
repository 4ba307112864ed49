# The chart left the admin ports open

**Found by** a review. With no `monitoringNamespace`, every pod of the Kubernetes cluster could fetch metrics and profiles. It also let Helm read the camera `0012` of a group as `10`.

**Cause.** The NetworkPolicy was made only if a namespace was named. The schema took anything for a group.

**Fix.** The policy is always made, and admits no pod to that port unless a namespace is named. It lets relays reach each other's `bus-listen`. The schema refuses a camera that is no text.

**Test.** `TestTheAdminPortsAreOpenOnlyToANamespaceThatIsNamed`, `TestACameraThatHelmHasReadAsANumberIsRefused`.

**Cost.** A site that is scraped must name its namespace. A group whose own name is `007` with no quotes is `7` before the chart sees it, so only the comment in `values.yaml` guards that.
