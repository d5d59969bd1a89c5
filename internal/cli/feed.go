package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/cloudevents"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/platform/atomicfile"
)

// cursorFileBytes is above the size of a cursor of the most shards that a site can have.
const cursorFileBytes = 64 << 10

// feedPrinter is one run of tessel feed.
type feedPrinter struct {
	*remote
	request     tesselv1.FollowFeedRequest
	follow      bool
	cloudEvents bool
	// kept is what this run last wrote to cursorFile.
	cursorFile, kept string
	// loader is a command for the shell, which is given each page.
	loader string
	errOut io.Writer
}

func feedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "feed", Short: "Print what all of a site's subjects have saved", Args: cobra.NoArgs,
		Example: "  tessel feed --from-now --follow\n  tessel feed --kind log --cloudevents --cursor-file yard.cursor >>yard.jsonl\n" +
			"  tessel feed --follow --cloudevents --cursor-file yard.cursor --exec ./load",
	}
	f, flags := new(feedPrinter), cmd.Flags()
	siteFlag(cmd, &f.request.Site, "the site")
	flags.StringSliceVar(&f.request.Kinds, "kind", nil, "only subjects of these kinds")
	flags.BoolVar(&f.request.FromNow, "from-now", false, "without a cursor: skip all that is saved by now")
	flags.BoolVarP(&f.follow, "follow", "f", false, "go on printing new entries until interrupted")
	flags.BoolVar(&f.cloudEvents, "cloudevents", false, "print each event as a CloudEvent, one to a line")
	flags.StringVar(&f.cursorFile, "cursor-file", "", "start from the cursor in this file, if it has one, and keep it up to date")
	flags.StringVar(&f.loader, "exec", "", "run this shell command with each page as its input, and go on only if it exits with 0")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if f.cursorFile != "" && f.loader == "" && isPipe(cmd.OutOrStdout()) {
			return errors.New("--cursor-file cannot know what the reader of a pipe has dealt with, and would skip the rest; append to a file, or give the reader as --exec")
		}
		return nil
	}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) (err error) {
		f.remote, f.errOut, f.request.UntilCaughtUp = r, cmd.ErrOrStderr(), !f.follow
		if f.request.Cursor, err = readCursor(f.cursorFile); err != nil {
			return err
		}
		if f.cursorFile != "" {
			atomicfile.RemoveDrafts(f.cursorFile)
		}
		if f.request.Cursor != "" && f.loader == "" { // The cursor is behind any line that an earlier run left unfinished.
			if err := mendLastLine(f.out); err != nil {
				return err
			}
		}
		return f.run(ctx)
	})
}

func readCursor(path string) (string, error) {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, cursorFileBytes))
	return strings.TrimSpace(strings.TrimPrefix(string(text), "\uFEFF")), err
}

func (f *feedPrinter) run(ctx context.Context) error {
	// The timeout is for servers, not for whoever reads the output. Once it has begun, following waits for ever.
	reading := apiwire.WithPatience(ctx, f.Timeout)
	defer reading.Close()
	stream, err := f.API.FollowFeed(reading, &f.request)
	if err != nil {
		return err
	}
	for {
		page, err := stream.Recv()
		switch reading.Pause(); {
		case errors.Is(err, io.EOF) || f.follow && ctx.Err() != nil:
			return nil
		case err != nil:
			return err
		}
		if err := f.deliver(page.Entries); err != nil {
			return err
		}
		// The first page is empty, so a file that cannot be written is found before anything is printed.
		if err := f.keep(page.Cursor); err != nil {
			return err
		}
		if !f.follow {
			reading.Restart()
		}
	}
}

// deliver returns once the entries are in safe hands.
func (f *feedPrinter) deliver(entries []*tesselv1.FeedEntry) error {
	if f.loader == "" {
		return f.print(f.out, entries)
	}
	var page bytes.Buffer
	if err := f.print(&page, entries); err != nil || page.Len() == 0 {
		return err
	}
	loader := exec.CommandContext(context.Background(), "sh", "-c", f.loader)
	loader.Stdin, loader.Stdout, loader.Stderr = &page, f.out, f.errOut
	if err := loader.Run(); err != nil {
		return fmt.Errorf("the command of --exec failed, so the cursor stays before its page: %w", err)
	}
	return nil
}

func (f *feedPrinter) print(to io.Writer, entries []*tesselv1.FeedEntry) error {
	out := lineWriter{bufio.NewWriter(to)}
	if f.cloudEvents {
		for event := range cloudevents.Of(entries...) {
			line, err := cloudevents.Marshal(event)
			if err != nil {
				return err
			}
			fmt.Fprintln(out, render.JSONText(line))
		}
		return out.Flush()
	}
	lines := &remote{json: f.json, out: out}
	for _, entry := range entries {
		if err := emit(lines, entry, render.FeedEntry); err != nil {
			return err
		}
	}
	return out.Flush()
}

func (f *feedPrinter) keep(cursor string) error {
	if f.cursorFile == "" || cursor == f.kept {
		return nil
	}
	if err := flushIfFile(f.out); err != nil {
		return err
	}
	f.kept = cursor
	return atomicfile.Replace(f.cursorFile, ordinaryFile, atomicfile.Bytes([]byte(cursor+"\n")))
}

// flushIfFile keeps a power cut from leaving the cursor ahead of the output.
func flushIfFile(out io.Writer) error {
	if file, _ := regularFile(out); file != nil {
		return file.Sync()
	}
	return nil
}
