// Package awake keeps cores from sleeping, for runs that are judged by the real clock.
//
// A virtual core that sleeps gives its turn on the host away, and on a busy host it waits for up to half a second
// to have another. A cluster of lightly loaded processes sleeps and wakes thousands of times a second, so it meets
// every such wait. See journal/bugs/lab/a-drill-that-stalled.md.
package awake
