package test

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli"
)

var feedRate = flag.String("feed-rate", "50000", "events a second in BenchmarkFeed")

// feedReader reads a site's feed from its beginning, and notes each page's size and the time of its first entry.
type feedReader func(ctx context.Context, s *site, untilCaughtUp bool, note func(entries int, first time.Time))

func readOverGRPC(ctx context.Context, s *site, untilCaughtUp bool, note func(int, time.Time)) {
	for page, err := range s.client.Feed(ctx, &tesselv1.FollowFeedRequest{UntilCaughtUp: untilCaughtUp}) {
		if err == nil && len(page.Entries) > 0 {
			note(len(page.Entries), page.Entries[0].Entry.Time.AsTime())
		}
	}
}

// readOverSSE does not parse the JSON, so that it measures the server.
func readOverSSE(format string) feedReader {
	return func(ctx context.Context, s *site, untilCaughtUp bool, note func(int, time.Time)) {
		address := "http://" + s.Servers[0].API + "/v1/feed?format=" + format + "&until_caught_up=" + strconv.FormatBool(untilCaughtUp)
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return
		}
		defer response.Body.Close()
		lines, stamp := bufio.NewReaderSize(response.Body, 16<<20), []byte(`"time":"`)
		for line, err := lines.ReadSlice('\n'); err == nil; line, err = lines.ReadSlice('\n') {
			if _, rest, found := bytes.Cut(line, stamp); found {
				first, _ := time.Parse(time.RFC3339Nano, string(rest[:bytes.IndexByte(rest, '"')]))
				note(bytes.Count(line, stamp), first)
			}
		}
	}
}

func (s *site) cpu() (total time.Duration) {
	for _, server := range s.Servers {
		usage, err := server.Usage()
		require.NoError(s.t, err)
		total += usage.CPU
	}
	return total
}

// load runs `tessel bench` for 15 s, and returns a function that finds a figure in its line.
func (s *site) load() func(key string) float64 {
	var line strings.Builder
	args := []string{"bench", "--server", strings.Join(s.Addresses(), ","), "--rate", *feedRate, "--subjects", "20000", "--warmup", "0s", "--duration", "15s"}
	require.Zero(s.t, cli.Run(s.t.Context(), args, nil, &line, io.Discard), line.String())
	return func(key string) float64 {
		figure, err := strconv.ParseFloat(regexp.MustCompile(`\b` + key + `=(\S+)`).FindStringSubmatch(line.String())[1], 64)
		require.NoError(s.t, err)
		return figure
	}
}

// BenchmarkFeed follows a loaded site, and then reads its history again. Run it on Linux, with -benchtime 1x.
func BenchmarkFeed(b *testing.B) {
	readers := map[string]feedReader{"grpc": readOverGRPC, "pages": readOverSSE("pages"), "cloudevents": readOverSSE("cloudevents")}
	for _, name := range []string{"none", "grpc", "pages", "cloudevents"} {
		b.Run(name, func(b *testing.B) {
			s, read := startSite(b), readers[name]
			following, stop := context.WithCancel(b.Context())
			defer stop()
			var lags []time.Duration
			live, ended := 0, make(chan struct{})
			go func() {
				defer close(ended)
				if read != nil {
					read(following, s, false, func(entries int, first time.Time) { live, lags = live+entries, append(lags, time.Since(first)) })
				}
			}()
			figure := s.load()
			b.ReportMetric(float64(s.cpu().Microseconds())/figure("saved"), "cpu-µs/event")
			b.ReportMetric(figure("p50_ms"), "write-p50-ms")
			b.ReportMetric(figure("p99_ms"), "write-p99-ms")
			time.Sleep(time.Second)
			stop()
			if <-ended; read == nil {
				return
			}
			all, began, cpu := 0, time.Now(), s.cpu()
			read(b.Context(), s, true, func(entries int, _ time.Time) { all += entries })
			b.ReportMetric(float64(all)/time.Since(began).Seconds(), "catch-up/s")
			b.ReportMetric(float64((s.cpu()-cpu).Microseconds())/float64(all), "catch-up-cpu-µs")
			b.ReportMetric(float64(all-live), "behind-after-1s")
			slices.Sort(lags)
			b.ReportMetric(float64(lags[len(lags)/2].Milliseconds()), "lag-p50-ms")
			b.ReportMetric(float64(lags[len(lags)*99/100].Milliseconds()), "lag-p99-ms")
		})
	}
}
