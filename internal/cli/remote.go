package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/node/config"
)

const (
	serverVariable         = config.EnvPrefix + "SERVER"
	apiTokenVariable       = config.EnvPrefix + "API_TOKEN_FILE"
	apiCertificateVariable = config.EnvPrefix + "API_CERTIFICATE"
	// defaultServers are those of `tessel dev`.
	defaultServers = config.DefaultAPI + ",127.0.0.1:7412,127.0.0.1:7413"
	defaultTimeout = 10 * time.Second
)

// serverFlag adds --server, and returns a function that reads it.
func serverFlag(flags *pflag.FlagSet) func() ([]string, error) {
	list := flags.StringP("server", "s", "", "API addresses, as HOST:PORT,... [$"+serverVariable+"] (default: those of tessel dev)")
	return func() (addresses []string, err error) {
		for address := range strings.SplitSeq(cmp.Or(*list, os.Getenv(serverVariable), defaultServers), ",") {
			address = strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(address), "http://"), "/")
			if _, port, _ := net.SplitHostPort(address); port == "" || strings.Contains(address, "/") {
				return nil, fmt.Errorf("server address %q is not HOST:PORT", address)
			}
			addresses = append(addresses, address)
		}
		return addresses, nil
	}
}

// onBoardFlags adds those for a tractor's API, and returns a function that reads them.
func onBoardFlags(flags *pflag.FlagSet) func() []client.Option {
	token := flags.String("api-token-file", "", "a tractor's file api-token [$"+apiTokenVariable+"]")
	certificate := flags.String("api-certificate", "", "a tractor's file api.crt, to reach it from another machine [$"+apiCertificateVariable+"]")
	return func() []client.Option {
		return []client.Option{
			client.WithAPIToken(cmp.Or(*token, os.Getenv(apiTokenVariable))), client.WithAPICertificate(cmp.Or(*certificate, os.Getenv(apiCertificateVariable))),
		}
	}
}

// remote is one command's connection to a cluster, and its output.
type remote struct {
	paging.Reader
	client *client.Client
	json   bool
	in     io.Reader
	out    io.Writer
}

// remoteCommand completes a command that talks to a cluster.
func remoteCommand(cmd *cobra.Command, run func(ctx context.Context, r *remote, args []string) error) *cobra.Command {
	r := &remote{}
	servers, credential := serverFlag(cmd.Flags()), credentialFlag(cmd.Flags())
	onBoard := onBoardFlags(cmd.Flags())
	cmd.Flags().BoolVar(&r.json, "json", false, "print JSON, one object to a line")
	cmd.Flags().DurationVar(&r.Timeout, "timeout", defaultTimeout, "how long to keep trying each call, unless its answer is arriving")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		addresses, err := servers()
		if err != nil {
			return err
		}
		if r.Timeout <= 0 {
			return errors.New("--timeout must be above 0")
		}
		if r.client, err = client.New(addresses, append(onBoard(), client.WithCredential(credential()))...); err != nil {
			return err
		}
		defer r.client.Close()
		r.API, r.in, r.out = r.client.API(), cmd.InOrStdin(), cmd.OutOrStdout()
		return action(func(*cobra.Command, []string) error { return r.report(run(cmd.Context(), r, args)) })(cmd, args)
	}
	return cmd
}

func (r *remote) describe(ctx context.Context, subject string) (*tesselv1.Description, error) {
	return paging.Call(ctx, r.Timeout, r.API.Describe, &tesselv1.DescribeRequest{Subject: subject})
}

// siteFlag adds --site, whose help starts with what.
func siteFlag(cmd *cobra.Command, site *string, what string) {
	cmd.Flags().StringVar(site, "site", "", what+" (default: that of the server that is asked)")
}
