# A viewer stayed dark while its camera was behind a cut (open)

**How it showed.** Once, on three relays as real processes on a busy host. Relay 3 lost what it sent to the cluster for 4 s, and 10 ms later relay 2, which had the camera and the viewer, was paused for 0.5 s.
The camera went to relay 3 and stayed. The viewer, which had just lost its standby there, went to relay 1. It was told that nothing came from the camera until the cut healed, 4.3 s in all.

**Cause.** Not traced. A camera stays on a relay that is cut off while all whom it knows to watch are there, so this viewer should have followed it, and did not.

**Test.** None yet. The two faults were simulated some 400 times: for each pair of relays, with NATS and without, and after the restarts and cuts that might have cost the viewer its standby. No failover was late.
