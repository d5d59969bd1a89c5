package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/ca"
)

const (
	credentialVariable = config.EnvPrefix + "CREDENTIAL"
	day                = 24 * time.Hour
	maxDays            = 3650
)

// credentialFlag adds --credential, and returns a function that reads it.
func credentialFlag(flags *pflag.FlagSet) func() string {
	path := flags.String("credential", "", "your credential file, for a cluster with TLS [$"+credentialVariable+"]")
	return func() string { return cmp.Or(*path, os.Getenv(credentialVariable)) }
}

func dirFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("dir", "tessel-cluster", "the cluster's folder, which holds its authority")
}

func credentialCommand() *cobra.Command {
	return group("credential", "Issue, revoke and show credentials", issueCommand(), revokeCommand(), showCredentialCommand())
}

func issueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "issue read|send|operate|report|tractor|worker|server NAME", Short: "Write a new credential file", Args: cobra.ExactArgs(2),
		Example: "  tessel credential issue operate kim\n  tessel credential issue tractor t17 --subject yard/tractor/t17 --send-to 'yard/job/*'",
	}
	var id pki.Identity
	dir, flags := dirFlag(cmd), cmd.Flags()
	flags.StringVar(&id.Site, "site", "", "a server's or worker's site")
	flags.StringVar(&id.Subject, "subject", "", "the one subject that a tractor may host")
	sendTo := flags.StringArray("send-to", nil, "what a tractor's messages may address besides its own subject, as [COMMAND@]SITE/KIND/NAME with * for any; repeat it for more")
	systems := flags.StringArray("system", nil, "whose work a credential of the role report may report on: a system's id, or SITE/KIND/ACTION; repeat it for more")
	hosts := flags.StringSlice("host", nil, "a server's names and addresses, which curl and the like check")
	days := flags.Int("days", int(ca.DefaultLife/day), "how long it lasts")
	out := flags.StringP("out", "o", "", "the file, which must not exist (default NAME.pem)")
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		if *days < 1 || *days > maxDays {
			return fmt.Errorf("--days must be from 1 to %d", maxDays)
		}
		id.Role, id.Name, id.SendTo = pki.Role(args[0]), args[1], pki.ReachOf(*sendTo...)
		id.Systems = pki.SystemsOf(*systems...)
		return id.Check()
	}
	cmd.RunE = action(func(cmd *cobra.Command, _ []string) error {
		folder, err := ca.Open(*dir)
		if err != nil {
			return err
		}
		path := cmp.Or(*out, strings.ReplaceAll(id.Name, "/", "_")+".pem")
		summary, err := folder.Issue(path, id, *hosts, time.Duration(*days)*day)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s, the credential of %v. It is secret, and expires on %s.\n", path, id, summary.Expires.Format(time.DateOnly))
		}
		if err == nil && id.Role == pki.Tractor && id.SendTo == "" {
			fmt.Fprintln(cmd.OutOrStdout(), "With no --send-to, this tractor may send no message to another subject.")
		}
		return err
	})
	return cmd
}

func revokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NAME|SERIAL", Short: "Revoke all the credentials of a name, or one by its serial", Args: cobra.ExactArgs(1)}
	dir := dirFlag(cmd)
	cmd.RunE = action(func(cmd *cobra.Command, args []string) error {
		folder, records, err := openRecords(*dir)
		if err != nil {
			return err
		}
		var chosen []pki.Summary
		for _, record := range records {
			if record.Name == args[0] || record.Serial == args[0] {
				chosen = append(chosen, record.Summary)
			}
		}
		switch {
		case len(chosen) == 0:
			return fmt.Errorf("no credential has the name or serial %q; `tessel credential show` lists them", args[0])
		case slices.ContainsFunc(chosen, func(s pki.Summary) bool { return !s.Is(chosen[0].Identity) }):
			return errors.New("that name has several roles, sites or subjects; give a serial from `tessel credential show`")
		}
		if err := folder.Revoke(chosen); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Revoked %d of the credentials of %v.\nThat takes effect on each server once you copy %s to it. No restart is needed.\n",
			len(chosen), chosen[0].Identity, folder.Path(ca.RevocationsFile))
		return nil
	})
	return cmd
}

func openRecords(dir string) (*ca.Issuer, []ca.Record, error) {
	folder, err := ca.Open(dir)
	if err != nil {
		return nil, nil, err
	}
	records, err := folder.Issued()
	return folder, records, err
}

func showCredentialCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show [FILE]", Short: "Say whose a credential is, or list all that the cluster has issued", Args: cobra.MaximumNArgs(1)}
	dir := dirFlag(cmd)
	cmd.RunE = action(func(cmd *cobra.Command, args []string) (err error) {
		records := make([]ca.Record, 1)
		if len(args) == 0 {
			_, records, err = openRecords(*dir)
		} else {
			records[0].Summary, err = ca.Read(args[0])
		}
		if err != nil {
			return err
		}
		return listCredentials(cmd.OutOrStdout(), records)
	})
	return cmd
}

func listCredentials(out io.Writer, records []ca.Record) error {
	slices.SortFunc(records, func(a, b ca.Record) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Site, b.Site), cmp.Compare(a.Name, b.Name), a.Expires.Compare(b.Expires))
	})
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tROLE\tOF\tCLUSTER\tEXPIRES\tSERIAL\tHOSTS\tSENDS TO")
	for _, r := range records {
		expires := r.Expires.Format(time.DateOnly)
		if r.Revoked {
			expires = "revoked"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", render.Text(r.Name), r.Role, render.Text(cmp.Or(r.Site, r.Subject, r.Systems.String(), "-")),
			render.Text(r.Cluster), expires, r.Serial, render.Text(cmp.Or(strings.Join(r.Hosts, ","), "-")), render.Text(cmp.Or(r.SendTo.String(), "-")))
	}
	return table.Flush()
}
