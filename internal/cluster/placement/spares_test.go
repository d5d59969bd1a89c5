package placement

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// Each letter is a server's room, and a dash is none.
func TestOnlyASiteThatAlwaysKeepsFourServersHasSpares(t *testing.T) {
	for rooms, want := range map[string]bool{
		"-----": false, "------": true, "aabbz": false, "aaabbz": false, "aabbcc": true, "aaabbbz": true, "aabbccz": false, "aaabbb": true,
	} {
		m := new(pb.SiteMap)
		for _, room := range strings.Split(rooms, "") {
			m.Servers = append(m.Servers, &pb.Server{Room: strings.Trim(room, "-")})
		}
		m.StartAt(version.UsesSpares)
		require.Equal(t, want, HasSpares(m), rooms)
		m.StartAt(version.UsesSpares - 1)
		require.False(t, HasSpares(m), rooms)
	}
}
