//go:build long

package test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func TestATractorsConsoleAsksForItsToken(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	tractor, _ := s.startTractor()
	give := func(token string) {
		act(b, chromedp.SendKeys("main input", token+"\r"))
	}
	b.open(tractor.API, "")
	b.awaitText("main", "needs its API token")
	require.NotContains(t, b.text("body"), "yard")
	b.snap("token")
	give("a guess")
	b.awaitText("main", "is not this tractor")
	give(" " + apiToken(t, tractor))
	b.awaitText(card("Who it is"), "tractor")
	b.open(tractor.API, "")
	b.awaitText(card("Who it is"), "tractor")
}
