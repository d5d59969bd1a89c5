package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/atomicfile"
)

// rulingsAtOnce is high because a ruling for a tractor that is offline takes a second to be called pending.
const rulingsAtOnce = 256

func resolveManyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "resolve-many [fulfilled|cancelled|not-started] --dry-run|--yes", Args: cobra.MaximumNArgs(1),
		Short: "Rule, for good, on the commitments in doubt that a CSV file lists, or make that file by filters",
		Example: "  tessel commitment resolve-many --action crane --older-than 2h --dry-run --save rulings.csv   # then fill in each row\n" +
			"  tessel commitment resolve-many --file rulings.csv --yes   # columns: subject,id,ruling,reason or key,ruling,reason",
	}
	var filter tesselv1.ListCommitmentsRequest
	var defaults rulingRow
	flags, readFilters, by := cmd.Flags(), commitmentFilters(cmd, &filter), byFlag(cmd)
	flags.StringVar(&filter.Subject, "subject", "", "only those of this subject")
	flags.StringVar(&defaults.reason, "reason", "", "why; with --file, for the rows that give none")
	all := flags.Bool("all", false, "every commitment in doubt on the site")
	file := flags.String("file", "", "a CSV file that lists the commitments, or - for standard input")
	dryRun := flags.Bool("dry-run", false, "only show what would be ruled")
	save := flags.String("save", "", "with --dry-run: write what would be ruled to this new file, for --file")
	yes := flags.Bool("yes", false, "with --file: make the rulings, which are final")
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		if err := readFilters(); err != nil {
			return err
		}
		if len(args) > 0 {
			defaults.state, defaults.notStarted = parseFinding(args[0])
			if !defaults.state.Settled() {
				return fmt.Errorf("the ruling must be %s, not %q", rulingNames, args[0])
			}
		}
		filtered := filter.SizeVT() > (&tesselv1.ListCommitmentsRequest{Site: filter.Site}).SizeVT()
		switch {
		case *dryRun == *yes:
			return errors.New("give either --dry-run, to see what would be ruled, or --yes")
		case filtered == (*all || *file != "") || *all && *file != "":
			return errors.New("choose the commitments in one way: by filters, with --file, or with --all")
		case *file == "" && len(args) > 0 && strings.TrimSpace(defaults.reason) == "":
			return errors.New("give --reason with the ruling")
		case *yes && (*file == "" || *save != ""):
			// Filters would also take what has come into doubt since anyone looked.
			return errors.New("--yes rules only on what a file lists: give --dry-run --save FILE, and then --file FILE --yes")
		}
		return nil
	}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) (err error) {
		var plan []*ruling
		if *file == "" {
			plan, err = r.planByFilter(ctx, &filter, defaults)
		} else {
			plan, err = r.planFromFile(ctx, *file, filter.Site, defaults)
		}
		if err == nil && *dryRun {
			err = r.rehearse(ctx, plan, *file == "")
		}
		if err == nil && *save != "" {
			err = atomicfile.Create(*save, ordinaryFile, func(out io.Writer) error { return writeRulings(out, plan) })
		}
		if err != nil {
			return err
		}
		if *yes {
			r.rule(ctx, plan, *by)
		}
		return r.tellRulings(cmd, plan)
	})
}

// progress is how far a ruling has come. docs/reference/cli.md promises these words to scripts.
type progress string

const (
	planned progress = "planned"
	applied progress = "ruled"
	pending progress = "pending"
	already progress = "unchanged"
	failed  progress = "failed"
)

// ruling is a row, with the commitment that it names, if there is one.
type ruling struct {
	rulingRow
	commitment *tesselv1.Commitment
	progress   progress
	why        *tesselv1.Refusal
}

func (r *ruling) fail(err error) { r.progress, r.why = failed, refusal.From(err) }

func (r *ruling) request() *tesselv1.ResolveCommitmentRequest {
	request := &tesselv1.ResolveCommitmentRequest{Subject: r.commitment.Subject, Id: r.commitment.Id, State: r.state, NotStarted: r.notStarted, Reason: r.reason}
	request.IdempotencyKey, request.ReleasedAt, request.EchoMs = r.key, r.releasedAt, r.echoMS
	if request.Abandonments = r.abandonments; r.state == tesselv1.CommitmentState_CANCELLED {
		request.ReportBy = r.reportBy // It guards only a cancel.
	}
	return request
}

// plan sets aside the rulings that their commitment already answers. The site judges the rest.
func (r *ruling) plan(c *tesselv1.Commitment) {
	r.commitment = c
	if site, _, _ := strings.Cut(c.Subject, "/"); r.wholeKey != "" && subject.FullKey(site, r.wholeKey) == c.IdempotencyKey {
		r.key = r.wholeKey
	}
	outdated := commitment.CheckFinding(c, r.request())
	switch first := cmp.Or(c.Settlement, c.PendingRuling); {
	case outdated != nil:
		r.fail(outdated)
	case first != nil && first.State == r.state && (first.NotStarted || !r.notStarted):
		r.progress = already
	case first != nil:
		r.fail(refusal.New(refusal.WrongState, "%s is %s already, by %s: %s", c.Id, render.State(first.State), first.By, first.Reason))
	case c.State != tesselv1.CommitmentState_IN_DOUBT:
		r.fail(refusal.New(refusal.WrongState, "%s is %s, and only a commitment in doubt takes a ruling", c.Id, render.State(c.State)))
	default:
		r.progress = planned
	}
}

// planByFilter lists to the end before anything is ruled, so that a listing which fails changes nothing.
func (r *remote) planByFilter(ctx context.Context, filter *tesselv1.ListCommitmentsRequest, row rulingRow) (plan []*ruling, _ error) {
	filter.States = []tesselv1.CommitmentState{tesselv1.CommitmentState_IN_DOUBT}
	for c, err := range r.Commitments(ctx, filter) {
		if err != nil {
			return nil, err
		}
		next := &ruling{rulingRow: row}
		next.key, next.releasedAt, next.echoMS = c.IdempotencyKey, commitment.RuledRelease(c), c.EchoMs
		next.abandonments, next.reportBy = new(c.Abandonments), c.Acceptance.GetReportBy()
		next.plan(c)
		plan = append(plan, next)
	}
	return plan, nil
}

func (r *remote) planFromFile(ctx context.Context, path, site string, defaults rulingRow) ([]*ruling, error) {
	in, name, err := openInput(ctx, path, r.in)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	rows, err := readRulings(in, defaults)
	if err != nil {
		return nil, fmt.Errorf("nothing was ruled, because %s cannot be used:\n%w", name, err)
	}
	plan := make([]*ruling, len(rows))
	looking, ctx := errgroup.WithContext(ctx)
	looking.SetLimit(rulingsAtOnce)
	for i, row := range rows {
		plan[i] = &ruling{rulingRow: row}
		looking.Go(func() error {
			switch c, err := r.find(ctx, site, row); {
			case err == nil:
				plan[i].plan(c)
			case refusal.From(err).Retryable():
				return err
			case refusal.Is(err, refusal.NotFound) && !norm.NFC.IsNormalString(row.subject+row.key):
				plan[i].fail(refusal.New(refusal.NotFound, "%s; the file stores its accents as separate characters, and names must match exactly", refusal.From(err).Reason))
			default:
				plan[i].fail(err)
			}
			return nil
		})
	}
	if err := looking.Wait(); err != nil {
		return nil, err
	}
	return withoutRepeats(plan)
}

// find returns the one commitment that a row names.
func (r *remote) find(ctx context.Context, site string, row rulingRow) (*tesselv1.Commitment, error) {
	if row.wholeSubject != "" && row.wholeSubject != row.subject {
		whole := row
		whole.subject = row.wholeSubject
		if c, err := r.find(ctx, site, whole); !refusal.Is(err, refusal.NotFound) {
			return c, err
		}
	}
	if row.subject != "" && row.id != "" {
		return paging.Call(ctx, r.Timeout, r.API.GetCommitment, &tesselv1.GetCommitmentRequest{Subject: row.subject, Id: row.id})
	}
	if row.wholeKey != "" && row.wholeKey != row.key {
		whole := row
		whole.key = row.wholeKey
		if c, err := r.find(ctx, site, whole); !refusal.Is(err, refusal.NotFound) {
			return c, err
		}
	}
	var holder *tesselv1.Commitment
	var doubted []*tesselv1.Commitment
	for c, err := range r.Commitments(ctx, &tesselv1.ListCommitmentsRequest{Site: site, Subject: row.subject, Key: row.key}) {
		if err != nil {
			return nil, err
		}
		// The outside system never had the runtime's key for a commitment with a chosen one.
		if cmp.Or(row.id, c.Id) != c.Id || c.Promise.GetKey() != "" && subject.CommitmentIn(row.key) != "" {
			continue
		}
		// A chosen key can pass from one commitment to another. The row is about one that is or was in doubt.
		if c.Doubt != "" {
			doubted = append(doubted, c)
		}
		if holder == nil || holder.State == tesselv1.CommitmentState_CANCELLED {
			holder = c
		}
	}
	switch {
	case holder == nil:
		return nil, refusal.New(refusal.NotFound, "no commitment matches the key %q", row.key)
	case len(doubted) == 0:
		return holder, nil
	case len(doubted) == 1:
		return doubted[0], nil
	}
	return nil, refusal.New(refusal.Invalid, "%d commitments have been in doubt under the key %q; name one by its subject and id", len(doubted), row.key)
}

// withoutRepeats keeps the first row for each commitment, and fails if a later one disagrees with it.
func withoutRepeats(plan []*ruling) (kept []*ruling, _ error) {
	firsts := map[string]*ruling{}
	for _, next := range plan {
		switch first := firsts[next.commitment.GetId()]; {
		case first == nil || next.commitment == nil:
			firsts[next.commitment.GetId()], kept = next, append(kept, next)
		case first.word() != next.word():
			return nil, fmt.Errorf("nothing was ruled, because lines %d and %d rule differently on commitment %s", first.line, next.line, next.commitment.Id)
		}
	}
	return kept, nil
}

// rehearse asks the site for its verdict on each planned ruling.
// No filter can tell whether lost steps did a commitment's work, so then its row is left for a person to fill in.
func (r *remote) rehearse(ctx context.Context, plan []*ruling, byFilter bool) error {
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(rulingsAtOnce)
	for _, next := range plan {
		if next.progress != planned || next.state == 0 {
			continue
		}
		asking.Go(func() error {
			request := next.request()
			request.DryRun = true
			decided, err := paging.Call(ctx, r.Timeout, r.API.ResolveCommitment, request)
			if byFilter && (err != nil || decided.FollowsLoss) {
				next.state = 0
			}
			switch {
			case err != nil && refusal.From(err).Retryable():
				return err
			case err != nil:
				next.fail(err)
			case !decided.Pending:
				next.commitment, next.progress = decided.Commitment, already
			}
			return nil
		})
	}
	return asking.Wait()
}

// rule carries out a plan. Once a call has had no definite answer it starts no more, since each would take the whole timeout.
func (r *remote) rule(ctx context.Context, plan []*ruling, by string) {
	starting, stop := context.WithCancel(ctx)
	defer stop()
	var calls sync.WaitGroup
	defer calls.Wait()
	slots := make(chan struct{}, rulingsAtOnce)
	for _, next := range plan {
		if next.progress != planned {
			continue
		}
		slots <- struct{}{}
		calls.Go(func() {
			defer func() { <-slots }()
			if starting.Err() != nil {
				next.fail(refusal.New(refusal.Unavailable, "the command stopped before it came to this one"))
				return
			}
			request := next.request()
			request.By = by
			switch decided, err := paging.Call(ctx, r.Timeout, r.API.ResolveCommitment, request); {
			case err != nil:
				next.fail(err)
				if next.why.Retryable() {
					stop()
				}
			case decided.Pending:
				next.commitment, next.progress = decided.Commitment, pending
			case decided.Commitment.Settlement.GetBasis() != tesselv1.Basis_RULING:
				next.commitment, next.progress = decided.Commitment, already
			default:
				next.commitment, next.progress = decided.Commitment, applied
			}
		})
	}
}
