package deepcopy

import (
	"encoding/json"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type route struct {
	At     time.Time
	Stops  []stop
	ByName map[string][]int
	Pair   [2]*int
	Next   *route
	None   []int
	Empty  []int
}

type stop struct {
	Name  string
	Marks []byte
}

func TestACopyIsEqualAndSharesNothing(t *testing.T) {
	const text = `{"At":"2027-01-10T10:00:00+01:00","Stops":[{"Marks":"AQ=="},{},{}],"ByName":{"a":[1],"b":[2]},"Pair":[1,null],"Next":{"Stops":[{"Name":"n"}]},"Empty":[]}`
	var value, again route
	require.NoError(t, json.Unmarshal([]byte(text), &value))
	require.NoError(t, json.Unmarshal([]byte(text), &again))
	copied := For[route]()(value)
	value.Stops[0].Marks[0], value.Stops[1].Name, value.ByName["a"][0], value.ByName["c"] = 9, "x", 9, nil
	*value.Pair[0], value.Next.Stops[0].Name = 9, "x"
	require.Equal(t, again, copied)
	require.Equal(t, cap(again.Stops), cap(copied.Stops))
}

func TestWhatMayBeNoTreeIsNotCopied(t *testing.T) {
	type hidden struct{ stop }
	require.Nil(t, For[big.Int]())
	require.Nil(t, For[struct{ Raw json.RawMessage }]())
	require.Nil(t, For[map[string]any]())
	require.Nil(t, For[hidden]())
	require.NotNil(t, For[struct{ At time.Time }]())
}
