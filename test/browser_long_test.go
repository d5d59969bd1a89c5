//go:build long

package test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

// browser is one tab of headless Chromium. It fails its test if a script throws, the
// page's policy is broken, or a request goes anywhere but to loopback.
type browser struct {
	t   *testing.T
	ctx context.Context

	mu         sync.Mutex
	complaints []string
}

func startBrowser(t *testing.T) *browser {
	path, err := exec.LookPath(cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
	require.NoError(t, err, "install Chromium, or name it in CHROMIUM")
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.StartTimeout(patience),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	b := &browser{t: t}
	b.ctx, stop = chromedp.NewContext(ctx, chromedp.WithListener(b.observe))
	t.Cleanup(func() {
		if t.Failed() {
			text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
			t.Logf("the page says:\n%s", text)
		}
		stop()
		require.Empty(t, b.takeComplaints())
	})
	require.NoError(t, chromedp.Do(b.ctx, chromedp.EmulateViewport(1200, 760)))
	return b
}

func (b *browser) observe(event any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch event := event.(type) {
	case *runtime.EventExceptionThrown:
		b.complaints = append(b.complaints, event.ExceptionDetails.Exception.Description)
	case *log.EventEntryAdded:
		if event.Entry.Source == log.EntrySourceSecurity {
			b.complaints = append(b.complaints, event.Entry.Text)
		}
	case *network.EventRequestWillBeSent:
		if !strings.HasPrefix(event.Request.URL, "http://127.0.0.1:") {
			b.complaints = append(b.complaints, "it asked for "+event.Request.URL)
		}
	}
}

func (b *browser) takeComplaints() (complaints []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	complaints, b.complaints = b.complaints, nil
	return complaints
}

func act[T any](b *browser, action chromedp.Action[T]) T {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	require.NoError(b.t, err)
	return result
}

// open loads one of the console's pages afresh.
func (b *browser) open(api, page string) {
	b.t.Helper()
	act(b, chromedp.Navigate("about:blank"))
	act(b, chromedp.Navigate("http://"+api+"/#/"+page))
}

// openOnBoard first follows a link that brings the tractor's token.
func (b *browser) openOnBoard(tractor *devcluster.Tractor, page string) {
	b.t.Helper()
	act(b, chromedp.Navigate("about:blank"))
	act(b, chromedp.Navigate("http://"+tractor.API+"/#api-token="+apiToken(b.t, tractor)))
	act(b, chromedp.WaitReady("main h1"))
	b.open(tractor.API, page)
}

// card selects the card with a title.
func card(title string) string { return fmt.Sprintf("section[aria-label=%q]", title) }

// text is what a person can read in the parts that a selector matches.
func (b *browser) text(selector string) string {
	b.t.Helper()
	return act(b, chromedp.Evaluate[string](fmt.Sprintf(
		`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText).join('\n')`, selector)))
}

func (b *browser) count(selector string) int {
	b.t.Helper()
	return act(b, chromedp.Evaluate[int](fmt.Sprintf(`document.querySelectorAll(%q).length`, selector)))
}

func (b *browser) awaitText(selector string, texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		await(b.t, selector+" says "+text, func() bool { return strings.Contains(b.text(selector), text) })
	}
}

// press gives the keyboard to the button or link with a label, and presses Enter.
func (b *browser) press(within, label string) {
	b.t.Helper()
	await(b.t, within+" offers "+label, func() bool {
		return act(b, chromedp.Evaluate[bool](fmt.Sprintf(`{
			const control = [...document.querySelectorAll(%q + ' :is(a, button, summary)')].find(e => e.innerText.startsWith(%q));
			control?.focus();
			document.activeElement === control }`, within, label)))
	})
	b.keys("\r")
}

func (b *browser) keys(keys string) {
	b.t.Helper()
	act(b, chromedp.KeyEvent(keys))
}

func (b *browser) eval(statements string) {
	b.t.Helper()
	act(b, chromedp.Evaluate[bool]("{"+statements+"; true}"))
}

// clickPrimary has the mouse make the nth click of a series, on the middle of the dialog's main button.
func (b *browser) clickPrimary(nth int) {
	b.t.Helper()
	at := act(b, chromedp.Evaluate[[]float64](
		`{ const box = document.querySelector('dialog .primary').getBoundingClientRect(); [box.x + box.width / 2, box.y + box.height / 2] }`))
	act(b, chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(nth)))
}

// snap saves a picture, if CONSOLE_PICTURES names a folder for them.
func (b *browser) snap(name string) {
	if dir := os.Getenv("CONSOLE_PICTURES"); dir != "" {
		require.NoError(b.t, os.WriteFile(filepath.Join(dir, name+".png"), act(b, chromedp.FullScreenshot(100)), 0o600))
	}
}
