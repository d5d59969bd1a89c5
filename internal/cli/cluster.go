package cli

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/internal/pki/ca"
)

func clusterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "init --site SITE=HOST,HOST,HOST", Short: "Make a new cluster's certificates and config files", Args: cobra.NoArgs,
		Example: "  tessel cluster init --site north=10.0.0.1,10.0.0.2,10.0.0.3 --site south=a@a.example,b@b.example,c@c.example",
	}
	var plan ca.Plan
	dir, flags := dirFlag(cmd), cmd.Flags()
	flags.StringVar(&plan.Cluster, "cluster", "tessel", "the cluster's name, which never changes")
	flags.StringArrayVar(&plan.Sites, "site", nil, "a site and its servers, as SITE=[NAME@]HOST,...; repeat it for each site")
	flags.StringVar(&plan.Operator, "operator", "operator", "the name in the first operator's credential")
	flags.IntVar(&plan.APIPort, "api-port", 7411, "the port for clients and tractors; servers on one host count up from it")
	flags.IntVar(&plan.PeerPort, "peer-port", 7421, "the port for servers and workers, likewise")
	cobra.CheckErr(cmd.MarkFlagRequired("site"))
	cmd.RunE = action(func(cmd *cobra.Command, _ []string) error {
		servers, err := ca.Init(*dir, plan)
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		fmt.Fprintln(out, "Copy each server's folder to its machine, and start it there:")
		for _, s := range servers {
			fmt.Fprintf(out, "  tessel serve --config %s   # %s\n", filepath.Join(*dir, s.Site, s.Name, ca.ConfigFile), s.APIListen)
		}
		fmt.Fprintln(out, "Found each site, once, on the machine of its first server by name:")
		for _, s := range servers {
			if !slices.ContainsFunc(s.Servers, func(other config.Member) bool { return other.Name < s.Name }) {
				fmt.Fprintf(out, "  tessel server found --config %s\n", filepath.Join(*dir, s.Site, s.Name, ca.ConfigFile))
			}
		}
		fmt.Fprintf(out, "Then:\n  tessel status --server %s --credential %s\n", servers[0].APIListen, filepath.Join(*dir, ca.OperatorFile))
		fmt.Fprintf(out, "Keep %s off the servers, and back it up. It makes credentials of every role.\n", filepath.Join(*dir, ca.AuthorityFile))
		return nil
	})
	return group("cluster", "Set up a cluster", cmd)
}
