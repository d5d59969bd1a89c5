package fifo_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessel-freight/tessel/internal/fifo"
)

func TestAQueueActsLikeASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		queue, model := fifo.In(make([]int, 2)), []int{}
		for item, pushes := range rapid.SliceOf(rapid.Bool()).Draw(t, "pushes") {
			if pushes || len(model) == 0 {
				queue.Push(item)
				model = append(model, item)
			} else {
				require.Equal(t, model[0], queue.First())
				require.Equal(t, model[0], queue.Pop())
				model = model[1:]
			}
			require.Equal(t, model, queue.Items())
			require.Equal(t, len(model), queue.Len())
		}
	})
}
