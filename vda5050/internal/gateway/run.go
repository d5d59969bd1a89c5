package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/vda5050/internal/broker"
)

// Run runs a gateway until ctx ends. It then finishes the calls that are under way, so that a planned stop puts nothing in doubt.
func Run(ctx context.Context, config Config, log *slog.Logger) error {
	config, err := config.complete()
	if err != nil {
		return err
	}
	if _, err := config.brokerOptions(); err != nil {
		return err
	}
	password, err := readPassword(config.PasswordFile)
	if err != nil {
		return fmt.Errorf("password_file: %w", err)
	}
	site, err := dialSite(config)
	if err != nil {
		return err
	}
	defer site.close()
	listener, err := listen(config)
	if err != nil {
		return err
	}
	log.Info("the gateway listens", "address", listener.Addr())

	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	g := newGateway(working, config, site, log)
	var linked sync.WaitGroup
	defer linked.Wait()
	defer stop()
	linked.Go(func() { g.keepLinked(config.dialBroker) })

	server := &http.Server{Handler: g.handler(password), ReadTimeout: time.Minute, ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn)}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	last, cancel := context.WithTimeout(working, holdFor+readFor+acceptFor)
	defer cancel()
	if err := server.Shutdown(last); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return server.Close()
}

func listen(config Config) (net.Listener, error) {
	certificates, err := readKeyPair(config.Certificate, config.Key)
	if err != nil {
		return nil, fmt.Errorf("certificate: %w", err)
	}
	if certificates == nil {
		return net.Listen("tcp", config.Listen)
	}
	return tls.Listen("tcp", config.Listen, &tls.Config{Certificates: certificates})
}

func (c Config) dialBroker(ctx context.Context, subscriptions []broker.Subscription, handle func(broker.Message)) (session, error) {
	options, err := c.brokerOptions()
	if err != nil {
		return nil, err
	}
	return broker.Dial(ctx, options, subscriptions, handle)
}

// clients reach a real site. No role but "operate" may both send and report, so reports can have a credential of their own.
type clients struct {
	*client.Client
	reports *client.Client
}

func dialSite(config Config) (c clients, err error) {
	if c.Client, err = client.New(config.Servers, client.WithCredential(config.Credential)); err != nil {
		return c, err
	}
	if c.reports = c.Client; config.ReportCredential != "" {
		if c.reports, err = client.New(config.Servers, client.WithCredential(config.ReportCredential)); err != nil {
			return c, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

func (c clients) close() {
	if _ = c.Close(); c.reports != c.Client {
		_ = c.reports.Close()
	}
}

func (c clients) Get(ctx context.Context, subject, id string) (*tesselv1.Commitment, error) {
	return c.API().GetCommitment(ctx, &tesselv1.GetCommitmentRequest{Subject: subject, Id: id})
}

func (c clients) List(ctx context.Context, req *tesselv1.ListCommitmentsRequest) (*tesselv1.CommitmentPage, error) {
	return c.API().ListCommitments(ctx, req)
}

func (c clients) Report(ctx context.Context, req *tesselv1.ReportCommitmentRequest) (*tesselv1.ReportCommitmentResponse, error) {
	return c.reports.API().ReportCommitment(ctx, req)
}
