package survey

import (
	"math"
	"math/rand/v2"
)

const (
	resamples = 2000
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

// intervalAround is Student's interval, with a standard error from the bootstrap.
// Both sides are worked out from the same draw, so how hard its cases are cancels
// out. The bootstrap's own percentiles cry wolf too often when a few cases make
// the whole difference, as they mostly do: see journal/decisions/lab/survey.md.
func intervalAround(difference float64, ours, theirs statistic, draws [][]int) *Interval {
	var count, sum, squares float64
	for _, times := range draws {
		if d := ours(times) - theirs(times) - difference; !math.IsNaN(d) {
			count, sum, squares = count+1, sum+d, squares+d*d
		}
	}
	if count == 0 {
		return nil
	}
	freedom := float64(len(draws[0]) - 1)
	variance := max(0, squares-sum*sum/count) / count * (freedom + 1) / freedom
	margin := student(freedom) * math.Sqrt(variance)
	return &Interval{difference - margin, difference + margin, math.Sqrt(variance)}
}

// student is the 97.5th percentile of Student's t, by Fisher's expansion
// (Abramowitz and Stegun, 26.7.5). From ten cases on it is right to 0.2%.
func student(freedom float64) float64 { return 1.96 + 2.372/freedom + 2.823/(freedom*freedom) }
