package segment

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPageFindsExactlyItsSubjects(t *testing.T) {
	name := func(i int) string { return fmt.Sprintf("bay/%03d", i) }
	for count := 1; count <= 3*restartEvery+1; count++ {
		var x index
		for i := range count {
			x.add([]byte(name(2*i+1)), &record{after: uint64(i)})
		}
		x.endPage()
		c, err := checkPage(x.pages, name(1))
		require.NoError(t, err)
		var scratch page
		for i := range 2*count + 1 {
			value, found := c.find(name(i), &scratch)
			require.Equal(t, i%2 == 1, found, "%s among %d", name(i), count)
			if found {
				require.Equal(t, []byte{byte(i / 2)}, value)
			}
		}
		_, err = checkPage(x.pages, name(0))
		require.ErrorIs(t, err, ErrDamaged)
		x.pages[0]++
		_, err = checkPage(x.pages, name(1))
		require.ErrorIs(t, err, ErrDamaged)
	}
}

func TestKeptPagesAreBounded(t *testing.T) {
	var ps pages
	for i := range int64(100) {
		key, p := pageKey{at: i / 2}, &checkedPage{size: cachedPageBytes / 8}
		ps.keep(key, p)
		require.NotNil(t, ps.get(key))
	}
	require.Len(t, ps.kept, 8)
	require.Equal(t, cachedPageBytes, ps.size)
}
