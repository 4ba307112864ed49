package survey

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	resamples = 2000
	// tail is what a 95% interval leaves on each side.
	tail = 0.025
	// fewestCases is the least from which resampling can say anything.
	fewestCases = 10
)

// Interval is where a true difference lies, 19 times in 20.
type Interval struct {
	Low  float64 `json:"low"`
	High float64 `json:"high"`
	// Error is the difference's standard error.
	Error float64 `json:"standard_error"`
}

// resample draws n cases from n, with replacement, and says how often it drew
// each. It is cases that are drawn, since the viewers of one share its link and
// its camera, and are no independent evidence. The draws are always the same.
func resample(n int) [][]int {
	random := rand.New(rand.NewPCG(uint64(n), 0xb007))
	draws := make([][]int, resamples)
	for i := range draws {
		draws[i] = make([]int, n)
		for range n {
			draws[i][random.IntN(n)]++
		}
	}
	return draws
}

// intervalOf is the percentile bootstrap of a paired difference: both sides
// are worked out from the same draw, so how hard its cases are cancels out.
func intervalOf(ours, theirs statistic, draws [][]int) *Interval {
	var differences []float64
	var sum, squares float64
	for _, times := range draws {
		if d := ours(times) - theirs(times); !math.IsNaN(d) {
			differences, sum, squares = append(differences, d), sum+d, squares+d*d
		}
	}
	n := float64(len(differences))
	if n == 0 {
		return nil
	}
	slices.Sort(differences)
	cut := int(tail * n)
	return &Interval{differences[cut], differences[len(differences)-1-cut], math.Sqrt(max(0, squares/n-sum*sum/n/n))}
}
