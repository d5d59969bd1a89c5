package fifo_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/proptest"
)

func TestAQueueActsLikeASlice(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
		queue, model := fifo.In(make([]int, 2)), []int{}
		for item, pushes := range rapid.SliceOf(rapid.Bool()).Draw(t, "pushes") {
			switch {
			case pushes || len(model) == 0:
				queue.Push(item)
				model = append(model, item)
			case item%3 == 0:
				require.Equal(t, model[len(model)-1], queue.PopNewest())
				model = model[:len(model)-1]
			default:
				require.Equal(t, model[0], queue.First())
				require.Equal(t, model[0], queue.Pop())
				model = model[1:]
			}
			require.Equal(t, model, queue.Items())
			require.Equal(t, len(model), queue.Len())
		}
	})
}

func TestAWindowActsLikeAMap(t *testing.T) {
	proptest.Check(t, func(t *rapid.T) {
		window, model, next := fifo.WindowFrom[uint64](5), map[uint64]*uint64{}, uint64(5)
		for _, tag := range rapid.SliceOf(rapid.Uint64Max(16)).Draw(t, "tags") {
			require.Equal(t, model[tag], window.Find(tag))
			if model[tag] != nil {
				window.Remove(tag)
				delete(model, tag)
			} else {
				model[next] = new(next)
				require.Equal(t, next, window.Add(model[next]))
				next++
			}
			require.Equal(t, len(model), window.Len())
		}
		first, last := rapid.Uint64Max(next+1).Draw(t, "first"), rapid.Uint64Max(next+1).Draw(t, "last")
		between := window.Between(first, last)
		for tag, item := range model {
			require.Equal(t, first <= tag && tag <= last, slices.Contains(between, item))
		}
		for item := range window.All {
			require.Same(t, model[*item], item)
			window.Remove(*item)
		}
		require.Zero(t, window.Len())
	})
}
