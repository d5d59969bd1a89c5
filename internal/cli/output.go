package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
)

// ordinaryFile is the mode of output that is no secret, before the umask.
const ordinaryFile = 0o666

// report gives a script the refusal, if there is one, as JSON too. The rest of a request's receipt follows it.
func (r *remote) report(err error) error {
	refused, ok := errors.AsType[*tesselv1.Refusal](err)
	if !ok || !r.json {
		return err
	}
	text, bad := render.JSON(refused)
	rest := "}"
	if failed, ok := errors.AsType[apiwire.Failure](err); ok && bad == nil {
		receipt := failed.Receipt.CloneVT()
		receipt.Refusal = nil
		rest, bad = render.JSON(receipt) // It has a status at least.
		rest = strings.Replace(rest, "{", ",", 1)
	}
	if bad == nil {
		fmt.Fprintf(r.out, "{\"refusal\":%s%s\n", text, rest)
	}
	return err
}

// emit prints a message in the form that the user chose.
func emit[M proto.Message](r *remote, message M, words func(M) string) (err error) {
	var text string
	if !r.json {
		text = words(message)
	} else if text, err = render.JSON(message); err != nil {
		return err
	}
	_, err = fmt.Fprintln(r.out, text)
	return err
}

// emitAnswer makes one call, and prints its answer.
func emitAnswer[Request any, M proto.Message](ctx context.Context, r *remote,
	call func(context.Context, Request, ...grpc.CallOption) (M, error), request Request, words func(M) string) error {
	answer, err := paging.Call(ctx, r.Timeout, call, request)
	if err != nil {
		return err
	}
	return emit(r, answer, words)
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
