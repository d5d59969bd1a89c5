package expiry_test

import (
	"bytes"
	"fmt"
	"io"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// filesWith lists those under a path that hold some text.
func filesWith(disk vfs.FS, name, text string) (found []string) {
	if info, err := disk.Stat(name); err == nil && info.IsDir() {
		inside, _ := disk.List(name)
		for _, one := range inside {
			found = append(found, filesWith(disk, path.Join(name, one), text)...)
		}
	} else if file, err := disk.Open(name); err == nil {
		defer file.Close()
		if data, _ := io.ReadAll(file); bytes.Contains(data, []byte(text)) {
			found = append(found, name)
		}
	}
	return found
}

func (s *site) filesWith(text string) (found []string) {
	for _, name := range s.Servers() {
		found = append(found, filesWith(s.Disks[name], "/data", text)...)
	}
	return found
}

// The site is so quiet that nothing would be written over, merged or trimmed by itself.
func TestAnExpiredValueIsInNoFile(t *testing.T) {
	const event, job = "Q7ZK3XWD9VJ2", "held-M4TB8HRC5YNF"
	for _, dropped := range []bool{false, true} {
		t.Run(fmt.Sprint("dropped ", dropped), func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				if dropped { // The live state then keeps the tails.
					s.archive, s.localBytes = fault.NewArchive(1), 1
				}
				s.found().confirm(period)
				_, err := s.client.Send(t.Context(), nodetest.Append("yard/log/a", event))
				require.NoError(t, err)
				s.send(named(0), order{Job: job})
				s.fill(2)
				time.Sleep(period / 4) // A checkpoint has the open commitment.
				s.mu.Lock()
				s.letGo = true
				s.mu.Unlock()
				s.await("the job is done", func() bool { return s.head(named(0)).OwesCount == 0 })
				require.NotEmpty(t, s.filesWith(event))
				require.NotEmpty(t, s.filesWith(job))
				s.awaitExpiry()
				time.Sleep(period / 4)
				require.Empty(t, s.filesWith(event))
				require.Empty(t, s.filesWith(job))
				s.restart()
				s.requireStates()
			})
		})
	}
}
