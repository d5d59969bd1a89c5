package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
)

func messageCommand() *cobra.Command {
	return group("message", "Discard messages that cannot be delivered", discardMessagesCommand())
}

func discardMessagesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "discard SENDER --to RECEIVER --reason TEXT", Short: "Give up a subject's undelivered messages to one receiver, for good", Args: cobra.ExactArgs(1),
	}
	to := cmd.Flags().String("to", "", "the receiver, as tessel subject describe names it")
	through := cmd.Flags().Uint64("through", 0, "keep the messages that were sent after this position of the sender's journal")
	cobra.CheckErr(cmd.MarkFlagRequired("to"))
	by, reason := signatureFlags(cmd)
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		request := &tesselv1.DiscardMessagesRequest{Subject: args[0], To: *to, Through: *through, By: *by, Reason: *reason}
		if !cmd.Flags().Changed("through") {
			page, err := paging.Call(ctx, r.Timeout, r.API.ReadJournal, &tesselv1.ReadJournalRequest{Subject: args[0], FromHead: true})
			if err != nil {
				return err
			}
			request.Through = max(page.Head, 1)
		}
		return emitAnswer(ctx, r, r.API.DiscardMessages, request, render.DiscardedMessages)
	})
}
