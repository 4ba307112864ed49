// Package container takes the video out of the containers that pipes and plain links bring: Matroska, NUT, AVI, IVF and YUV4MPEG2.
// It also follows the lengths by which any container's packets are chained, to find where one writer's stream ends and another's begins.
// It does no I/O.
package container
