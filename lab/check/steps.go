package check

import (
	"iter"
	"slices"
	"sort"
	"time"
)

// Step is a value that holds from At until the next Step.
type Step[T any] struct {
	At    time.Duration
	Value T
}

// Steps is a quantity that changes at moments. Before the first it is zero.
type Steps[T comparable] []Step[T]

// set makes value hold from at, which is no earlier than the last step.
func (s *Steps[T]) set(at time.Duration, value T) {
	if n := len(*s); n > 0 && (*s)[n-1].At == at {
		*s = (*s)[:n-1]
	}
	if n := len(*s); n == 0 || (*s)[n-1].Value != value {
		*s = append(*s, Step[T]{at, value})
	}
}

// At returns the value that holds at t.
func (s Steps[T]) At(t time.Duration) (value T) {
	if i := sort.Search(len(s), func(i int) bool { return s[i].At > t }); i > 0 {
		return s[i-1].Value
	}
	return value
}

// Spans yields each value with the time for which it holds, up to end.
func (s Steps[T]) Spans(end time.Duration) iter.Seq2[Span, T] {
	return func(yield func(Span, T) bool) {
		for i, step := range s {
			to := end
			if i+1 < len(s) {
				to = min(to, s[i+1].At)
			}
			if step.At >= end || !yield(Span{step.At, to}, step.Value) {
				return
			}
		}
	}
}

// where returns the times at which the value passes test.
func (s Steps[T]) where(test func(T) bool) (ts Times) {
	for span, value := range s.Spans(forever) {
		ts.addIf(test(value), span)
	}
	return ts
}

func (s Steps[T]) moments() []time.Duration {
	moments := make([]time.Duration, len(s))
	for i, step := range s {
		moments[i] = step.At
	}
	return moments
}

// cut yields the pieces into which moments, in any order, divide whole.
func cut(whole Span, moments []time.Duration) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		from := whole.From
		for _, t := range slices.Sorted(slices.Values(moments)) {
			if t > from && t < whole.To {
				if !yield(Span{from, t}) {
					return
				}
				from = t
			}
		}
		if from < whole.To {
			yield(Span{from, whole.To})
		}
	}
}
