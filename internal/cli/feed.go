package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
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
}

func feedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "feed", Short: "Print what all of a site's subjects have saved", Args: cobra.NoArgs,
		Example: "  tessel feed --from-now --follow\n  tessel feed --kind log --cloudevents --cursor-file yard.cursor >>yard.jsonl",
	}
	f, flags := new(feedPrinter), cmd.Flags()
	siteFlag(cmd, &f.request.Site, "the site")
	flags.StringSliceVar(&f.request.Kinds, "kind", nil, "only subjects of these kinds")
	flags.BoolVar(&f.request.FromNow, "from-now", false, "without a cursor: skip all that is saved by now")
	flags.BoolVarP(&f.follow, "follow", "f", false, "go on printing new entries until interrupted")
	flags.BoolVar(&f.cloudEvents, "cloudevents", false, "print each event as a CloudEvent, one to a line")
	flags.StringVar(&f.cursorFile, "cursor-file", "", "start from the cursor in this file, if it has one, and keep it up to date")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) (err error) {
		f.remote, f.request.UntilCaughtUp = r, !f.follow
		if f.request.Cursor, err = readCursor(f.cursorFile); err != nil {
			return err
		}
		if f.cursorFile != "" {
			atomicfile.RemoveDrafts(f.cursorFile)
		}
		if f.request.Cursor != "" { // The cursor is behind any line that an earlier run left unfinished.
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
		if err := f.print(page.Entries); err != nil {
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

func (f *feedPrinter) print(entries []*tesselv1.FeedEntry) error {
	out := lineWriter{bufio.NewWriter(f.out)}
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
