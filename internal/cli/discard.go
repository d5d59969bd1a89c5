package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

const discardsAtOnce = 64

// parkedFilter chooses among what a listing gives.
type parkedFilter struct {
	kind, command, from string
	retired             bool
}

func (f *parkedFilter) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.kind, "kind", "", "only those of subjects of this kind")
	cmd.Flags().StringVar(&f.command, "command", "", "only those for this command")
	cmd.Flags().StringVar(&f.from, "from", "", "only messages from this subject")
	cmd.Flags().BoolVar(&f.retired, "retired", false, "only those of subjects that have retired")
}

func (f *parkedFilter) passes(p *tesselv1.Parked) bool {
	id, _ := subject.Parse(p.Subject)
	return cmp.Or(f.kind, id.Kind) == id.Kind && cmp.Or(f.command, p.Command) == p.Command &&
		(f.from == "" || f.from == p.Item.GetMessage().GetFrom()) && (!f.retired || isStranded(p))
}

func isStranded(p *tesselv1.Parked) bool { return refusal.Is(p.Failure, refusal.Retired) }

func (f *parkedFilter) list(ctx context.Context, r *remote, listing *tesselv1.ListParkedRequest) iter.Seq2[*tesselv1.Parked, error] {
	return func(yield func(*tesselv1.Parked, error) bool) {
		for p, err := range r.Parked(ctx, listing) {
			if (err != nil || f.passes(p)) && !yield(p, err) {
				return
			}
		}
	}
}

func discardParkedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "discard SUBJECT ID | [SUBJECT] FILTERS --reason TEXT", Short: "Give up parked messages, timers or requests, for good",
		Long:    "Give up one parked item. Without an id, say which items the subject and the filters match, and with --yes give those up.",
		Example: `  tessel parked discard --retired --kind job --reason "late replies" --yes`,
	}
	var id uint64
	var filter parkedFilter
	var listing tesselv1.ListParkedRequest
	filter.addFlags(cmd)
	siteFlag(cmd, &listing.Site, "without an id, the site")
	yes := cmd.Flags().Bool("yes", false, "without an id: discard them, which is final; without this, nothing is changed")
	by, reason := signatureFlags(cmd)
	cmd.Args = cobra.MatchAll(cobra.MaximumNArgs(2), func(_ *cobra.Command, args []string) (err error) {
		switch filtered := filter != (parkedFilter{}); {
		case len(args) == 0 && !filtered:
			return errors.New("give a subject, or any of --retired, --kind, --command and --from")
		case strings.TrimSpace(*reason) == "":
			return errors.New("give a --reason, which is recorded")
		case len(args) < 2:
			return nil
		case filtered:
			return errors.New("give either an id or filters")
		}
		if id, err = strconv.ParseUint(args[1], 10, 64); err != nil {
			return fmt.Errorf("the id must be a number from tessel parked list, not %q", args[1])
		}
		return nil
	})
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		if len(args) > 0 {
			listing.Subject = args[0]
		}
		request := &tesselv1.DiscardParkedRequest{Subject: listing.Subject, Id: id, By: *by, Reason: *reason}
		if len(args) == 2 {
			return emitAnswer(ctx, r, r.API.DiscardParked, request, render.Discarded)
		}
		round := discards{remote: r, cmd: cmd, request: request, yes: *yes}
		err := round.run(ctx, filter.list(ctx, r, &listing))
		round.summarize()
		return err
	})
}

// discards makes one request of many items.
type discards struct {
	*remote
	cmd     *cobra.Command
	request *tesselv1.DiscardParkedRequest
	yes     bool

	mu                       sync.Mutex
	discarded, pending, kept int
}

// run lists to the end first, so that a listing which fails changes nothing.
func (d *discards) run(ctx context.Context, parked iter.Seq2[*tesselv1.Parked, error]) error {
	var turns [][]*tesselv1.Parked
	for p, err := range parked {
		switch last := len(turns) - 1; {
		case err != nil:
			return err
		case p.Id == 0: // A commitment's handler, or a subject that is set aside.
		case last >= 0 && turns[last][0].Subject == p.Subject && !isStranded(p):
			turns[last] = append(turns[last], p)
		default:
			turns = append(turns, []*tesselv1.Parked{p})
		}
	}
	calls, failed := errgroup.WithContext(ctx)
	calls.SetLimit(discardsAtOnce)
	for _, turn := range turns {
		calls.Go(func() error {
			// A live subject's go from the last, since what waits behind a discarded item is tried at once.
			for _, p := range slices.Backward(turn) {
				if err := failed.Err(); err != nil {
					return err
				}
				if err := d.discard(context.WithoutCancel(ctx), p); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return calls.Wait()
}

func (d *discards) discard(ctx context.Context, p *tesselv1.Parked) (err error) {
	var answer *tesselv1.DiscardParkedResponse
	if d.yes {
		request := d.request.CloneVT()
		request.Subject, request.Id = p.Subject, p.Id
		answer, err = paging.Call(ctx, d.Timeout, d.API.DiscardParked, request)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case concernsOneSubject(err):
		d.kept++
		d.cmd.PrintErrln("passed over:", render.Text(refusal.From(err).Reason))
		return nil
	case err != nil:
		return err
	case answer.GetPending():
		d.pending++
	default:
		d.discarded++
	}
	return emit(d.remote, p, render.ParkedItem)
}

func (d *discards) summarize() {
	summary := fmt.Sprintf("Discarded: %d. Passed over: %d.", d.discarded, d.kept)
	if d.pending > 0 {
		summary += fmt.Sprintf(" To be discarded if the try under way fails: %d.", d.pending)
	}
	if !d.yes {
		summary = fmt.Sprintf("To discard: %d. Nothing was changed. To discard them, add --yes.", d.discarded)
	}
	if !d.json {
		d.cmd.PrintErrln(summary)
	}
}
