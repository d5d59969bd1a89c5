package shard_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// keyRows has rows that a scan meets, and says of each whether a lookup finds it.
type keyRows struct {
	shard.Reader
	found map[string]bool
}

func (k keyRows) Get(key []byte) ([]byte, bool, error) { return nil, k.found[string(key)], nil }

func (k keyRows) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(k.found)) {
		if key >= string(from) && key < string(to) && !visit([]byte(key), nil) {
			break
		}
	}
	return nil
}

var twoGenerations = &pb.Slice{Keys: shard.KeyGenerations{Open: 2}.LiveRows()}

func TestEveryKeyOfADisputedSliceIsNamedOnce(t *testing.T) {
	rows := keyRows{found: map[string]bool{}}
	for i := range 10_000 {
		rows.found[fmt.Sprint(string(twoGenerations.Keys[i%2]), i)] = true
	}
	var named []string
	for after := []byte(nil); len(named) < len(rows.found); {
		names, err := shard.NameKeys(rows, twoGenerations, after)
		require.NoError(t, err)
		require.NotEmpty(t, names)
		for _, after = range names {
			named = append(named, string(after))
		}
	}
	require.Equal(t, slices.Sorted(maps.Keys(rows.found)), named)
}

func TestAKeyThatIsScannedButNotFoundIsDamage(t *testing.T) {
	_, err := shard.NameKeys(keyRows{found: map[string]bool{string(twoGenerations.Keys[0]) + "changed": false}}, twoGenerations, nil)
	require.ErrorContains(t, err, "not found under its key")
}
