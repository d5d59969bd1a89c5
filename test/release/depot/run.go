package depot

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"syscall"

	"github.com/tessel-freight/tessel/edge"
	"github.com/tessel-freight/tessel/server"
	"github.com/tessel-freight/tessel/worker"
)

const (
	// Shards is few, to keep the recorded disks small.
	Shards = 2
	// CraneVariable names the environment variable that has the crane's URL.
	CraneVariable = "DEPOT_CRANE"
)

// Run plays a server, a worker or a tractor. Its arguments are: serve|work|edge --config PATH.
func (b Build) Run(args []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	b.Crane = Crane(askOverHTTP)
	kind, kindErr := b.Kind()
	if args[0] == "edge" {
		cfg, err := edge.LoadConfig(args[2])
		if err = errors.Join(err, kindErr); err != nil {
			return err
		}
		cfg.Subject = "yard/" + Name + "/" + cfg.Name
		return edge.Run(ctx, cfg, kind)
	}
	if args[0] == "work" {
		cfg, err := worker.LoadConfig(args[2])
		if err = errors.Join(err, kindErr); err != nil {
			return err
		}
		cfg.Shards = Shards
		return worker.Run(ctx, cfg, kind)
	}
	cfg, err := server.LoadConfig(args[2])
	if err = errors.Join(err, kindErr); err != nil {
		return err
	}
	cfg.Shards = Shards
	return server.Run(ctx, cfg, kind)
}

func askOverHTTP(ctx context.Context, verb, key, job string) string {
	query := url.Values{"verb": {verb}, "key": {key}, "job": {job}}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, os.Getenv(CraneVariable)+"?"+query.Encode(), nil)
	if err != nil {
		return err.Error()
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	answer, _ := io.ReadAll(resp.Body) // Part of an answer is no answer that counts.
	return string(answer)
}
