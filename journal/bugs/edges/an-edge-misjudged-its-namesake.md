# An edge misjudged the cluster's publisher of the same name

Found by an independent test of edges, after the change that lets the cluster's publisher outrank an edge's.

**How it showed.** While the cluster's main was late, the edge was dark beside its own healthy camera. After the main's death its own took 3.3 s. Its list never said `contested`. And a camera under an edge's token of rank 3 was lost for good to a spare of rank 1, after a restart. A failover to a relay of the edge that had restarted showed the lower rank for 2 to 4 s.

**The causes.** The edge took any holder that the cluster named for sending, as of that moment. It compared that one's rank with the camera's own token, where the cluster compares it with the edge's, and a camera that is outranked is not forwarded. Neither list knew of the other side's loser. A relay that may publish the name took the cluster's listing for its own camera, though that was not being forwarded.

**The fix.** A holder outranks only within 1.5 s of its last timely video, and only if its rank is above both tokens'. The cluster's other publishers are entered as withheld, so they are named and displace nobody. The edge marks its own outranked cameras in its lists, and asks after any listed name that it is not showing itself. On real processes its own is shown 1.7 s after the main falls behind, and 2.2 s after its death.

**The tests.** `TestAnEdgeShowsItsOwnCameraWhileTheClustersIsLateOrGone` and `TestAnEdgesCameraHasTheRankOfTheEdgesToken`.

**What is left.** The cluster's list does not say `contested` of an edge's camera that it outranks, since that is not forwarded. The edge's operator's page does not name it either.
