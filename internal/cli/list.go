package cli

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/show"
)

func listSubjectsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list", Short: "List a site's subjects, without waking any", Args: cobra.NoArgs,
		Example: "  tessel subject list --kind log --prefix tractor-",
	}
	var request tesselv1.ListSubjectsRequest
	cmd.Flags().StringVar(&request.Site, "site", "", "the site (default: that of the server that is asked)")
	cmd.Flags().StringVar(&request.Kind, "kind", "", "only this kind")
	cmd.Flags().StringVar(&request.NamePrefix, "prefix", "", "only names that start with this")
	cmd.Flags().StringVar(&request.Host, "host", "", "only those that this server, worker or tractor holds")
	cmd.Flags().BoolVar(&request.Rejected, "rejected", false, "only those that have rejected steps")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		return emitAll(cmd, r, r.Subjects(ctx, &request), show.SubjectLine, "No subjects.")
	})
}

// emitAll prints a list, or tells a person that it is empty.
func emitAll[M proto.Message](cmd *cobra.Command, r *remote, list iter.Seq2[M, error], words func(M) string, ifEmpty string) error {
	none := true
	for item, err := range list {
		if none = false; err == nil {
			err = emit(r, item, words)
		}
		if err != nil {
			return err
		}
	}
	if none && !r.json {
		cmd.PrintErrln(ifEmpty)
	}
	return nil
}

// parseMoment reads a time, or a span from now. It gives nil for no text.
func parseMoment(flag, text string) (*timestamppb.Timestamp, error) {
	if text == "" {
		return nil, nil
	}
	if span, err := time.ParseDuration(text); err == nil {
		return timestamppb.New(time.Now().Add(span)), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return nil, fmt.Errorf("%s %q is neither a span such as 15m nor a time such as 2027-01-05T10:42:00Z", flag, text)
	}
	return timestamppb.New(at), nil
}
