package seeded

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestOnlyACallThatStandsExplainsAServersState(t *testing.T) {
	const drain, undrain, remove = tesselv1.Admin_DrainServer_FullMethodName, tesselv1.Admin_UndrainServer_FullMethodName, tesselv1.Admin_RemoveServer_FullMethodName
	type call func(method string) (end func(error))
	unanswered, refused := context.DeadlineExceeded, refusal.New(refusal.WrongState, "it cannot be spared")
	for name, c := range map[string]struct {
		play     func(call)
		possible []string
	}{
		"no call":                   {func(call) {}, []string{active}},
		"unanswered":                {func(c call) { c(drain)(unanswered) }, []string{active, draining}},
		"refused":                   {func(c call) { c(remove)(refused) }, []string{active}},
		"unanswered, and overruled": {func(c call) { c(drain)(unanswered); c(undrain)(nil) }, []string{active}},
		"at the same time":          {func(c call) { end := c(drain); c(undrain)(nil); end(nil) }, []string{active, draining}},
		"a drain during a removal":  {func(c call) { c(remove)(nil); c(drain)(nil) }, []string{draining, leaving}},
	} {
		var l ledger
		c.play(func(method string) func(error) { return l.begin(method, &tesselv1.ServerRequest{Server: "s1"}) })
		var possible []string
		for _, state := range []string{active, draining, leaving} {
			if l.explain("s1", active, state) == nil {
				possible = append(possible, state)
			}
		}
		require.Equal(t, c.possible, possible, name)
	}
}
