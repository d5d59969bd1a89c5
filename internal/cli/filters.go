package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// subjectFilters adds the flags that choose subjects by their ids.
func subjectFilters(cmd *cobra.Command, request *tesselv1.ListSubjectsRequest) {
	siteFlag(cmd, &request.Site, "the site")
	cmd.Flags().StringVar(&request.Kind, "kind", "", "only this kind")
	cmd.Flags().StringVar(&request.NamePrefix, "prefix", "", "only names that start with this")
	cmd.Flags().StringVar(&request.NameContains, "contains", "", "only names that contain this, in any case")
	cmd.Flags().StringArrayVar(&request.Labels, "label", nil, "only those with this label, as `NAME=VALUE`; repeat it for those that have several")
}

// commitmentFilters adds the flags that narrow a listing of commitments, and returns a function that reads them into request.
func commitmentFilters(cmd *cobra.Command, request *tesselv1.ListCommitmentsRequest) func() error {
	flags := cmd.Flags()
	siteFlag(cmd, &request.Site, "the site")
	flags.StringVar(&request.Key, "key", "", "only those with this idempotency key, or this chosen key")
	flags.StringVar(&request.Action, "action", "", "only those for this action, or this target of the kind log")
	flags.StringVar(&request.Destination, "destination", "", "only those for this destination; in a whole site with no --state, only the unsettled ones")
	flags.StringVar(&request.Kind, "kind", "", "only those of subjects of this kind")
	flags.StringVar(&request.NamePrefix, "prefix", "", "only those of subjects whose name, after site/kind/, starts with this")
	flags.BoolVar(&request.Overdue, "overdue", false, "only those that are unsettled and past their deadline")
	dueBefore := flags.String("due-before", "", "only those that are unsettled and due before this RFC 3339 time, or within this span, such as 15m")
	olderThan := flags.String("older-than", "", "only those that were opened before this RFC 3339 time, or over this span ago, such as 2h")
	reopened := flags.Bool("reopened", false, "only those that were opened again after a restore or an abandonment; with =false, only the others")
	return func() (err error) {
		if flags.Changed("reopened") {
			request.Reopened = reopened
		}
		if request.DueBefore, err = parseMoment("--due-before", *dueBefore, ahead); err != nil {
			return err
		}
		request.OpenedBefore, err = parseMoment("--older-than", *olderThan, ago)
		return err
	}
}

// The ways in which a span counts from now.
const ahead, ago time.Duration = 1, -1

// parseMoment reads a time, or a span from now. It gives nil for no text.
func parseMoment(flag, text string, way time.Duration) (*timestamppb.Timestamp, error) {
	if text == "" {
		return nil, nil
	}
	if span, err := time.ParseDuration(text); err == nil && (span >= 0 || way == ahead) {
		return timestamppb.New(time.Now().Add(way * span)), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return nil, fmt.Errorf("%s %q is neither a span such as 15m nor a time such as 2027-01-05T10:42:00Z", flag, text)
	}
	return timestamppb.New(at), nil
}
