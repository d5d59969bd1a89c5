package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	probeTime  = 5 * time.Second
	probeEvery = 250 * time.Millisecond
)

func probeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "probe URL", Short: "Ask a probe, as in a container that has no curl",
		Long:    "Ask a probe over plain HTTP, as in a container that has no curl. It exits 0 only once the answer is 200.",
		Example: "  tessel probe http://localhost:7419/safe-to-stop --wait 5m",
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, args []string) error {
			if to, err := url.Parse(args[0]); err != nil || to.Scheme != "http" || to.Host == "" {
				return fmt.Errorf("a probe's URL is like http://localhost:7419/readyz, not %q", args[0])
			}
			return nil
		}),
	}
	wait := cmd.Flags().Duration("wait", 0, "keep asking for so long")
	cmd.RunE = action(func(cmd *cobra.Command, args []string) error {
		for end := time.Now().Add(*wait); ; {
			if err := askProbe(cmd.Context(), args[0]); err == nil || !time.Now().Before(end) || !syncx.Sleep(cmd.Context(), probeEvery) {
				return err
			}
		}
	})
	return cmd
}

// askProbe uses no proxy and follows no redirect, since only the process itself can say how it stands.
func askProbe(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	why, _ := io.ReadAll(io.LimitReader(response.Body, limits.ReasonBytes)) // The status is enough.
	return fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(why)))
}
