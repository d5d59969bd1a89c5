package chain

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPairHasTheHashesOfItsTwoEntries(t *testing.T) {
	noise, p := rand.NewChaCha8([32]byte{}), new(Pair)
	random, bytes := rand.New(noise), make([]byte, 2*mostPairBytes)
	for size := range mostPairBytes + 10 {
		var first, second Hash
		for _, part := range [][]byte{first[:], second[:], bytes} {
			_, _ = noise.Read(part)
		}
		a, b := bytes[:size], bytes[len(bytes)-random.IntN(min(2*size+2, len(bytes))):]
		gotA, gotB := p.Next(&first, a, &second, b)
		require.Equal(t, [2]Hash{Next(first, a), Next(second, b)}, [2]Hash{gotA, gotB}, "%d and %d bytes", len(a), len(b))
	}
}

func BenchmarkTwoEntries(b *testing.B) {
	var first, second Hash
	entry := make([]byte, 290)
	b.Run("in-turn", func(b *testing.B) {
		for b.Loop() {
			first, second = Next(first, entry), Next(second, entry)
		}
	})
	b.Run("pair", func(b *testing.B) {
		for p := new(Pair); b.Loop(); {
			first, second = p.Next(&first, entry, &second, entry)
		}
	})
}
