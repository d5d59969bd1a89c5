package seeded_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/internal/sim/seeded"
)

var (
	seeds = flag.Uint64("seeds", defaultSeeds, "how many seeds TestSeeds runs")
	first = flag.Uint64("first", 1, "the first seed of TestSeeds")
	logs  = flag.String("logs", "", "a folder for the whole log of each seed that fails")
	seed  = flag.Uint64("seed", 0, "the seed that TestOneSeed runs")
	plain = flag.Bool("plain", false, "leave out the extras of each day")
	only  = flag.String("only", "", "the extras to allow, with commas between; the default is all")
	with  = flag.String("with", "", "an extra without which TestSeeds passes a day over")
)

func allowedExtras(t *testing.T) (allowed []seeded.Extra) {
	switch {
	case *plain:
		return nil
	case *only == "":
		return seeded.Extras
	}
	for name := range strings.SplitSeq(*only, ",") {
		require.Contains(t, seeded.Extras, seeded.Extra(name))
		allowed = append(allowed, seeded.Extra(name))
	}
	return allowed
}

// patience is real time. A seed that takes so long has hung, and its stacks are printed.
var patience = flag.Duration("patience", 5*time.Minute, "how long one seed may take")

// logLine matches what TestOneSeed logs, as opposed to why it failed.
var logLine = regexp.MustCompile(`(?m)^time=.*\n`)

// Each seed has a process of its own, so that a panic or a hang is pinned on it
// and spares the others, and one thread, which makes its schedule vary less.
func TestSeeds(t *testing.T) {
	for number := *first; number < *first+*seeds; number++ {
		if *with != "" && !slices.Contains(seeded.Draw(number, allowedExtras(t)).Extras, seeded.Extra(*with)) {
			continue
		}
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			day := []string{fmt.Sprint("-seed=", number), fmt.Sprint("-plain=", *plain), "-only=" + *only}
			child := exec.CommandContext(t.Context(), os.Args[0], append(day, "-test.run=^TestOneSeed$", "-test.timeout="+patience.String())...)
			child.Env = append(os.Environ(), "GOMAXPROCS=1")
			output, err := child.CombinedOutput()
			if err == nil {
				return
			}
			t.Errorf("seed %d failed (%v). To find a schedule that repeats it:\n\t.ci/shake ./internal/sim/seeded TestOneSeed %s\n%s",
				number, err, strings.Join(day, " "), logLine.ReplaceAll(output, nil))
			if *logs != "" {
				require.NoError(t, os.WriteFile(filepath.Join(*logs, fmt.Sprintf("seed-%d.log", number)), output, 0o600))
			}
		})
	}
}

func TestOneSeed(t *testing.T) {
	if *seed == 0 {
		t.Skip("needs -seed")
	}
	day := seeded.Draw(*seed, allowedExtras(t))
	fmt.Print(day)
	synctest.Test(t, func(t *testing.T) {
		verdict, err := seeded.Run(context.Background(), day, slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug})))
		require.NoError(t, err)
		t.Log(verdict)
	})
}

// In this day a server dies while its clock is a minute ahead, and another's later jumps as far.
func TestADeadServersWrongClockHelpsNoOtherToFireATimer(t *testing.T) {
	longtest.Only(t)
	synctest.Test(t, func(t *testing.T) {
		extras := slices.DeleteFunc(slices.Clone(seeded.Extras), func(extra seeded.Extra) bool { return extra == seeded.Rooms })
		_, err := seeded.Run(t.Context(), seeded.Draw(20120152, extras), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
	})
}

func TestASeedAlwaysDrawsTheSameValidDay(t *testing.T) {
	for number := range uint64(500) {
		day := seeded.Draw(number, seeded.Extras)
		require.Equal(t, day, seeded.Draw(number, seeded.Extras))
		_, err := scenario.Parse([]byte(day.Scenario))
		require.NoError(t, err, day.Scenario)
	}
}
