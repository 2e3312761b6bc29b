package pipeline

import (
	"errors"
	"slices"
	"testing"
)

func TestStepsRunInOrderUntilOneFails(t *testing.T) {
	var stage Stage
	var ran []int
	failure := errors.New("the third step")
	for i := range 5 {
		err := stage.Next(func() error {
			if ran = append(ran, i); i == 2 {
				return failure
			}
			return nil
		})
		if errors.Is(err, failure) != (i > 2) {
			t.Errorf("starting step %d gave %v", i, err)
		}
	}
	if err := stage.Wait(); !errors.Is(err, failure) || !slices.Equal(ran, []int{0, 1, 2}) {
		t.Errorf("steps %v ran, and gave %v", ran, err)
	}
}
