package node_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func lastAppend(subject string) *tesselv1.SendRequest {
	return &tesselv1.SendRequest{Subject: subject, Command: "append", Data: []byte(`{"retire":true}`)}
}

func retirementOf(subject string) *tesselv1.RetireSubjectRequest {
	return &tesselv1.RetireSubjectRequest{Subject: subject, By: "kim", Reason: "done"}
}

func TestRetiredSubjectsLeaveEveryHostsMemory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const subjects = 12
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		c := s.Found().Client()
		inMemory := func() (count int64) {
			time.Sleep(2 * time.Second)
			for _, p := range s.Running {
				count += p.SubjectsInMemory()
			}
			return count
		}
		each := func(do func(i int, subject string) error) {
			for i := range subjects {
				require.NoError(t, do(i, fmt.Sprint("s/log/", i)))
			}
		}
		each(func(i int, subject string) error {
			_, err := c.Send(t.Context(), nodetest.Append(subject, "begun"))
			if err == nil && i%4 < 2 {
				_, err = c.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: subject, To: s.Server(1)})
			}
			return err
		})
		require.Greater(t, inMemory(), int64(subjects), "with their standbys")
		each(func(i int, subject string) (err error) {
			if i%2 == 0 {
				_, err = c.Send(t.Context(), lastAppend(subject))
			} else {
				_, err = c.Admin().RetireSubject(t.Context(), retirementOf(subject))
			}
			return err
		})
		require.Zero(t, inMemory())
		s.Kill(s.Server(2))
		s.Start(s.Server(2))
		s.AwaitHealth()
		require.Zero(t, inMemory())

		s.Restore(s.Backup())
		c = s.Client()
		each(func(_ int, subject string) error {
			_, err := c.Send(t.Context(), nodetest.Append(subject, "again"))
			require.True(t, refusal.Is(err, refusal.Retired), err)
			require.Equal(t, "begun", nodetest.Events(t, c, subject)[1])
			return nil
		})
		require.Zero(t, inMemory())
	})
}
