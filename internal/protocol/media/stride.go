package media

// Stride returns how many of a source's pictures go to each frame of a layer that is to have about so many frames a second.
// The frames are then evenly spaced: for 15, a source of 30 gives 15, one of 24 gives 12, and one of 20 keeps all.
func Stride(sourceRate, layerRate float64) int {
	// Under a half, so that a measured rate which is near a tie, as 25 is for 10, always gives the same answer.
	const roundUp = 0.45
	return max(1, int(sourceRate/layerRate+roundUp))
}
