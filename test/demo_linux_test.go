package test

import (
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/demo"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// stallingScreen takes the demo's output. While the crane has its call, it stalls each server in turn.
type stallingScreen struct {
	t     *testing.T
	shown strings.Builder
}

func (s *stallingScreen) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "the order is saved") {
		for _, server := range regexp.MustCompile(`is process (\d+)`).FindAllStringSubmatch(s.shown.String(), -1) {
			pid, err := strconv.Atoi(server[1])
			require.NoError(s.t, err)
			time.Sleep(time.Second)
			require.NoError(s.t, syscall.Kill(pid, syscall.SIGSTOP))
			time.Sleep(2 * time.Second)
			require.NoError(s.t, syscall.Kill(pid, syscall.SIGCONT))
		}
	}
	return s.shown.Write(line)
}

func TestTheDemoGoesOnIfAFailoverComesBeforeItsKill(t *testing.T) {
	longtest.Only(t)
	privateTemp(t)
	screen := &stallingScreen{t: t}
	require.NoError(t, demo.Run(t.Context(), screen), screen.shown.String())
	require.Contains(t, screen.shown.String(), "failed over already")
	require.Regexp(t, `(?m)^   ok .*called exactly once`, screen.shown.String())
}
