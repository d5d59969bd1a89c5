package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/api/verify"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/atomicfile"
)

func journalGroup() *cobra.Command {
	return group("journal", "Check a subject's hash chain, or export its journal", verifyCommand(), exportCommand())
}

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "verify (SUBJECT | --file FILE)", Short: "Work out a journal's hash chain afresh, and name the first bad position", Args: cobra.MaximumNArgs(1),
		Example: "  tessel journal verify yard/log/tractor-17\n  tessel journal verify --file tractor-17.jsonl --compare",
	}
	file := cmd.Flags().String("file", "", "check this exported journal, without any server; - is standard input")
	compare := cmd.Flags().Bool("compare", false, "with --file: also check that the site has the same history")
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		if (len(args) == 1) == (*file != "") || *compare && *file == "" {
			return errors.New("give either a subject, or --file with or without --compare")
		}
		return nil
	}
	online := remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		if *file == "" {
			return r.verdict(r.verifyServer(ctx, args[0]))
		}
		head, err := r.verifyFile(ctx, *file)
		if err == nil {
			err = r.compare(ctx, head)
		}
		return r.verdict(head, err)
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *file == "" || *compare {
			return online(cmd, args)
		}
		r := &remote{json: cmd.Flag("json").Value.String() == "true", in: cmd.InOrStdin(), out: cmd.OutOrStdout()}
		return action(func(*cobra.Command, []string) error { return r.verdict(r.verifyFile(cmd.Context(), *file)) })(cmd, args)
	}
	return cmd
}

func (r *remote) head(ctx context.Context, subject string) (verify.Head, error) {
	description, err := r.describe(ctx, subject)
	return verify.Head{Subject: subject, Position: description.GetPosition(), Hash: description.GetHash(), After: verify.StartOf(description.GetHistoryBegins())}, err
}

func (r *remote) verifyServer(ctx context.Context, subject string) (verify.Head, error) {
	head, err := r.head(ctx, subject)
	if err != nil {
		return head, err
	}
	return head, r.walk(ctx, head, func(*tesselv1.JournalEntry) error { return nil })
}

// walk visits a journal's entries up to a head, each once it is checked.
func (r *remote) walk(ctx context.Context, head verify.Head, visit func(*tesselv1.JournalEntry) error) error {
	chain, left := head.Chain(), head.Position-head.Read().After
	for link, err := range r.Journal(ctx, head.Read()) {
		if left == 0 {
			break
		}
		if left--; err == nil {
			err = chain.Add(link)
		}
		if err == nil {
			err = visit(link)
		}
		if err != nil {
			return err
		}
	}
	return chain.End(head)
}

func (r *remote) verifyFile(ctx context.Context, path string) (verify.Head, error) {
	in, name, err := openInput(ctx, path, r.in)
	if err != nil {
		return verify.Head{}, err
	}
	defer in.Close()
	head, err := verify.File(in)
	if err != nil {
		return head, fmt.Errorf("%s: %w", name, err)
	}
	return head, nil
}

// compare checks that the site's journal passes through a file's head.
func (r *remote) compare(ctx context.Context, head verify.Head) error {
	read := &tesselv1.ReadJournalRequest{Subject: head.Subject, After: head.Position, AfterHash: head.Hash, Limit: 1}
	_, err := paging.Call(ctx, r.Timeout, r.API.ReadJournal, read)
	if refusal.Is(err, refusal.WrongCursor) {
		return &verify.Break{Subject: head.Subject, Position: head.Position, Reason: "the file is whole in itself, but the site's journal differs there or earlier, or is shorter"}
	}
	return err
}

// verdict prints how a check ended, if it came to an end, and returns its error.
func (r *remote) verdict(head verify.Head, err error) error {
	type whole struct {
		Whole bool `json:"whole"`
	}
	broken, isBroken := errors.AsType[*verify.Break](err)
	switch {
	case isBroken && r.json:
		return errors.Join(err, printJSON(r.out, struct {
			whole
			*verify.Break
		}{whole{false}, broken}))
	case err != nil:
	case r.json:
		err = printJSON(r.out, struct {
			whole
			verify.Head
		}{whole{true}, head})
	default:
		_, err = fmt.Fprintf(r.out, "%s is whole up to position %d, whose hash is %s\n", render.Text(head.Subject), head.Position, base64.StdEncoding.EncodeToString(head.Hash))
		if err == nil && head.After != nil {
			_, err = fmt.Fprintf(r.out, "its entries up to position %d have expired, and were not checked\n", head.After.Position)
		}
	}
	return err
}

func printJSON(out io.Writer, v any) error {
	line, err := json.Marshal(v)
	if err == nil {
		_, err = fmt.Fprintln(out, render.JSONText(line))
	}
	return err
}

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "export SUBJECT", Short: "Write a subject's journal as JSON Lines, checking its hash chain", Args: cobra.ExactArgs(1),
		Example: "  tessel journal export yard/log/tractor-17 --output tractor-17.jsonl",
	}
	output := cmd.Flags().StringP("output", "o", "-", "write this file, whole or not at all, instead of standard output")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		head, err := r.head(ctx, args[0])
		if err != nil {
			return err
		}
		export := func(to io.Writer) error { return r.export(ctx, head, to) }
		if *output == "-" {
			return export(r.out)
		}
		return r.verdict(head, atomicfile.Replace(*output, ordinaryFile, export))
	})
}

func (r *remote) export(ctx context.Context, head verify.Head, to io.Writer) error {
	out := bufio.NewWriter(to)
	if err := printJSON(out, verify.NewTitle(head)); err != nil {
		return err
	}
	lines := &remote{json: true, out: out}
	err := r.walk(ctx, head, func(link *tesselv1.JournalEntry) error { return emit(lines, link, nil) })
	return cmp.Or(err, out.Flush())
}

type journalReader = func(context.Context, *tesselv1.ReadJournalRequest) iter.Seq2[*tesselv1.JournalEntry, error]

// fromOldest moves a read from the first entry on to the oldest that is left, and says so.
func fromOldest(ctx context.Context, read journalReader, first *tesselv1.ReadJournalRequest, notes io.Writer) iter.Seq2[*tesselv1.JournalEntry, error] {
	return func(yield func(*tesselv1.JournalEntry, error) bool) {
		begun := first.After > 0
		for entry, err := range read(ctx, first) {
			if !begun && refusal.Is(err, refusal.Expired) {
				begins := refusal.From(err).HistoryBegins
				fmt.Fprintf(notes, "the entries up to position %d have expired\n", begins.GetAfter())
				read(ctx, &tesselv1.ReadJournalRequest{Subject: first.Subject, After: begins.GetAfter(), AfterHash: begins.GetAfterHash()})(yield)
				return
			}
			if begun = true; !yield(entry, err) {
				return
			}
		}
	}
}
